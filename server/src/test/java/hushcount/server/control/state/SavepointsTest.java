package hushcount.server.control.state;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.control.release.Calendar;
import hushcount.server.control.release.CutOffEnds;
import hushcount.server.view.RealTime;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power fails, and some nodes stay away, just after a release: in the middle of a day, at its end, or at the next one's start. */
class SavepointsTest {
    private static final List<String> TWO = List.of("n2", "n3");

    private final PaperCluster cluster = new PaperCluster(3, 0);

    @ParameterizedTest
    @ValueSource(ints = {30, 59, 60})
    void aSurvivorThatHasNotSavedTheLastReleaseKeepsTheOnesBefore(int minutes) {
        int last = FIRST_MINUTE + minutes;
        abandonAfter(last, 1, TWO);

        assertThat(((View.Published) standing(last - 1)).proof().minute()).isEqualTo(last - 1);
        assertThat(standing(last)).isIn(Unreadable.ABANDONED, Unreadable.UNKNOWN);
        assertThat(cluster.state.progress().latestKnown()).isFalse();
        assertThat(Calendar.noticeRollback(cluster.state, last, 0)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void nothingIsGivenUpForASurvivorThatHasItAllOrIsFarBehind(int unsavedMinutes) {
        abandonAfter(FIRST_MINUTE + 30, unsavedMinutes, TWO);
        assertThat(standing(FIRST_MINUTE + 30)).isInstanceOf(View.Published.class);
    }

    @Test
    void theDayIsNotAbandonedWhileLedgersWithTheLastReleaseWaitForOneNode() {
        assertThatThrownBy(() -> abandonAfter(FIRST_MINUTE + 30, 1, List.of("n3")))
                .hasMessageContainingAll("n3", "declare-dead");

        cluster.order(new AdminRequest.AddNode(PaperCluster.node(3, 0)));
        cluster.order(new AdminRequest.Drain("n3"));
        abandon(FIRST_MINUTE + 32);
        assertThat(standing(FIRST_MINUTE + 29)).isInstanceOf(View.Published.class);
    }

    @Test
    void theLastReleaseReturnsWithTheNodesThatHadSavedIt() {
        abandonAfter(FIRST_MINUTE + 30, 1, TWO);
        Set<Integer> lacking = new HashSet<>(Set.of(47));
        CutOffEnds ends = new CutOffEnds((_, shard, _) -> CompletableFuture.completedFuture(!lacking.contains(shard)));
        LongStream.of(0, 1)
                .forEach(millis ->
                        assertThat(ends.bringBack(cluster.state, millis)).isEmpty());
        lacking.clear();
        LongStream.of(60_000, 60_001)
                .forEach(millis -> ends.bringBack(cluster.state, millis).ifPresent(cluster::commit));
        assertThat(standing(FIRST_MINUTE + 30))
                .as("the last release, once its nodes are back")
                .isInstanceOf(View.Published.class);
        assertThat(cluster.state.view().latestKnown()).isTrue();
        assertThat(cluster.state.view().newestDayInDoubt()).isEmpty();
    }

    @Test
    void aReleaseThatWasCutOffIsNotCalledUnpublishedUntilItIsGivenUpForGood() {
        abandonAfter(FIRST_MINUTE + 30, 1, TWO);
        assertThat(standing(FIRST_MINUTE + 30)).isEqualTo(View.Unreadable.UNKNOWN);
        assertThat(standing(FIRST_MINUTE + 31)).isEqualTo(View.Unreadable.ABANDONED);
        assertThat(cluster.state.view().newestDayInDoubt()).contains(Minutes.day(FIRST_MINUTE));

        cluster.order(new AdminRequest.GiveUpDays());
        assertThat(standing(FIRST_MINUTE + 30)).isEqualTo(View.Unreadable.ABANDONED);
        assertThat(cluster.state.schedule().cutOffEnds()).isEmpty();
    }

    @Test
    void anAbandonmentEndsNoEmbargoBeforeItsTime() {
        abandonAfter(FIRST_MINUTE + 30, 0, TWO);
        View view = cluster.state.view();
        int midnight = view.progress().nextMinute();
        long fastClock = Minutes.startMillis(midnight + 600);
        assertThat(view.embargoMinute(RealTime.at(Minutes.startMillis(FIRST_MINUTE + 40)), fastClock))
                .isEqualTo(FIRST_MINUTE + 40);
        assertThat(view.embargoMinute(RealTime.UNKNOWN, fastClock)).isEqualTo(FIRST_MINUTE + 31);
        assertThat(view.embargoMinute(RealTime.at(fastClock), fastClock)).isEqualTo(midnight);
    }

    private void abandonAfter(int last, int unsavedMinutes, List<String> lost) {
        publish(last - FIRST_MINUTE);
        publish(1);
        cluster.down.addAll(lost);
        cluster.unsavedMinutes = unsavedMinutes;
        cluster.restarted = true;
        cluster.waitUntilGone();
        abandon(last + 2);
    }

    private void abandon(int minute) {
        cluster.order(
                new AdminRequest.AbandonDay(LocalDate.ofEpochDay(Minutes.day(minute))),
                Minutes.startMillis(minute),
                true);
    }

    private void publish(int minutes) {
        cluster.report((_, shard) -> Collections.nCopies(minutes, new Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }
}
