package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.state.ControllerState;
import hushcount.server.view.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has lost its three nodes and a day with them, so its move waits while three others count the days since. */
class CounterPlannerTest {
    private final PaperCluster cluster = new PaperCluster(12, 0);
    private List<String> lost;
    private List<String> heirs;

    @BeforeEach
    void loseADay() {
        cluster.settle();
        lost = placement().members();
        cluster.lacking.add(0);
        cluster.down.addAll(lost);
        cluster.waitUntilGone();
        cluster.settle();
        heirs = placement().target();
        assertThat(heirs).hasSize(3).doesNotContainAnyElementsOf(lost);
    }

    @Test
    void aNodeThatStaysAwayCostsTheOthersNoCopyAndKeepsItsOwn() {
        cluster.down.add(heirs.getLast());
        cluster.waitUntilGone();
        while (cluster.plan()) {
            assertThat(placement().holders()).containsAll(heirs).containsAll(lost);
        }
        assertThat(placement().target()).hasSize(3).doesNotContainAnyElementsOf(cluster.down);
    }

    @Test
    void aDrainedNodeKeepsItsCopyUntilItsSuccessorHasArrived() {
        cluster.order(new AdminRequest.Drain(heirs.getLast()));
        String successor = planUntilOneArrives();
        assertThat(placement().holders()).containsAll(heirs);

        cluster.settle();
        assertThat(placement().target()).containsExactlyInAnyOrder(heirs.get(0), heirs.get(1), successor);
        assertThat(placement().leaving()).containsExactlyInAnyOrderElementsOf(lost);
    }

    @Test
    void aSuccessorThatFallsSilentIsReplacedAndNobodyIsDropped() {
        cluster.order(new AdminRequest.Drain(heirs.getLast()));
        String successor = planUntilOneArrives();
        cluster.down.add(successor);
        cluster.waitUntilGone();
        cluster.plan();
        assertThat(placement().holders()).containsAll(heirs).containsAll(lost).contains(successor);

        cluster.settle();
        assertThat(placement().target()).hasSize(3).doesNotContain(successor, heirs.getLast());
    }

    @Test
    void theSilentNodesAreLetGoOnceTheDayIsRestored() {
        cluster.lacking.clear();
        cluster.settle();
        assertThat(placement().holders()).hasSize(3).doesNotContainAnyElementsOf(lost);
    }

    @Test
    void shardsThatHaveLostADaySpreadToANewNode() {
        assertThat(holdersAfterGrowth(List.of())).contains("n4");
    }

    @Test
    void butNotAtTheCostOfWhatIsLeftOfThatDay() {
        assertThat(holdersAfterGrowth(List.of("n2"))).doesNotContain("n4");
    }

    @Test
    void aDrainWaitsForADayThatTheControllerLacks() {
        PaperCluster four = lackingADay();
        four.withUnknownDay.add("n2");
        four.order(new AdminRequest.Drain("n2"));
        four.settle();
        assertThat(four.state.topology().roster().node("n2")).isPresent();

        four.withUnknownDay.clear();
        four.settle();
        assertThat(four.state.topology().roster().node("n2")).isEmpty();
    }

    @Test
    void soDoesThatOfASilentNodeUntilItIsGivenUp() {
        PaperCluster four = lackingADay();
        four.down.add("n2");
        four.waitUntilGone();
        four.order(new AdminRequest.Drain("n2"));
        four.settle();
        assertThat(four.state.topology().roster().node("n2")).isPresent();

        four.order(new AdminRequest.GiveUp("n2"));
        four.settle();
        assertThat(four.state.topology().roster().node("n2")).isEmpty();
    }

    /** The node deletes its copy on learning of the first move's end. */
    @Test
    void aMoveBackDoesNotEndOnAReportFromBeforeTheShardLeft() {
        PaperCluster four = new PaperCluster(4, 0);
        four.placeFirstCounter(new Placement(List.of("n1", "n2", "n3"), List.of("n1", "n2", "n4")));
        four.plan();
        Placement back = new Placement(List.of("n1", "n2", "n4"), List.of("n1", "n2", "n3"));
        four.placeFirstCounter(back);
        four.planOnLastReports();
        assertThat(four.state.topology().counters().getFirst()).isEqualTo(back);
    }

    @Test
    void norDoesAMoveEndOnAReportFromBeforeTheNewestRelease() {
        PaperCluster four = new PaperCluster(4, 0);
        Placement move = new Placement(List.of("n1", "n2", "n3"), List.of("n1", "n2", "n4"));
        four.placeFirstCounter(move);
        four.stuckAt.put("n4", PaperCluster.FIRST_MINUTE - 1);
        four.report((_, shard) -> List.of(new Agreement.Claim(shard, 0, 0)));
        four.nodeReports.watchMoves(four.state.view());
        assertThat(four.publish()).isTrue();
        four.planOnLastReports();
        assertThat(four.state.topology().counters().getFirst()).isEqualTo(move);
    }

    @Test
    void newShardsGoToNoNodeThatIsSilentOrThatANewLeaderHasYetToHear() {
        ControllerState before = cluster.state;
        ControllerState grown =
                CounterPlanner.grow(before, before.topology().counters().size() + 12);
        NodeReports ofNewLeader = new NodeReports();
        ofNewLeader.advance(0, before.topology().roster());
        for (NodeReports reports : List.of(cluster.nodeReports, ofNewLeader)) {
            List<Placement> all = CounterPlanner.avoidSilentNodes(before, grown, reports)
                    .topology()
                    .counters();
            assertThat(all.subList(before.topology().counters().size(), all.size()))
                    .hasSize(12)
                    .allSatisfy(added -> assertThat(added.members()).hasSize(3).doesNotContainAnyElementsOf(lost));
        }
        assertThat(grown.topology()
                        .counters()
                        .subList(
                                before.topology().counters().size(),
                                grown.topology().counters().size()))
                .anyMatch(added -> lost.stream().anyMatch(added::heldBy));
    }

    private static PaperCluster lackingADay() {
        PaperCluster four = new PaperCluster(4, 0);
        four.settle();
        int today = Minutes.day(PaperCluster.FIRST_MINUTE) + 2;
        four.commit(
                Calendar.noticeRollback(four.state, Minutes.firstOf(today), 0).orElseThrow());
        four.commit(Calendar.abandon(
                four.state, today, four.state.topology().roster().nodes()));
        return four;
    }

    private static List<String> holdersAfterGrowth(List<String> withRemnants) {
        PaperCluster small = new PaperCluster(3, 0);
        IntStream.range(0, small.state.topology().counters().size()).forEach(small.lacking::add);
        small.withRemnants.addAll(withRemnants);
        small.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        small.settle();
        assertThat(small.state.topology().counters()).noneMatch(Placement::moving);
        return small.state.topology().counters().stream()
                .flatMap(placement -> placement.members().stream())
                .toList();
    }

    private String planUntilOneArrives() {
        while (placement().target().contains(heirs.getLast())) {
            assertThat(cluster.plan()).isTrue();
        }
        return placement().target().stream()
                .filter(node -> !heirs.contains(node))
                .findFirst()
                .orElseThrow();
    }

    private Placement placement() {
        return cluster.state.topology().counters().getFirst();
    }
}
