package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.NodeReport.ControllerCopy;
import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is up only if each copy that it was given works. Two that have swapped theirs report as many, but not the right ones. */
class NodeStateTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);
    private Topology topology;

    @BeforeEach
    void settle() {
        cluster.settle();
        topology = cluster.state.topology();
        assertThat(states()).containsOnly("up");
    }

    @Test
    void aLedgerThatHasLeftDoesNotStandInForOneThatIsToCome() {
        List<LedgerShard> ledgers = topology.ledgers().stream()
                .map(shard -> shard.with(swapped(shard.placement())))
                .toList();
        assertBothStart(topology.withLedgers(ledgers));
    }

    @Test
    void norDoesACounter() {
        assertBothStart(topology.withCounters(
                topology.counters().stream().map(NodeStateTest::swapped).toList()));
    }

    @Test
    void aCopyOfTheControllerMustWorkToo() {
        List<String> members = topology.roster().controller().members();
        topology.roster().nodes().stream()
                .filter(node -> !members.contains(node.id()))
                .forEach(node -> cluster.controllerCopies.put(node.id(), new ControllerCopy(false, null)));
        cluster.controllerCopies.put(members.getFirst(), new ControllerCopy(false, "its log cannot be written"));
        cluster.report((_, _) -> List.of());
        assertThat(states()).containsExactlyInAnyOrder("starting", "up", "up", "up");
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .containsExactly(members.getFirst() + ", controller: its log cannot be written");
    }

    private void assertBothStart(Topology next) {
        cluster.commit(cluster.state.with(next));
        assertThat(states()).containsExactly("starting", "starting", "up", "up");
        cluster.report((_, _) -> List.of());
        assertThat(states()).containsOnly("up");
    }

    private Stream<String> states() {
        return new Diagnosis(cluster.state, cluster.nodeReports)
                .nodes().stream().map(NodeStatus::state);
    }

    private static Placement swapped(Placement placement) {
        return Placement.on(placement.members().stream()
                .map(node -> switch (node) {
                    case "n1" -> "n2";
                    case "n2" -> "n1";
                    default -> node;
                })
                .toList());
    }
}
