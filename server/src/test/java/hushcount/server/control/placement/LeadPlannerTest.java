package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.MEMORY_BYTES;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeadPlannerTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 9, 24})
    void aNewClusterBeginsEvenAndStaysAsItIs(int nodes) {
        PaperCluster cluster = new PaperCluster(nodes, nodes % 3 == 0 ? 3 : 0);

        assertThat(leaders(cluster)).hasSize(nodes).doesNotHaveDuplicates();
        assertThat(cluster.plan()).isFalse();
    }

    @Test
    void aNodeThatIsShortGivesUpNoMoreLeadsThanItMustAndGetsThemBack() {
        PaperCluster cluster = withFourLeadsEach(3);
        List<Set<String>> holders = holders(cluster);

        giveRoomForLeads(cluster, "n1", 2.5);
        cluster.settle();
        assertThat(leaders(cluster)).filteredOn("n1"::equals).hasSize(2);
        assertThat(holders(cluster)).isEqualTo(holders);
        assertThat(problems(cluster)).noneMatch(problem -> problem.contains("wait for the disk"));

        cluster.spareMemory.clear();
        cluster.settle();
        assertThat(leaders(cluster)).filteredOn("n1"::equals).hasSize(4);
    }

    @Test
    void theSurvivorsShareADeadNodesLeadsIfOneCannotHoldThem() {
        PaperCluster cluster = withFourLeadsEach(3);
        List.of("n1", "n2", "n3").forEach(node -> giveRoomForLeads(cluster, node, 6.1));
        cluster.settle();
        assertThat(problems(cluster)).isEmpty();

        cluster.down.add("n1");
        cluster.waitUntilGone();
        assertThat(problems(cluster)).containsExactly("n1 is not answering");
        giveRoomForLeads(cluster, "n2", 5.1);
        giveRoomForLeads(cluster, "n3", 7.1);
        cluster.report((_, _) -> List.of());
        assertThat(problems(cluster)).anyMatch(problem -> problem.contains("wait for the disk"));
        cluster.settle();
        assertThat(problems(cluster)).containsExactly("n1 is not answering");

        cluster.down.clear();
        cluster.settle();
        assertThat(leaders(cluster)).filteredOn("n1"::equals).hasSize(4);
    }

    @Test
    void nodesThatAreEquallyShortKeepTheirLeadsAndAreNamed() {
        PaperCluster cluster = withFourLeadsEach(3);
        List.of("n1", "n2", "n3").forEach(node -> giveRoomForLeads(cluster, node, 3));

        assertThat(cluster.plan()).isFalse();
        assertThat(problems(cluster)).hasSize(3).allMatch(problem -> problem.contains("wait for the disk"));
    }

    @Test
    void noLeadGoesToACopyThatDoesNotWorkOrIsLeftOut() {
        PaperCluster cluster = withFourLeadsEach(3);
        giveRoomForLeads(cluster, "n1", 1);
        cluster.gated.add("n2");
        cluster.leftOut.add("n3");

        assertThat(cluster.plan()).isFalse();
    }

    @Test
    void aShortNodeIsRelievedInTheFirstRound() {
        PaperCluster cluster = withFourLeadsEach(3);
        giveRoomForLeads(cluster, "n1", 2.5);
        cluster.plan();
        assertThat(leaders(cluster)).filteredOn("n1"::equals).hasSize(2);
    }

    @Test
    void copiesThatAreStartingOrBrieflySilentChangeNothing() {
        PaperCluster cluster = withFourLeadsEach(6);
        Set<String> all = Set.copyOf(leaders(cluster));
        for (Set<String> starting : List.of(all, Set.of("n1"), Set.<String>of())) {
            cluster.gated.clear();
            cluster.gated.addAll(starting);
            assertThat(IntStream.range(0, 10)).noneMatch(_ -> cluster.plan());
        }
        cluster.down.add("n1");
        assertThat(IntStream.range(0, 5)).noneMatch(_ -> cluster.plan());
    }

    @Test
    void leadsStayPutWhileEveryNodeIsShortByAVaryingAmount() {
        PaperCluster cluster = withFourLeadsEach(3);
        for (int second = 0; second < 30; second++) {
            for (int node = 1; node <= 3; node++) {
                giveRoomForLeads(cluster, "n" + node, 2.5 + (second + node) % 3);
            }
            assertThat(cluster.plan()).isFalse();
        }
    }

    @Test
    void unevenLeadsAreEvenedOutThoughEveryNodeIsShort() {
        PaperCluster cluster = withFourLeadsEach(3);
        giveRoomForLeads(cluster, "n1", 3.5);
        cluster.settle();
        List.of("n1", "n2", "n3").forEach(node -> giveRoomForLeads(cluster, node, 3));
        cluster.settle();
        assertThat(leaders(cluster)).filteredOn("n1"::equals).hasSize(4);
    }

    @Test
    void addedNodesRelieveEveryNodeThatIsShortAndLeaveRoomForAFailure() {
        PaperCluster cluster = withFourLeadsEach(3);
        IntStream.rangeClosed(1, 12).forEach(node -> giveRoomForLeads(cluster, "n" + node, 3));
        cluster.settle();
        assertThat(problems(cluster)).hasSize(3);

        IntStream.range(3, 12).forEach(node -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(node, 3))));
        cluster.settle();

        assertThat(problems(cluster)).isEmpty();
        Map<String, Double> ledShares = cluster.state.topology().ledgers().stream()
                .collect(groupingBy(shard -> shard.placement().target().getFirst(), summingDouble(LedgerShard::share)));
        assertThat(ledShares.values()).allMatch(share -> share < 1.3 / 12);
    }

    @ParameterizedTest
    @CsvSource({"3, 0, 4", "6, 0, 2", "6, 3, 2", "12, 0, 1", "24, 3, 1"})
    void aNodesEightLeadsHaveManySuccessors(int nodes, int zones, long mostForOne) {
        PaperCluster cluster = new PaperCluster(nodes, zones);
        cluster.leadBytes = shard -> (long) (shard.share() * nodes * MEMORY_BYTES);
        cluster.settle();

        List<List<String>> orders = cluster.state.topology().ledgers().stream()
                .map(shard -> shard.placement().target())
                .toList();
        assertThat(orders.stream()
                        .collect(groupingBy(order -> order.subList(0, 2), counting()))
                        .values())
                .allMatch(count -> count <= mostForOne);
        assertThat(orders.stream()
                        .collect(groupingBy(List::getFirst, counting()))
                        .values())
                .containsOnly(8L);
        assertThat(orders.stream()
                        .flatMap(List::stream)
                        .collect(groupingBy(node -> node, counting()))
                        .values())
                .containsOnly(24L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aNodeFourTimesAsLargeHoldsAndLeadsAtLeastThreeTimesAsMuch(int zones) {
        PaperCluster cluster = new PaperCluster(12, zones);
        cluster.sizes.put("n1", 4);
        cluster.settle();

        Topology topology = cluster.state.topology();
        List<ToDoubleFunction<String>> loads = List.of(
                node -> shareOf(
                        topology, placement -> placement.target().getFirst().equals(node)),
                node -> shareOf(topology, placement -> placement.heldBy(node)),
                node -> topology.counters().stream()
                        .filter(placement -> placement.heldBy(node))
                        .count());
        // Each of three zones has one copy of everything, so a node can only take from those in its own.
        List<String> others = IntStream.rangeClosed(2, 12)
                .filter(node -> zones == 0 || node % 3 == 1)
                .mapToObj(node -> "n" + node)
                .toList();
        assertThat(loads)
                .allSatisfy(load -> assertThat(load.applyAsDouble("n1"))
                        .isGreaterThanOrEqualTo(
                                3 * others.stream().mapToDouble(load).average().orElseThrow()));
    }

    @Test
    void anIdleClusterOfUnequalNodesSplitsNothing() {
        PaperCluster cluster = new PaperCluster(3, 0);
        cluster.leadBytes = _ -> 0;
        cluster.sizes.putAll(Map.of("n1", 2, "n2", 2));
        cluster.settle();
        assertThat(cluster.state.topology().ledgers()).hasSize(3);
    }

    @Test
    void statusNamesANodeWithoutRoomToLoseAZone() {
        PaperCluster cluster = withFourLeadsEach(6);
        giveRoomForLeads(cluster, "n2", 5);

        assertThat(cluster.plan()).isFalse();
        assertThat(problems(cluster)).singleElement().asString().startsWith("n2: if another node or zone failed");
    }

    @Test
    void shardsThatPassTheSizeLimitTogetherSplitAFewAtATimeAndOnDifferentNodes() {
        PaperCluster cluster = new PaperCluster(108, 3);
        cluster.settle();
        int before = leaders(cluster).size();
        cluster.leadBytes = shard -> (long) (shard.share() * before * MEMORY_BYTES * 2 / 15);

        for (int minute = 0, unsettledMinutes = 0; minute < 55; minute++) {
            cluster.plan();
            boolean splits = cluster.state.topology().ledgers().stream().anyMatch(shard -> shard.splitChild() != 0);
            unsettledMinutes = splits ? unsettledMinutes + 1 : 0;
            assertThat(unsettledMinutes)
                    .as("minutes that a rolling restart waits")
                    .isLessThan(2);
            assertThat(cluster.state.topology().ledgers())
                    .filteredOn(shard -> shard.splitChild() != 0)
                    .hasSizeLessThan(10)
                    .flatMap(shard -> shard.placement().members())
                    .doesNotHaveDuplicates();
            cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
            assertThat(cluster.publish()).isTrue();
        }
        assertThat(leaders(cluster)).hasSize(2 * before);
    }

    @Test
    void oversizeShardsSplitEveryMinuteButOnlyOneOnEachNode() {
        PaperCluster cluster = new PaperCluster(9, 3);
        cluster.leadBytes = shard -> (long) (shard.share() * 9 * MEMORY_BYTES / 2);

        for (int minute = 0; minute < 3; minute++) {
            cluster.plan();
            assertThat(cluster.state.topology().ledgers())
                    .filteredOn(shard -> shard.splitChild() != 0)
                    .isNotEmpty()
                    .flatMap(shard -> shard.placement().members())
                    .doesNotHaveDuplicates();
            cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
            assertThat(cluster.publish()).isTrue();
        }
    }

    @Test
    void nodesThatStandInForAnotherSplitNothingUntilItIsReady() {
        PaperCluster cluster = withFourLeadsEach(6);
        cluster.gated.add("n1");
        cluster.leadBytes = shard -> (long) (shard.share() * 6 * MEMORY_BYTES * 2 / 3);
        cluster.settle();
        assertThat(leaders(cluster)).hasSize(24);

        cluster.gated.clear();
        cluster.settle();
        assertThat(leaders(cluster)).hasSize(48);
    }

    @Test
    void nodesThatAreBehindTradeNoCopies() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.leadBytes = shard -> (long) (shard.share() * 6 * MEMORY_BYTES / 2);
        cluster.backlogs.put("n1", List.of("its counters have been behind for 20 s"));
        cluster.settle();
        assertThat(Set.copyOf(holders(cluster))).hasSize(2);

        cluster.backlogs.clear();
        cluster.settle();
        assertThat(Set.copyOf(holders(cluster))).hasSizeGreaterThan(2);
    }

    @Test
    void aNodeThatIsAsFullAsPlannedLeadsFourShards() {
        PaperCluster cluster = new PaperCluster(9, 3);
        cluster.leadBytes = shard -> (long) (shard.share() * 9 * new MemoryShares(MEMORY_BYTES).plannedForListeners());
        cluster.settle();

        assertThat(cluster.state.topology().ledgers()).hasSize(9 * 4);
    }

    @Test
    void aClusterThatIsFarTooSmallStopsSplitting() {
        PaperCluster cluster = new PaperCluster(3, 3);
        cluster.leadBytes = _ -> MEMORY_BYTES;
        cluster.settle();

        assertThat(cluster.state.topology().ledgers()).hasSize(24);
    }

    /** Each node's listeners take a quarter of its memory. They once took half, for which its one shard split twice. */
    private static PaperCluster withFourLeadsEach(int nodes) {
        PaperCluster cluster = new PaperCluster(nodes, 3);
        for (int part : List.of(2, 4)) {
            cluster.leadBytes = shard -> (long) (shard.share() * nodes * MEMORY_BYTES / part);
            cluster.settle();
        }
        assertThat(leaders(cluster)).hasSize(4 * nodes).filteredOn("n1"::equals).hasSize(4);
        return cluster;
    }

    /** A 32nd of the memory is never room. */
    private static void giveRoomForLeads(PaperCluster cluster, String node, double leads) {
        cluster.spareMemory.put(node, MEMORY_BYTES / 32 + (long) (leads * MEMORY_BYTES / 16));
    }

    private static double shareOf(Topology topology, Predicate<Placement> test) {
        return topology.ledgers().stream()
                .filter(shard -> test.test(shard.placement()))
                .mapToDouble(LedgerShard::share)
                .sum();
    }

    private static List<String> leaders(PaperCluster cluster) {
        return cluster.state.topology().ledgers().stream()
                .map(shard -> shard.placement().target().getFirst())
                .toList();
    }

    private static List<Set<String>> holders(PaperCluster cluster) {
        return cluster.state.topology().ledgers().stream()
                .map(shard -> Set.copyOf(shard.placement().holders()))
                .toList();
    }

    private static List<String> problems(PaperCluster cluster) {
        return new Diagnosis(cluster.state, cluster.nodeReports).problems();
    }
}
