package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.LedgerShard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node begins with three ledger copies, of which two decide. */
class FullMemoryTest {
    private static final long FULL = 2 * SHARD_BYTES;
    private static final long NEARLY_FULL = 7 * SHARD_BYTES / 2;

    @Test
    void aFullNodeUnloadsNoMoreCopiesThanItMustAndLoadsThemOnceItHasRoom() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.ledgerLimits.put("n1", FULL);

        cluster.settle();

        assertThat(storing(cluster)).hasSize(3).filteredOn("n1"::equals).hasSize(2);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .containsExactly(
                        "n1: its memory is nearly full, with 200 MiB to spare; add nodes",
                        "n1: if a peer failed, it would lack the memory to load the ledger copies that it only stores; add nodes");

        cluster.ledgerLimits.clear();
        cluster.settle();

        assertThat(storing(cluster)).containsExactlyInAnyOrder("n1", "n2", "n3");
    }

    @Test
    void nodesThatFillTogetherStayAsTheyAre() {
        PaperCluster cluster = allAt(9, FULL);

        assertThat(cluster.plan()).isFalse();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).nodes())
                .extracting(NodeStatus::state)
                .containsOnly("full");
    }

    @Test
    void nothingMovesToNodesThatAreOnlyALittleLessFull() {
        PaperCluster cluster = allAt(6, 11 * SHARD_BYTES / 2);
        cluster.settle();
        cluster.ledgerLimits.put("n1", NEARLY_FULL);
        cluster.report((_, _) -> List.of());
        cluster.plan();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).movingShards())
                .isZero();
    }

    @Test
    void aNearlyFullNodeGivesUpFewCopiesAtATime() {
        PaperCluster cluster = new PaperCluster(9, 3);
        cluster.settle();
        cluster.ledgerLimits.put("n1", NEARLY_FULL);
        cluster.report((_, _) -> List.of());
        cluster.plan();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).movingShards())
                .isBetween(1, 3);
    }

    @Test
    void aNodeThatCanJustBearItsCopiesAgainMakesWayForAFullerOne() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.ledgerLimits.put("n1", 0L);
        cluster.settle();
        cluster.ledgerLimits.put("n1", 2 * SHARD_BYTES);
        cluster.settle();
        assertThat(storing(cluster)).hasSize(3).containsOnly("n1");

        cluster.ledgerLimits.put("n2", 3 * SHARD_BYTES);
        cluster.settle();
        assertThat(storing(cluster)).containsExactlyInAnyOrder("n1", "n1", "n2");
    }

    @Test
    void aNearlyFullNodeIsNamedAndItsCopiesMoveWhereverThereIsRoom() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        // The other node of its zone has no room either.
        cluster.ledgerLimits.put("n1", NEARLY_FULL);
        cluster.crowded.add("n4");
        cluster.report((_, _) -> List.of());
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .contains("n1: its memory is nearly full, with 300 MiB to spare; add nodes");

        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
        assertThat(cluster.state.topology().ledgers())
                .filteredOn(shard -> shard.placement().heldBy("n1") && !shard.isOnlyStoredBy("n1"))
                .hasSize(1);
    }

    @Test
    void addedNodesRelieveEveryFullNode() {
        PaperCluster cluster = allAt(9, 3 * SHARD_BYTES);
        cluster.settle();
        IntStream.range(9, 12).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
    }

    @Test
    void aRepairLeavesEachSurvivorRoomToGrow() {
        PaperCluster cluster = allAt(4, 11 * SHARD_BYTES / 2);
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.state.topology().ledgers())
                .filteredOn(shard -> shard.placement().heldBy("n1"))
                .isNotEmpty();
        assertThat(List.of("n2", "n3", "n4"))
                .noneMatch(node -> cluster.memory(node).nearlyFull());
    }

    @Test
    void theLastDecidingCopyNeverUnloads() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.down.addAll(List.of("n2", "n3"));
        cluster.ledgerLimits.put("n1", 0L);
        List<String> before = storing(cluster);
        cluster.settle();
        assertThat(storing(cluster)).isEqualTo(before);

        cluster.down.remove("n2");
        cluster.settle();
        assertThat(storing(cluster)).hasSize(3);

        // An operator's rescue needs the survivor's state.
        cluster.down.add("n2");
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(storing(cluster)).doesNotContain("n1");
    }

    private static PaperCluster allAt(int nodes, long limit) {
        PaperCluster cluster = new PaperCluster(nodes, nodes % 3 == 0 ? 3 : 0);
        IntStream.rangeClosed(1, nodes).forEach(i -> cluster.ledgerLimits.put("n" + i, limit));
        return cluster;
    }

    private static List<String> storing(PaperCluster cluster) {
        return cluster.state.topology().ledgers().stream()
                .filter(shard -> shard.storing() != null)
                .map(LedgerShard::storing)
                .toList();
    }
}
