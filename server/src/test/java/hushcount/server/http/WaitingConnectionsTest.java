package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.io.AbstractConnection;
import org.eclipse.jetty.io.ByteArrayEndPoint;
import org.eclipse.jetty.io.Connection;
import org.junit.jupiter.api.Test;

class WaitingConnectionsTest {
    private final WaitingConnections connections = new WaitingConnections(3);

    @Test
    void aNewConnectionEndsTheOneThatHasWaitedLongest() {
        List<Connection> first = Stream.generate(this::open).limit(3).toList();
        connections.noteAdmitted(first.get(0));
        connections.noteAdmitted(first.get(1));
        connections.noteAnswered(first.get(1));
        assertThat(areOpen(first)).containsOnly(true);

        open();
        assertThat(areOpen(first)).containsExactly(true, true, false);
        open();
        open();
        assertThat(areOpen(first)).containsExactly(true, false, false);
    }

    @Test
    void oneThatClosesLeavesItsPlace() {
        List<Connection> first = Stream.generate(this::open).limit(3).toList();
        connections.onClosed(first.getLast());

        open();
        assertThat(areOpen(first)).containsOnly(true);
    }

    private Connection open() {
        Connection connection = new AbstractConnection(new ByteArrayEndPoint(), Runnable::run) {
            @Override
            public void onFillable() {}
        };
        connections.onOpened(connection);
        return connection;
    }

    private static Stream<Boolean> areOpen(List<Connection> all) {
        return all.stream().map(connection -> connection.getEndPoint().isOpen());
    }
}
