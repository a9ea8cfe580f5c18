package hushcount.server.control;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One minute is published, and the copies have agreed on the next, which none has saved yet. */
class SavedReleaseTest {
    private static final int AGREED = FIRST_MINUTE + 1;

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @BeforeEach
    void agree() {
        assertThat(publishes()).isTrue();
        List.of("n1", "n2", "n3").forEach(node -> cluster.stuckAt.put(node, FIRST_MINUTE));
        assertThat(publishes()).isFalse();
    }

    @Test
    void itIsPublishedOnceTwoCopiesHaveItOnDisk() {
        cluster.stuckAt.remove("n1");
        assertThat(publishes()).isFalse();
        assertThat(standing(AGREED)).isEqualTo(Unreadable.NOT_YET);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).withheld().reason())
                .contains("on disk");

        cluster.stuckAt.remove("n2");
        assertThat(publishes()).isTrue();
        assertThat(standing(AGREED)).isInstanceOf(View.Published.class);
    }

    @Test
    void aCopyThatSavedOtherCountsIsNoneOfTheTwo() {
        cluster.stuckAt.keySet().retainAll(List.of("n3"));
        cluster.report((node, shard) -> List.of(new Claim(node.equals("n2") ? -1 : shard, 0, 0)));
        assertThat(cluster.publish()).isFalse();
    }

    @Test
    void aPowerCutThatTwoNodesDoNotSurviveLosesNothingPublished() {
        cluster.down.addAll(List.of("n2", "n3"));
        cluster.restarted = true;
        cluster.waitUntilGone();
        cluster.order(
                new AdminRequest.AbandonDay(LocalDate.ofEpochDay(Minutes.day(AGREED))),
                Minutes.startMillis(AGREED + 2),
                true);

        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
        assertThat(standing(AGREED)).isEqualTo(Unreadable.ABANDONED);
        assertThat(cluster.state.progress().latestKnown()).isTrue();
        assertThat(cluster.state.progress().agreed()).isNull();
    }

    @Test
    void aLedgersSurvivorMustHaveItSinceACounterMayHaveSavedIt() {
        cluster.down.addAll(List.of("n2", "n3"));
        cluster.waitUntilGone();
        int id = cluster.state.topology().ledgers().getFirst().id();
        cluster.order(new AdminRequest.DeclareLost(id, "n1"));

        LedgerShard rescued = cluster.state.topology().ledger(id).orElseThrow();
        assertThat(rescued.rescue().nextMinute()).isEqualTo(AGREED + 1);
    }

    @Test
    void aCopyIsNotReplacedByOneThatHasItOnlyInMemory() {
        cluster.stuckAt.clear();
        assertThat(publishes()).isTrue();
        cluster.stuckAt.put("n4", FIRST_MINUTE);
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.settle();
        assertThat(cluster.state.topology().counters())
                .noneMatch(placement -> placement.members().contains("n4"));

        cluster.stuckAt.clear();
        cluster.settle();
        assertThat(cluster.state.topology().counters())
                .anyMatch(placement -> placement.members().contains("n4"));
    }

    private boolean publishes() {
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
        return cluster.publish();
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }
}
