package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Protocol;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.NodeConfig;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.settings.Settings;
import hushcount.server.store.MemoryNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderCallerTest {
    private static final Duration ATTEMPT = Duration.ofMillis(200);

    @Test
    void callsWithPatienceForTwoSilentMembersStillReachTheLast(@TempDir Path dir) throws IOException {
        List<NodeAddress> nodes =
                IntStream.range(0, 6).mapToObj(i -> PaperCluster.node(i, 0)).toList();
        NodeConfig config =
                new NodeConfig(nodes.getLast(), nodes, false, Genesis.create(nodes, Settings.DEFAULT, List.of(), null));
        MemoryNetwork network = new MemoryNetwork();
        List<Peers> peers = nodes.stream().map(node -> network.join(node.id())).toList();
        peers.get(4).register(PeerMethod.STATUS, CompletableFuture::completedFuture);
        network.cut((from, to) -> !from.equals("n5") && !to.equals("n5"));
        Peers self = peers.getLast();
        LeaderCaller caller = new LeaderCaller(
                Environment.SYSTEM, self, new RosterKeeper(config, dir.resolve("roster"), self, (_, _, _) -> {}));

        assertThat(IntStream.range(0, 5)
                        .anyMatch(
                                _ -> caller.call(PeerMethod.STATUS, Protocol.NOTHING, ATTEMPT, ATTEMPT.plusMillis(100))
                                        .handle((_, failure) -> failure == null)
                                        .join()))
                .isTrue();
    }
}
