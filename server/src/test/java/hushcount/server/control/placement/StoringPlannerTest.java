package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.view.LedgerShard;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoringPlannerTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 9, 24})
    void aNewClusterBeginsEvenAndStaysAsItIs(int nodes) {
        PaperCluster cluster = new PaperCluster(nodes, nodes % 3 == 0 ? 3 : 0);

        assertEachShardHasAStoringFollower(cluster);
        assertThat(decidedShares(cluster).getMax()).isCloseTo(2.0 / nodes, within(1e-9));
        assertThat(cluster.plan()).isFalse();
    }

    @Test
    void fewerThanThreeCopiesAllDecide() {
        PaperCluster cluster = new PaperCluster(2, 0);
        cluster.settle();

        assertThat(ledgers(cluster)).allMatch(shard -> shard.storing() == null);
    }

    @Test
    void storingCopiesLoadWhileADecidingOneIsSilent() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        List<LedgerShard> before = ledgers(cluster);

        cluster.down.add("n1");
        passSeconds(cluster, 5);

        assertThat(ledgers(cluster))
                .containsExactlyElementsOf(before.stream()
                        .map(shard -> shard.placement().heldBy("n1") && !shard.isOnlyStoredBy("n1")
                                ? shard.withStoring(null)
                                : shard)
                        .toList());

        cluster.down.clear();
        cluster.settle();

        assertEachShardHasAStoringFollower(cluster);
        assertThat(decidedShares(cluster).getMax())
                .isCloseTo(decidedShares(cluster).getMin(), within(1e-9));
    }

    @Test
    void aStoringCopyDecidesInPlaceOfOneThatItsLeaderHasLeftOut() {
        PaperCluster cluster = new PaperCluster(4, 0);
        cluster.settle();
        LedgerShard shard = ledgers(cluster).getFirst();
        String cutOff = shard.placement().target().stream()
                .skip(1)
                .filter(node -> !shard.isOnlyStoredBy(node))
                .findFirst()
                .orElseThrow();

        cluster.leftOut.add(cutOff);
        cluster.settle();
        assertThat(ledgers(cluster).getFirst().storing()).isIn(null, cutOff);

        cluster.leftOut.clear();
        cluster.settle();
        assertEachShardHasAStoringFollower(cluster);
    }

    @Test
    void loadsAreCalledOffWhenTheSilentNodeTurnsOutToBeWell() {
        PaperCluster cluster = new PaperCluster(3, 0);
        List<LedgerShard> before = ledgers(cluster);
        before.forEach(shard -> cluster.loading.add(Map.entry(shard.storing(), shard.id())));
        cluster.down.add("n1");
        passSeconds(cluster, 5);
        assertThat(ledgers(cluster)).isNotEqualTo(before);

        cluster.down.clear();
        cluster.settle();

        assertThat(ledgers(cluster)).isEqualTo(before);
    }

    @Test
    void aCopyThatStaysBrokenIsCoveredButAClusterThatIsStartingIsNot() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.gated.addAll(List.of("n1", "n2", "n3"));
        passSeconds(cluster, 10);
        assertEachShardHasAStoringFollower(cluster);

        cluster.gated.clear();
        passSeconds(cluster, 1);
        cluster.gated.add("n1");
        passSeconds(cluster, 2);
        assertEachShardHasAStoringFollower(cluster);

        passSeconds(cluster, 3);
        assertThat(ledgers(cluster)).allMatch(shard -> shard.storing() == null || shard.isOnlyStoredBy("n1"));
    }

    @Test
    void aStoringCopyLoadsWhenBothOthersWaitForMemory() {
        PaperCluster cluster = new PaperCluster(3, 0);
        LedgerShard shard = ledgers(cluster).getFirst();
        shard.placement().members().stream()
                .filter(node -> !shard.isOnlyStoredBy(node))
                .forEach(cluster.putOff::add);
        cluster.gated.addAll(cluster.putOff);

        passSeconds(cluster, 5);

        assertThat(ledgers(cluster).getFirst().storing()).isNull();
    }

    @Test
    void aLoadNeverFillsASurvivor() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.ledgerLimits.put("n2", 5 * SHARD_BYTES);
        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n2: if a peer failed"));

        cluster.down.add("n1");
        passSeconds(cluster, 10);

        assertThat(ledgers(cluster))
                .filteredOn(shard -> shard.isOnlyStoredBy("n2"))
                .hasSize(1);
        assertThat(cluster.memory("n2").nearlyFull()).isFalse();
    }

    @Test
    void growthEndsWithAStoringFollowerInEveryShard() {
        PaperCluster cluster = new PaperCluster(3, 3);
        IntStream.range(3, 12).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));

        cluster.settle();

        assertEachShardHasAStoringFollower(cluster);
        assertThat(decidedShares(cluster).getMax())
                .isLessThan(1.3 * decidedShares(cluster).getAverage());
    }

    private static void passSeconds(PaperCluster cluster, int seconds) {
        IntStream.range(0, seconds).forEach(_ -> cluster.plan());
    }

    private static void assertEachShardHasAStoringFollower(PaperCluster cluster) {
        assertThat(ledgers(cluster))
                .allSatisfy(shard ->
                        assertThat(shard.placement().members().subList(1, 3)).contains(shard.storing()));
    }

    private static DoubleSummaryStatistics decidedShares(PaperCluster cluster) {
        return cluster.state.topology().roster().nodes().stream()
                .map(NodeAddress::id)
                .mapToDouble(node -> ledgers(cluster).stream()
                        .filter(shard -> shard.placement().heldBy(node) && !shard.isOnlyStoredBy(node))
                        .mapToDouble(Placements::weight)
                        .sum())
                .summaryStatistics();
    }

    private static List<LedgerShard> ledgers(PaperCluster cluster) {
        return cluster.state.topology().ledgers();
    }
}
