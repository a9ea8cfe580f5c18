package hushcount.server.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.eclipse.jetty.io.Connection;

/**
 * Keeps room for new callers. Near the limit, each new connection ends the one that has gone longest without an admitted
 * request. Bytes do not count, so headers that trickle in, or requests without a token, hold no place.
 */
final class WaitingConnections implements Connection.Listener {
    private final int mostOpen;
    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();
    private int open;

    WaitingConnections(int mostOpen) {
        this.mostOpen = mostOpen;
    }

    @Override
    public void onOpened(Connection connection) {
        Connection oldest;
        synchronized (this) {
            oldest = ++open > mostOpen && !waiting.isEmpty() ? waiting.removeFirst() : null;
            waiting.add(connection);
        }
        if (oldest != null) {
            oldest.getEndPoint().close();
        }
    }

    @Override
    public synchronized void onClosed(Connection connection) {
        open--;
        waiting.remove(connection);
    }

    synchronized void noteAdmitted(Connection connection) {
        waiting.remove(connection);
    }

    synchronized void noteAnswered(Connection connection) {
        if (connection.getEndPoint().isOpen()) {
            waiting.add(connection);
        }
    }
}
