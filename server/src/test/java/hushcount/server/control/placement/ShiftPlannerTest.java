package hushcount.server.control.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.NodeReport.Load;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.placement.UnevenMachines.Costs;
import hushcount.server.control.state.Duty;
import hushcount.server.control.state.Shift;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.Cells;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import hushcount.server.view.Roster;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShiftPlannerTest {
    private static final Costs USUAL = new Costs(0.2, 0.15, 0.08, 0.02);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void withinFiveMinutes258UnevenNodesInCellsAreAtMostAQuarterIdleAndThenLittleMoves(int seed) {
        UnevenMachines machines = uneven(258, seed);
        double firstRate = machines.rate();
        assertThat(machines.medianIdleShare()).isGreaterThan(0.4);

        machines.run(300);
        assertThat(machines.medianIdleShare()).isLessThan(0.25);
        assertThat(machines.rate()).isGreaterThan(1.5 * firstRate);
        int changes = machines.changes;
        assertThat(changes).isLessThan(200);

        machines.run(240);
        assertThat(machines.changes - changes).isLessThan(changes / 3);
        Roster roster = machines.cluster.state.topology().roster();
        Cells cells = Cells.of(roster);
        assertThat(machines.cluster.placements())
                .noneMatch(cells::straddles)
                .allSatisfy(placement -> assertThat(placement.target().stream()
                                .map(node -> roster.node(node).orElseThrow().zone()))
                        .containsExactlyInAnyOrder("z0", "z1", "z2"));
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    /** The true costs differ from what the planner thinks. */
    @ParameterizedTest
    @MethodSource("seeds")
    void shiftsComeToAnEndAndNeverLowerTheRate(int seed) {
        UnevenMachines machines = uneven(List.of(3, 4, 6, 9, 13, 24).get(seed % 6), seed);
        double firstRate = machines.rate();
        machines.run(1200);
        machines.noise = 0;
        machines.run(600);

        int changes = machines.changes;
        machines.run(600);
        assertThat(machines.changes).isEqualTo(changes);
        assertThat(machines.rate()).isGreaterThanOrEqualTo(firstRate);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3, 5})
    void theLeaderOfAShardWithHotListenersGivesUpItsOtherWork(double heat) {
        UnevenMachines machines = even(12, USUAL);
        machines.heat.put(1, heat);
        double firstRate = machines.rate();
        machines.run(1200);
        int changes = machines.changes;
        machines.run(1200);

        assertThat(machines.changes).isEqualTo(changes).isLessThan(20);
        assertThat(machines.rate()).isGreaterThan(1.1 * firstRate);
    }

    @Test
    void besideOneNodeOfHalfTheSpeedTheClusterKeeps84PercentOfItsRate() {
        UnevenMachines machines = even(10, new Costs(0, 0.1, 0.1, 0.025));
        double wholeRate = machines.rate();
        machines.speeds.put("n1", 0.5);
        machines.run(600);

        assertThat(machines.rate()).isGreaterThan(0.84 * wholeRate);
    }

    @Test
    void workStaysShiftedWhenTheLoadEndsAndANewNodeStillGetsItsShare() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        machines.run(900);
        PaperCluster cluster = machines.cluster;
        List<Placement> shifted = cluster.placements();
        assertThat(leaders(cluster)).doesNotContain("n1");

        machines.offered = 0;
        machines.run(300);
        cluster.loads.clear();
        cluster.settle();
        assertThat(cluster.placements()).isEqualTo(shifted);

        IntStream.range(9, 12).forEach(node -> cluster.order(new AdminRequest.AddNode(PaperCluster.node(node, 3))));
        cluster.settle();
        assertThat(leaders(cluster)).contains("n10", "n11", "n12");
    }

    @Test
    void theMachineThatReplacesASlowNodeGetsAWholeShare() {
        UnevenMachines machines = even(4, USUAL);
        machines.speeds.put("n1", 0.4);
        machines.run(900);
        PaperCluster cluster = machines.cluster;
        assertThat(leaders(cluster)).doesNotContain("n1");

        cluster.loads.clear();
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(4, 0)));
        cluster.settle();

        assertThat(leaders(cluster).stream().collect(groupingBy(node -> node, counting())))
                .containsOnlyKeys("n2", "n3", "n4", "n5")
                .allSatisfy((_, leads) ->
                        assertThat(leads).isEqualTo(leaders(cluster).size() / 4));
    }

    @Test
    void aNodeThatBecomesFastAgainGetsWorkBack() {
        UnevenMachines machines = even(9, USUAL);
        double wholeRate = machines.rate();
        machines.speeds.put("n1", 0.4);
        machines.run(300);
        machines.speeds.clear();
        assertThat(machines.rate()).isLessThan(0.85 * wholeRate);
        machines.offered = 0.7;
        machines.run(600);
        machines.offered = Double.POSITIVE_INFINITY;
        machines.run(300);

        assertThat(machines.rate()).isGreaterThan(0.95 * wholeRate);
    }

    @Test
    void nothingShiftsWhileTheBusiestNodeIsHalfIdle() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        machines.offered = 0.1;
        machines.run(300);

        assertThat(machines.changes).isZero();
    }

    /** One that is 1.4 times slower is relieved only once it is over 70% busy. */
    @ParameterizedTest(name = "{0} times slower at {1} of the whole rate")
    @CsvSource({"1.4, 0", "1.4, 0.35", "1.2, 0.7"})
    void aNodeThatIsOnlySomewhatSlowerKeepsItsWork(double slower, double load) {
        UnevenMachines machines = even(10, USUAL);
        machines.offered = load * machines.rate();
        machines.speeds.put("n1", 1 / slower);
        machines.run(1800);

        assertThat(machines.changes).isZero();
    }

    @Test
    void aNodeThatIsFarSlowerInEveryThirdMomentKeepsItsWork() {
        UnevenMachines machines = even(9, USUAL);
        machines.offered = 0.3 * machines.rate();
        for (int moment = 0; moment < 200; moment++) {
            machines.speeds.put("n1", moment % 3 == 0 ? 0.4 : 1);
            machines.run(3);
        }

        assertThat(machines.changes).isZero();
    }

    @Test
    void workStaysShiftedThroughTheSlowNodesRestart() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        machines.run(900);
        machines.cluster.down.add("n1");
        machines.run(15);
        machines.cluster.down.clear();
        for (int minute = 0; minute < 5; minute++) {
            machines.run(60);
            assertThat(leaders(machines.cluster)).doesNotContain("n1");
        }
    }

    @Test
    void aNodeThatHasJustStartedMayBeBusyForAWhile() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        machines.run(80);

        assertThat(machines.changes).isZero();
    }

    @Test
    void aNodeThatIsSoBusyThatItMissesReportsIsRelievedAllTheSame() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        for (int minute = 0; minute < 3; minute++) {
            machines.run(54);
            machines.cluster.down.add("n1");
            machines.run(6);
            machines.cluster.down.clear();
        }

        assertThat(leaders(machines.cluster)).doesNotContain("n1");
    }

    @Test
    void aControllerThatSeldomPlansShiftsWorkToo() {
        PaperCluster cluster = new PaperCluster(3, 3);
        cluster.loads.putAll(
                Map.of("n1", new Load(90, Map.of()), "n2", new Load(40, Map.of()), "n3", new Load(40, Map.of())));
        for (int second = 1; second <= 150; second++) {
            cluster.report((_, _) -> List.of());
            if (second % 15 == 0) {
                cluster.planOnLastReports();
            }
        }

        assertThat(leaders(cluster)).doesNotContain("n1");
    }

    @Test
    void leadsGoBackOnceTheirShardsHaveGrownToWhatIsPlanned() {
        UnevenMachines machines = even(9, USUAL);
        machines.speeds.put("n1", 0.5);
        machines.run(300);
        assertThat(leaders(machines.cluster)).doesNotContain("n1");

        long planned = new MemoryShares(PaperCluster.MEMORY_BYTES).plannedForListeners();
        machines.cluster.leadBytes = shard -> (long) (0.9 * planned * 9 * shard.share());
        machines.run(900);
        assertThat(leaders(machines.cluster).stream().collect(groupingBy(node -> node, counting())))
                .hasSize(9)
                .allSatisfy((_, leads) ->
                        assertThat(leads).isEqualTo(leaders(machines.cluster).size() / 9));
    }

    @Test
    void noCopyMovesWhoseLeaderIsTooBusyToSendIt() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        List<LedgerShard> before = cluster.state.topology().ledgers();
        List<String> busyThree = before.getFirst().placement().target();
        for (int node = 1; node <= 6; node++) {
            cluster.loads.put("n" + node, new Load(busyThree.contains("n" + node) ? 90 : 30, Map.of()));
        }
        for (int second = 0; second < 200; second++) {
            cluster.plan();
        }

        assertThat(cluster.state.topology().ledgers()).isEqualTo(before);
    }

    @Test
    void aBurstOf15SecondsShiftsNothing() {
        UnevenMachines machines = even(9, USUAL);
        machines.offered = 0.8;
        machines.run(180);
        machines.speeds.put("n1", 0.6);
        machines.run(15);
        machines.speeds.clear();
        machines.run(120);

        assertThat(machines.changes).isZero();
    }

    @Test
    void aLeadShiftsAlthoughAllNodesAreBusierInOnePartOfTheMinute() {
        PaperCluster cluster = new PaperCluster(3, 3);
        for (int second = 0; second < 150; second++) {
            int usual = second % 20 < 10 ? 45 : 57;
            cluster.loads.put("n1", new Load(usual * 8 / 5, Map.of()));
            List.of("n2", "n3").forEach(node -> cluster.loads.put(node, new Load(usual, Map.of())));
            cluster.plan();
        }

        assertThat(cluster.state.policy().shifts())
                .anyMatch(shift -> shift.node().equals("n1") && shift.gaveLast());
    }

    @Test
    void aNodeThatHasJustGivenUpACounterCopyStaysMeasured() {
        PaperCluster cluster = new PaperCluster(6, 3);
        cluster.settle();
        List<Placement> counters = cluster.state.topology().counters();
        for (int node = 1; node <= 6; node++) {
            cluster.loads.put("n" + node, new Load(node == 1 ? 95 : node == 4 ? 40 : 75, Map.of()));
        }
        for (int second = 0; second < 130; second++) {
            cluster.plan();
        }
        assertThat(cluster.state.topology().counters()).isNotEqualTo(counters);
        assertThat(leaders(cluster)).contains("n1");

        assertThat(cluster.nodeReports.busyPercent("n1")).isPresent();
    }

    @Test
    void aNodeThatHadToGiveUpACopyGetsNoSecondLead() {
        PaperCluster cluster = new PaperCluster(3, 3);
        Shift shed = Shift.none("n2", Duty.LEDGER_COPY).giving(1, 0);
        Shift taken = Shift.none("n3", Duty.LEDGER_COPY).taking(1, 0);
        cluster.commit(cluster.state.with(cluster.state.policy().withShifts(List.of(shed, taken))));
        Map.of("n1", 99, "n2", 40, "n3", 50).forEach((node, busy) -> cluster.loads.put(node, new Load(busy, Map.of())));
        for (int second = 0; second < 125; second++) {
            cluster.plan();
        }

        assertThat(leaders(cluster)).containsExactlyInAnyOrder("n2", "n3", "n3");
    }

    /** As when they share one machine. */
    @Test
    void nodesThatTellOfOneChangingLoadAFewSecondsApartShiftNothing() {
        PaperCluster cluster = new PaperCluster(6, 3);
        for (int second = 0; second < 400; second++) {
            for (int node = 1; node <= 6; node++) {
                cluster.loads.put("n" + node, new Load(10 + 3 * Math.abs((second + node) % 60 - 30), Map.of()));
            }
            assertThat(cluster.plan()).isFalse();
        }
    }

    @Test
    void noLeadGoesToANodeThatLacksTheMemory() {
        UnevenMachines machines = even(3, USUAL);
        machines.speeds.put("n1", 0.4);
        machines.cluster.spareMemory.putAll(Map.of("n2", 1L, "n3", 1L));
        machines.cluster.leadBytes = _ -> PaperCluster.MEMORY_BYTES / 40;
        machines.run(300);

        assertThat(machines.cluster.state.policy().shifts()).isEmpty();
    }

    @Test
    void noneOf258NewNodesLeadsTwoShardsOrHoldsFour() {
        PaperCluster cluster = new PaperCluster(258, 3);
        cluster.settle();

        assertThat(leaders(cluster)).doesNotHaveDuplicates();
        assertThat(cluster.state.topology().ledgers().stream()
                        .flatMap(shard -> shard.placement().target().stream())
                        .collect(groupingBy(node -> node, counting()))
                        .values())
                .allMatch(copies -> copies <= 3);
    }

    private static List<String> leaders(PaperCluster cluster) {
        return cluster.state.topology().ledgers().stream()
                .map(LedgerShard::placement)
                .map(placement -> placement.target().getFirst())
                .toList();
    }

    private static UnevenMachines even(int nodes, Costs costs) {
        PaperCluster cluster = new PaperCluster(nodes, nodes % 3 == 0 ? 3 : 0);
        cluster.settle();
        return new UnevenMachines(cluster, costs, new Random(0));
    }

    /** One node in six has half to four fifths of the usual speed. */
    private static UnevenMachines uneven(int nodes, int seed) {
        Random random = new Random(seed * 0x9e37_79b9_7f4a_7c15L);
        UnevenMachines machines = even(
                nodes,
                new Costs(
                        random.nextDouble(0.1, 0.3),
                        random.nextDouble(0.1, 0.36),
                        random.nextDouble(0.05, 0.15),
                        random.nextDouble(0.012, 0.05)));
        machines.noise = 0.03;
        for (int node = 1; node <= nodes; node++) {
            machines.speeds.put(
                    "n" + node, random.nextInt(6) == 0 ? random.nextDouble(0.5, 0.8) : random.nextDouble(0.85, 1.15));
        }
        return machines;
    }
}
