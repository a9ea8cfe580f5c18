package hushcount.server.control.release;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final int FIRST_DAY = Minutes.day(FIRST_MINUTE);

    private PaperCluster cluster = new PaperCluster(3, 0, keeping(1));

    @Test
    void abandoningErasesNothingUntilCountingResumes() {
        publishUntil(midnight(2) - 10);
        abandon(2, midnight(2) + 10);
        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
        assertThat(standing(midnight(2) - 11)).isInstanceOf(View.Published.class);

        publishUntil(midnight(3) + 1);
        assertThat(standing(midnight(2) - 11)).isEqualTo(Unreadable.PAST_RETENTION);
        assertThat(storedDays()).containsExactly(2, 3);
    }

    @Test
    void abandoningADayBeforeItsPlanLeavesADayThatNamesTheFields() {
        publishUntil(midnight(1) + 60);
        abandon(2, midnight(2) + 10);
        assertThat(storedDays()).contains(1);
    }

    @Test
    void aShorterRetentionBeginsWithTheFirstUnfrozenDay() {
        cluster = new PaperCluster(3, 0);
        publishUntil(midnight(3) - 30);
        cluster.order(new AdminRequest.ApplyConfig(keeping(1)));
        assertThat(Calendar.firstUnfrozenDay(cluster.state)).isEqualTo(FIRST_DAY + 4);

        publishUntil(midnight(4) - 1);
        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
        publishUntil(midnight(4));
        assertThat(storedDays()).containsExactly(3, 4);
    }

    @Test
    void aLongerRetentionHoldsAtOnce() {
        publishUntil(midnight(2) - 30);
        cluster.order(new AdminRequest.ApplyConfig(keeping(2)));
        publishUntil(midnight(2) + 1);
        assertThat(standing(FIRST_MINUTE)).isInstanceOf(View.Published.class);
    }

    @Test
    void anExpiredDayIsUnreadableAtOnceButStaysUntilTheCountersHaveSavedALaterOne() {
        publishUntil(midnight(1));
        cluster.stuckAt.put("n3", FIRST_MINUTE);
        publishUntil(midnight(2));
        assertThat(standing(FIRST_MINUTE)).isEqualTo(Unreadable.PAST_RETENTION);
        assertThat(storedDays()).containsExactly(0, 1, 2);
        assertThat(cluster.state.schedule().firstStoredDay()).isEqualTo(FIRST_DAY);

        cluster.stuckAt.put("n3", midnight(1));
        cluster.report((_, _) -> List.of());
        erase();
        assertThat(storedDays()).containsExactly(1, 2);
        assertThat(cluster.state.schedule().spent().byDay()).containsKey(FIRST_DAY);
    }

    private void abandon(int day, int atMinute) {
        cluster.waitOutARestart();
        cluster.order(
                new AdminRequest.AbandonDay(LocalDate.ofEpochDay(FIRST_DAY + day)),
                Minutes.startMillis(atMinute),
                true);
        cluster.report((_, _) -> List.of());
        erase();
    }

    private void publishUntil(int minute) {
        cluster.freeze(Minutes.startMillis(minute));
        while (cluster.state.progress().nextMinute() < minute) {
            int minutes = Math.min(120, minute - cluster.state.progress().nextMinute());
            cluster.report((_, shard) -> Collections.nCopies(minutes, new Claim(shard, 0, 0)));
            assertThat(cluster.publish()).isTrue();
            erase();
        }
    }

    private void erase() {
        Retention.erase(cluster.state, cluster.nodeReports).ifPresent(cluster::commit);
    }

    private View.Standing standing(int minute) {
        return cluster.state.view().standing(minute);
    }

    private List<Integer> storedDays() {
        return cluster.state.schedule().days().stream()
                .map(Day::number)
                .map(day -> day - FIRST_DAY)
                .toList();
    }

    private static int midnight(int daysAfterFirst) {
        return Minutes.firstOf(FIRST_DAY + daysAfterFirst);
    }

    private static Settings keeping(int days) {
        Settings usual = Settings.DEFAULT;
        return new Settings(usual.privacy(), usual.lateness(), usual.earliness(), days);
    }
}
