package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Role;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OtherNodesTest {
    private static final List<NodeAddress> NODES = IntStream.range(0, 100)
            .mapToObj(n -> new NodeAddress("n" + n, "host" + n, 7700, ""))
            .toList();

    @Test
    void aCallerWhoDialledANodeIsToldOfAFewOthers() {
        assertThat(OtherNodes.toName(NODES, "HOST3:7700", Role.ANALYST)
                        .orElseThrow()
                        .split(","))
                .hasSize(8)
                .doesNotHaveDuplicates()
                .allMatch(address -> address.matches("host\\d+:7700"));
    }

    @Test
    void nodesOnLoopbackAreNotNamedThroughAForwardedPort() {
        List<NodeAddress> local = List.of(new NodeAddress("n1", "127.0.0.1", 7700, ""));

        assertThat(OtherNodes.toName(local, "127.0.0.1:9000", Role.INGEST)).isEmpty();
        assertThat(OtherNodes.toName(local, "localhost:7700", Role.INGEST)).contains("127.0.0.1:7700");
    }

    @Test
    void behindAProxyOnlyProducersAre() {
        assertThat(OtherNodes.toName(NODES, "proxy:443", Role.ANALYST)).isEmpty();
        assertThat(OtherNodes.toName(NODES, "proxy:443", Role.INGEST)).isPresent();
    }
}
