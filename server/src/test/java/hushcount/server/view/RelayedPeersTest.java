package hushcount.server.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.identity.NodeAddress;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.store.MemoryNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class RelayedPeersTest {
    private static final List<List<String>> CELLS =
            List.of(List.of("a1", "a2", "a3"), List.of("b1", "b2", "b3"), List.of("c1", "c2", "c3"));
    private static final List<String> NODES =
            CELLS.stream().flatMap(List::stream).toList();

    private final MemoryNetwork network = new MemoryNetwork();
    private final Map<String, Peers> peers = new HashMap<>();
    private final Set<String> reachedByAsker = ConcurrentHashMap.newKeySet();

    RelayedPeersTest() {
        List<NodeAddress> addresses =
                NODES.stream().map(id -> new NodeAddress(id, id, 7700, "")).toList();
        Cells cells = Cells.of(new Roster(1, addresses, Placement.on(List.of("a1")), CELLS));
        for (String node : NODES) {
            Peers relayed = new RelayedPeers(Environment.SYSTEM, network.join(node), () -> cells);
            relayed.register(PeerMethod.READ_COUNTS, _ -> CompletableFuture.completedFuture(node.getBytes(UTF_8)));
            peers.put(node, relayed);
        }
        network.cut((from, to) -> {
            if (from.equals("a1")) {
                reachedByAsker.add(to);
            }
            return false;
        });
    }

    @Test
    void aNodeAsksEveryOtherThroughItsOwnCellAndItsCounterparts() {
        assertThat(NODES).map(this::ask).isEqualTo(NODES);
        assertThat(reachedByAsker).containsOnly("a1", "a2", "a3", "b1", "c1");
    }

    @Test
    void aRelayThatIsDownCostsNoAnswer() {
        network.leave("a2");
        assertThat(List.of("b2", "c2")).map(this::ask).containsExactly("b2", "c2");
    }

    @Test
    void aNodeThatHasLostItsCellGoesThroughItsCounterparts() {
        network.leave("a2");
        network.leave("a3");
        List<String> others = NODES.subList(3, 9);
        assertThat(others).map(this::ask).isEqualTo(others);
        assertThat(reachedByAsker).containsOnly("b1", "c1");
    }

    private String ask(String node) {
        return new String(
                peers.get("a1")
                        .call(Peers.Lane.READS, node, PeerMethod.READ_COUNTS, new byte[0], Duration.ofMinutes(1))
                        .join(),
                UTF_8);
    }
}
