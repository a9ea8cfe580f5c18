package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node begins with three ledger copies. */
class FullNodesTest {
    private static final long NEARLY_FULL = 3 * SHARD_BYTES + SHARD_BYTES / 10;

    @Test
    void nodesThatFillTogetherStayAsTheyAre() {
        PaperCluster cluster = allAt(9, NEARLY_FULL);
        cluster.diskLimits.keySet().forEach(node -> cluster.spareMemory.put(node, 0L));

        assertThat(cluster.plan()).isFalse();
        assertThat(diagnosis(cluster).nodes()).extracting(NodeStatus::state).containsOnly("full");
    }

    @Test
    void nothingMovesToDisksThatAreOnlyALittleLessFull() {
        PaperCluster cluster = allAt(6, 19 * SHARD_BYTES / 4);
        cluster.settle();
        cluster.diskLimits.put("n1", NEARLY_FULL);

        assertThat(cluster.plan()).isFalse();
    }

    @Test
    void aNearlyFullDiskGivesUpNoMoreCopiesThanItMustToWhereverThereIsRoom() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        cluster.diskLimits.put("n1", NEARLY_FULL);
        // The other node of its zone has no room either.
        cluster.crowded.add("n4");

        cluster.settle();
        assertThat(copiesOn("n1", cluster)).isEqualTo(2);
        assertThat(diagnosis(cluster).problems()).isEmpty();
    }

    @Test
    void aDiskThatOtherFilesHaveFilledKeepsItsLedgers() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        cluster.diskLimits.put("n1", -1L);

        assertThat(cluster.plan()).isFalse();
    }

    @Test
    void aNodesBacklogsAreNamed() {
        PaperCluster cluster = new PaperCluster(3, 3);
        cluster.settle();
        cluster.backlogs.put("n2", List.of("its counters have been behind for 12 s"));

        cluster.plan();
        assertThat(diagnosis(cluster).problems()).containsExactly("n2: its counters have been behind for 12 s");
    }

    @Test
    void aNodeWhoseMemoryIsNearlyFullIsNamedAndGivesUpCountersButNoLedger() {
        PaperCluster cluster = new PaperCluster(9, 3);
        cluster.settle();
        cluster.spareMemory.put("n1", 300L << 20);

        cluster.plan();
        assertThat(diagnosis(cluster).problems())
                .contains("n1: its memory is nearly full, with 300 MiB to spare; add nodes");
        assertThat(diagnosis(cluster).movingShards()).isBetween(1, 3);

        cluster.settle();
        assertThat(copiesOn("n1", cluster)).isEqualTo(3);
    }

    @Test
    void noCounterMovesToANodeWhoseListenersDoNotFitUntilEventsWouldStop() {
        PaperCluster cluster = new PaperCluster(9, 3);
        cluster.settle();
        List<Placement> counters = cluster.state.topology().counters();
        IntStream.rangeClosed(2, 9).forEach(node -> cluster.spareMemory.put("n" + node, 1500L << 20));
        cluster.spareMemory.put("n1", 300L << 20);
        cluster.leadBytes = shard -> (long) (shard.share() * 9 * PaperCluster.MEMORY_BYTES / 2);
        cluster.plan();
        assertThat(cluster.state.topology().counters()).isEqualTo(counters);

        cluster.spareMemory.put("n1", 1L << 20);
        cluster.plan();
        assertThat(cluster.state.topology().counters()).isNotEqualTo(counters);
    }

    @Test
    void addedNodesRelieveEveryFullDisk() {
        PaperCluster cluster = allAt(9, NEARLY_FULL);
        cluster.settle();

        IntStream.range(9, 12).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        cluster.settle();

        assertThat(cluster.diskLimits.keySet()).allMatch(node -> cluster.diskRoom(node) > SHARD_BYTES);
        assertThat(diagnosis(cluster).problems()).isEmpty();
    }

    @Test
    void aRepairLeavesEachSurvivorRoomToGrow() {
        PaperCluster cluster = allAt(4, 9 * SHARD_BYTES / 2);
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();

        assertThat(copiesOn("n1", cluster)).isEqualTo(3);
    }

    @Test
    void addedNodesRelieveEveryNodeWhoseCountersFillItsMemory() {
        PaperCluster cluster = withRoomForCounters(9, 3, 300 << 20);
        assertThat(diagnosis(cluster).problems())
                .filteredOn(problem -> problem.contains("nearly full"))
                .hasSize(9);

        IntStream.range(9, 12).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        cluster.settle();
        assertThat(diagnosis(cluster).problems()).isEmpty();
    }

    @Test
    void aRepairOfCountersLeavesEachSurvivorMemoryToGrow() {
        PaperCluster cluster = withRoomForCounters(4, 0, 800 << 20);
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();

        assertThat(cluster.state.topology().counters())
                .filteredOn(placement -> placement.heldBy("n1"))
                .hasSizeBetween(1, 35);
        assertThat(diagnosis(cluster).problems()).noneMatch(problem -> problem.contains("nearly full"));
    }

    @Test
    void aLedgersRepairNeedsNoMemory() {
        PaperCluster cluster = new PaperCluster(4, 0);
        List.of("n2", "n3", "n4").forEach(node -> cluster.spareMemory.put(node, 1L));
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();

        assertThat(copiesOn("n1", cluster)).isZero();
    }

    private static PaperCluster withRoomForCounters(int nodes, int zones, long spareBytes) {
        PaperCluster cluster = new PaperCluster(nodes, zones);
        cluster.leadBytes = _ -> 0;
        cluster.counterCopyBytes = 80 << 20;
        long heldBytes = cluster.counterCopyBytes
                * 3
                * cluster.state.topology().counters().size()
                / nodes;
        IntStream.rangeClosed(1, nodes).forEach(i -> cluster.spareMemory.put("n" + i, heldBytes + spareBytes));
        cluster.settle();
        return cluster;
    }

    private static PaperCluster allAt(int nodes, long diskLimit) {
        PaperCluster cluster = new PaperCluster(nodes, nodes % 3 == 0 ? 3 : 0);
        IntStream.rangeClosed(1, nodes).forEach(i -> cluster.diskLimits.put("n" + i, diskLimit));
        return cluster;
    }

    private static long copiesOn(String node, PaperCluster cluster) {
        return cluster.state.topology().ledgers().stream()
                .filter(shard -> shard.placement().heldBy(node))
                .count();
    }

    private static Diagnosis diagnosis(PaperCluster cluster) {
        return new Diagnosis(cluster.state, cluster.nodeReports);
    }
}
