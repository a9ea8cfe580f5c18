package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.KnownBug;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.identity.NodeAddress;
import hushcount.server.settings.Settings;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.time.LocalDate;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    @Test
    void aNewClusterNeedsNoMoves() {
        for (int nodes : new int[] {1, 2, 3, 4, 7, 48}) {
            PaperCluster cluster = new PaperCluster(nodes, nodes == 48 ? 3 : 0);
            List<Placement> first = cluster.placements();
            cluster.settle();
            assertThat(cluster.placements())
                    .map(placement -> Set.copyOf(placement.members()))
                    .isEqualTo(first.stream()
                            .map(placement -> Set.copyOf(placement.members()))
                            .toList());
            assertTiled(cluster);
        }
    }

    @Test
    void aSilentNodeKeepsItsCopiesUntilItIsGone() {
        PaperCluster cluster = new PaperCluster(7, 0);
        cluster.settle();
        cluster.down.add("n2");
        List<Placement> before = cluster.placements();
        for (int second = 0; second < 50; second++) {
            cluster.plan();
            assertThat(cluster.placements()).isEqualTo(before);
        }
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.placements())
                .allSatisfy(
                        placement -> assertThat(placement.holders()).hasSize(3).doesNotContain("n2"));
        assertThat(cluster.state.topology().roster().controller().holders())
                .hasSize(5)
                .doesNotContain("n2");

        cluster.down.clear();
        cluster.settle();
        assertThat(cluster.placements()).anyMatch(placement -> placement.heldBy("n2"));
    }

    @Test
    void shardsOnCrowdedNodesMoveBeforeTheySplit() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.crowded.addAll(List.of("n1", "n2", "n3"));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(4, 0)));
        cluster.settle();
        assertThat(cluster.state.topology().ledgers())
                .hasSize(3)
                .anyMatch(shard -> shard.placement().heldBy("n5"));
        cluster.crowded.clear();
        cluster.settle();
        assertThat(cluster.state.topology().ledgers()).hasSize(12);
    }

    @Test
    void noSplitIsOrderedOnAnAbandonedDaySinceNoMinuteEnds() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.plan();
        cluster.waitOutARestart();
        cluster.order(
                new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")), PaperCluster.START.toEpochMilli(), true);
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(4, 0)));
        cluster.settle();
        assertThat(cluster.state.topology().ledgers())
                .hasSize(3)
                .anyMatch(shard -> shard.placement().heldBy("n5"));
    }

    @Test
    void nothingIsEvenedOutWhileManyNodesCatchUpAfterARestart() {
        PaperCluster cluster = new PaperCluster(9, 0);
        cluster.gated.addAll(List.of("n1", "n2", "n3"));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(9, 0)));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(10, 0)));
        List<Placement> before = cluster.placements();
        cluster.settle();
        assertThat(cluster.placements()).isEqualTo(before);

        cluster.gated.removeAll(List.of("n2", "n3"));
        cluster.settle();
        assertThat(cluster.placements()).isNotEqualTo(before);
    }

    @Test
    void statusSaysThatSplitsWaitForATestClock() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(4, 0)));
        while (cluster.state.topology().ledgers().stream().allMatch(shard -> shard.splitChild() == 0)) {
            assertThat(cluster.plan()).isTrue();
        }
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.contains("a split waits") && problem.contains("admin clock"));
        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
    }

    @Test
    void shardsWithoutALeaderAreCounted() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).leaderlessShards())
                .isZero();
        cluster.down.addAll(List.of("n1", "n2"));
        cluster.waitUntilGone();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).leaderlessShards())
                .isEqualTo(3);
    }

    @Test
    void aRepairWaitsForANodeWithRoom() {
        PaperCluster cluster = new PaperCluster(4, 0);
        cluster.crowded.addAll(List.of("n2", "n3", "n4"));
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.state.topology().ledgers())
                .filteredOn(shard -> shard.placement().heldBy("n1"))
                .hasSize(3);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.contains("none has the memory"));
        cluster.crowded.clear();
        cluster.settle();
        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n1"));
    }

    @Test
    void theRepairOfNodesThatDieTogetherIsSpreadOverTheirZoneAFewCopiesAtATime() {
        PaperCluster cluster = new PaperCluster(240, 3);
        cluster.settle();
        Topology before = cluster.state.topology();
        IntStream.range(10, 14)
                .forEach(i -> cluster.down.add(PaperCluster.node(3 * i, 3).id()));
        cluster.waitUntilGone();
        while (cluster.plan()) {
            assertThat(copiesByNode(cluster, placement -> placement.moving() ? placement.members() : List.of())
                            .values())
                    .allMatch(moves -> moves <= 3);
        }
        assertThat(cluster.placements())
                .allSatisfy(placement -> assertThat(placement.holders())
                        .doesNotContainAnyElementsOf(cluster.down)
                        .map(node -> before.roster().node(node).orElseThrow().zone())
                        .containsExactlyInAnyOrder("z0", "z1", "z2"));
        assertThat(copiesByNode(cluster, Placement::members).values()).allMatch(copies -> copies <= 7);
    }

    /** Of ledger shards. */
    private static Map<String, Long> copiesByNode(PaperCluster cluster, Function<Placement, List<String>> nodes) {
        return cluster.state.topology().ledgers().stream()
                .flatMap(shard -> nodes.apply(shard.placement()).stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
    }

    @Test
    void withNoNodeToSpareAGoneNodeStaysAMember() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.down.add("n3");
        List<Placement> before = cluster.placements();
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.placements()).isEqualTo(before);
        assertThatThrownBy(() -> cluster.order(new AdminRequest.Drain("n3"))).hasMessageContaining("Add a node first");
    }

    @Test
    void aMoveToANodeThatDiesIsCalledOff() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.plan();
        cluster.down.add("n4");
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.placements())
                .allSatisfy(placement -> assertThat(placement.holders()).containsExactlyInAnyOrder("n1", "n2", "n3"));
    }

    @Test
    void aDeadNodeIsReplacedAtOnceWhenDrained() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.down.add("n1");
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.settle();
        assertThat(cluster.state.topology().roster().nodes())
                .map(NodeAddress::id)
                .containsExactly("n2", "n3", "n4");
        assertThat(cluster.state.policy().draining()).isEmpty();
        assertThatThrownBy(() -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(0, 0))))
                .hasMessageContaining("old certificate");
    }

    @Test
    void aNodeThatNeverRanCanBeTakenBackUnlessItsPlaceIsNeeded() {
        PaperCluster small = new PaperCluster(1, 0);
        small.down.add("n2");
        small.order(new AdminRequest.AddNode(PaperCluster.node(1, 0)));
        small.settle();
        assertThatThrownBy(() -> small.order(new AdminRequest.Drain("n1"))).hasMessageContaining("three nodes");
        small.order(new AdminRequest.Drain("n2"));
        small.settle();
        assertThat(small.state.topology().roster().nodes()).map(NodeAddress::id).containsExactly("n1");

        PaperCluster replacing = new PaperCluster(3, 0);
        replacing.down.add("n4");
        replacing.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        replacing.order(new AdminRequest.Drain("n1"));
        replacing.settle();
        assertThatThrownBy(() -> replacing.order(new AdminRequest.Drain("n4"))).hasMessageContaining("three nodes");
    }

    @Test
    void oneNodeGrowsToThreeCopies() {
        PaperCluster cluster = new PaperCluster(1, 0);
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(1, 0)));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(2, 0)));
        cluster.settle();
        assertThat(cluster.placements())
                .allSatisfy(placement -> assertThat(placement.members()).hasSize(3));
        assertThat(cluster.state.topology().roster().controller().members()).hasSize(3);
    }

    @Test
    void threeNodesGrowToAHundredEvenlyAndAcrossZones() {
        PaperCluster cluster = new PaperCluster(3, 3);
        IntStream.range(3, 100).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        while (cluster.plan()) {
            assertThat(copiesByNode(cluster, Placement::holders).values()).allMatch(copies -> copies <= 10);
        }
        Topology topology = cluster.state.topology();
        assertTiled(cluster);
        assertThat(cluster.placements())
                .allSatisfy(placement -> assertThat(placement.holders().stream()
                                .map(node -> topology.roster()
                                        .node(node)
                                        .orElseThrow()
                                        .zone()))
                        .containsExactlyInAnyOrder("z0", "z1", "z2"));
        DoubleSummaryStatistics shares = ledgerShares(topology);
        assertThat(shares.getMax() / shares.getAverage()).isLessThan(1.1);
        // The hundredth node gives one zone of one small cell a node more than the others have.
        assertThat(shares.getMin() / shares.getAverage()).isGreaterThan(0.5);
        assertThat(topology.roster().nodes())
                .allMatch(node -> topology.counters().stream().anyMatch(placement -> placement.heldBy(node.id())));
    }

    @Test
    @KnownBug(ids = "T1", shownBy = "the busiest node's share over the idlest's")
    void noneOfAHundredNodesHasAQuarterMoreThanAnother() {
        ofZonesOfOneSizeNoNodeHasAQuarterMoreThanAnother(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {99, 102})
    void ofZonesOfOneSizeNoNodeHasAQuarterMoreThanAnother(int nodes) {
        PaperCluster cluster = new PaperCluster(3, 3, Settings.DEFAULT.withCellSize(9));
        IntStream.range(3, nodes).forEach(i -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(i, 3))));
        cluster.settle();

        DoubleSummaryStatistics shares = ledgerShares(cluster.state.topology());
        assertThat(shares.getMax() / shares.getMin())
                .as("the busiest node's share over the idlest's")
                .isLessThan(1.25);
    }

    private static DoubleSummaryStatistics ledgerShares(Topology topology) {
        return topology.roster().nodes().stream()
                .mapToDouble(node -> topology.ledgers().stream()
                        .filter(shard -> shard.placement().heldBy(node.id()))
                        .mapToDouble(LedgerShard::share)
                        .sum())
                .summaryStatistics();
    }

    @Test
    void aRescuedLedgerGrowsBackToThreeCopies() {
        PaperCluster cluster = new PaperCluster(7, 0);
        LedgerShard shard = cluster.state.topology().ledgers().getFirst();
        List<String> members = shard.placement().members();
        cluster.plan();
        AdminRequest rescue = new AdminRequest.DeclareLost(shard.id(), members.get(2));
        assertThatThrownBy(() -> cluster.order(rescue)).hasMessageContaining("has a leader");
        cluster.down.addAll(members.subList(0, 2));
        cluster.waitUntilGone();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().shards())
                .contains("ledger " + shard.id());
        cluster.order(rescue);
        cluster.settle();
        LedgerShard rescued = cluster.state.topology().ledger(shard.id()).orElseThrow();
        assertThat(rescued.rescue()).isNull();
        assertThat(rescued.lastRescue()).isPositive();
        assertThat(rescued.placement().holders()).hasSize(3).doesNotContainAnyElementsOf(cluster.down);
    }

    @Test
    void aSplitEndsNoRescueBeforeItsSurvivorLeads() {
        PaperCluster cluster = new PaperCluster(7, 0);
        Topology topology = cluster.state.topology();
        LedgerShard shard = topology.ledgers().getFirst();
        String survivor = shard.placement().members().getLast();
        var order = new LedgerShard.Rescue(survivor, 1, null, 0);
        var splitting = new LedgerShard(shard.id(), shard.range(), Placement.on(List.of(survivor)), 0, 99, order);
        cluster.state = cluster.state.with(topology.withLedgers(topology.ledgers().stream()
                .map(other -> other.equals(shard) ? splitting : other)
                .toList()));
        cluster.disproven.add(survivor);

        cluster.plan();
        assertThat(cluster.state.topology().ledger(shard.id())).contains(splitting);

        cluster.disproven.clear();
        cluster.plan();
        assertThat(cluster.state.topology().ledger(99)).isPresent();
    }

    @Test
    void theControllerSpreadsOverTheZonesInWhateverOrderNodesJoin() {
        PaperCluster cluster = new PaperCluster(3, 3);
        for (List<Integer> joining : List.of(List.of(3, 6), List.of(4, 5, 7, 8))) {
            joining.forEach(index -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(index, 3))));
            cluster.settle();
        }
        List<String> members = cluster.state.topology().roster().controller().members();
        assertThat(members).hasSize(5);
        assertThat(members.stream().filter(List.of("n1", "n4", "n7")::contains))
                .as("the controller's members in one zone")
                .hasSizeLessThan(3);
    }

    @Test
    void aMemberThatCanTakeNoMoreCopiesStillCountsInItsZone() {
        PaperCluster cluster = new PaperCluster(3, 3);
        cluster.fullDisks.add("n1");
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 3)));
        cluster.settle();
        assertThat(cluster.placements())
                .noneMatch(placement -> placement.members().containsAll(List.of("n1", "n4")));
    }

    private static void assertTiled(PaperCluster cluster) {
        long next = 0;
        for (LedgerShard shard : cluster.state.topology().ledgers()) {
            assertThat(shard.range().first()).isEqualTo(next);
            next = shard.range().last() + 1;
        }
        assertThat(next).isZero();
    }

    @Test
    void aShardThatLostADayGetsThreeNewCopiesAndKeepsItsSilentNodesUntilTheyAreGivenUp() {
        PaperCluster cluster = new PaperCluster(9, 0);
        cluster.settle();
        List<String> lost = cluster.state.topology().counters().getFirst().members();
        List<Integer> shards = IntStream.range(
                        0, cluster.state.topology().counters().size())
                .filter(shard -> lost.containsAll(
                        cluster.state.topology().counters().get(shard).members()))
                .boxed()
                .toList();
        cluster.lacking.addAll(shards);
        cluster.down.addAll(lost);
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(shards).map(cluster.state.topology().counters()::get).allSatisfy(placement -> {
            assertThat(placement.target()).hasSize(3).doesNotContainAnyElementsOf(lost);
            assertThat(placement.leaving()).containsExactlyInAnyOrderElementsOf(lost);
        });
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems().getFirst())
                .contains("admin restore", "admin give-up");

        assertThatThrownBy(() -> cluster.order(new AdminRequest.GiveUp(lost.getFirst())))
                .hasMessageContaining("being drained");
        lost.forEach(node -> cluster.order(new AdminRequest.Drain(node)));
        cluster.settle();
        assertThat(shards)
                .map(cluster.state.topology().counters()::get)
                .allSatisfy(placement -> assertThat(placement.leaving()).containsExactlyInAnyOrderElementsOf(lost));

        lost.forEach(node -> cluster.order(new AdminRequest.GiveUp(node)));
        cluster.settle();
        assertThat(cluster.state.policy().removed()).containsExactlyInAnyOrderElementsOf(lost);
        assertThat(cluster.state.topology().counters())
                .allSatisfy(
                        placement -> assertThat(placement.holders()).hasSize(3).doesNotContainAnyElementsOf(lost));
        assertThat(cluster.state.schedule().days().getFirst().givenUpShards())
                .containsExactlyInAnyOrderElementsOf(shards);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .noneMatch(problem -> problem.contains("admin restore") || problem.contains("give-up"));
    }

    @Test
    void aNodeThatIsUpCannotBeGivenUp() {
        PaperCluster cluster = new PaperCluster(9, 0);
        cluster.settle();
        String node = cluster.state.topology().counters().getFirst().members().getFirst();
        cluster.order(new AdminRequest.Drain(node));
        assertThatThrownBy(() -> cluster.order(new AdminRequest.GiveUp(node))).hasMessageContaining("is down");
        assertThat(cluster.state.policy().removed()).isEmpty();
    }
}
