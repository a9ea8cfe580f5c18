package hushcount.server.control.release;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.DayRuns;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Placement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No running node has the counter shards 0 and 5 of the first day. */
class GivenUpShardsTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);
    private int nodes = 3;

    @BeforeEach
    void loseTwoShards() {
        cluster.settle();
        cluster.lacking.addAll(List.of(0, 5));
        cluster.settle();
    }

    @Test
    void aLaterDrainDoesNotWaitForWhatWasGivenUp() {
        assertThat(replacementOfDeadNodeEnds("n3")).isFalse();
        cluster.order(new AdminRequest.GiveUp("n3"));
        assertThat(givenUp()).containsExactly(0, 5);
        cluster.settle();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
        assertThat(replacementOfDeadNodeEnds("n1")).isTrue();
    }

    @Test
    void nothingIsGivenUpThatASilentMemberMayHave() {
        cluster.down.add("n2");
        replacementOfDeadNodeEnds("n3");
        cluster.order(new AdminRequest.GiveUp("n3"));
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(givenUp()).isEmpty();

        cluster.down.remove("n2");
        cluster.settle();
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(givenUp()).containsExactly(0, 5);
    }

    @Test
    void norWhatASilentNewcomerMayHave() {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.placeFirstCounter(new Placement(List.of("n1", "n2", "n3"), List.of("n1", "n2", "n4")));
        cluster.down.add("n4");
        cluster.waitUntilGone();
        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(givenUp()).containsExactly(5);
    }

    @Test
    void aMoveKeepsTheOnlyCopyOfAShardThatCameBack() {
        moveGivenUpShardOffN3();
        cluster.withLastCopies.add("n3");
        cluster.plan();
        cluster.plan();
        assertThat(placement().holders()).contains("n3");

        cluster.withLastCopies.add("n4");
        takeBackFound();
        cluster.lacking.remove(0);
        cluster.plan();
        assertThat(placement().holders()).doesNotContain("n3");
    }

    @Test
    void alsoWhileItsSuccessorStillTakesTheShardForGivenUp() {
        moveGivenUpShardOffN3();
        cluster.withLastCopies.add("n3");
        takeBackFound();
        cluster.planOnLastReports();
        assertThat(placement().holders()).contains("n3");
    }

    @Test
    void soDoesAMoveThatIsCalledOff() {
        moveGivenUpShardOffN3();
        cluster.withLastCopies.add("n4");
        cluster.neverArriving.add("n4");
        cluster.fullDisks.add("n4");
        cluster.plan();
        assertThat(placement().target()).doesNotContain("n4");
        assertThat(placement().holders()).contains("n4");
    }

    @Test
    void aShardThatTurnsUpIsWaitedForAgain() {
        cluster.order(new AdminRequest.GiveUpDays());
        cluster.lacking.remove(5);
        cluster.settle();
        takeBackFound();
        assertThat(givenUp()).containsExactly(0);

        cluster.lacking.add(5);
        assertThat(replacementOfDeadNodeEnds("n3")).isFalse();
    }

    @Test
    void aReportNamesDaysInRuns() {
        DayRuns days = DayRuns.of(List.of(7, 5, 4, 3));
        assertThat(days.runs()).hasSize(2);
        assertThat(IntStream.range(0, 10).filter(days::contains)).containsExactly(3, 4, 5, 7);
    }

    private void takeBackFound() {
        cluster.report((_, _) -> List.of());
        cluster.commit(new GivenUpShards(cluster.state, cluster.nodeReports)
                .takeBackFound()
                .orElseThrow());
    }

    private void moveGivenUpShardOffN3() {
        cluster.order(new AdminRequest.GiveUpDays());
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.placeFirstCounter(new Placement(List.of("n1", "n2", "n3"), List.of("n1", "n2", "n4")));
    }

    private Placement placement() {
        return cluster.state.topology().counters().getFirst();
    }

    private List<Integer> givenUp() {
        return cluster.state
                .schedule()
                .day(Minutes.day(PaperCluster.FIRST_MINUTE))
                .orElseThrow()
                .givenUpShards();
    }

    private boolean replacementOfDeadNodeEnds(String node) {
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(nodes++, 0)));
        cluster.down.add(node);
        cluster.waitUntilGone();
        cluster.order(new AdminRequest.Drain(node));
        cluster.settle();
        return cluster.state.topology().roster().node(node).isEmpty();
    }
}
