package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.settings.Settings;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ExpiryGuardTest implements ClusterClock {
    private static final int FIRST_DAY = Minutes.day(PaperCluster.FIRST_MINUTE);
    private static final long HOURS = ExpiryGuard.AFTER_GAP.toMillis();
    private static final Settings ONE_DAY =
            new Settings(Settings.DEFAULT.privacy(), Settings.DEFAULT.lateness(), Settings.DEFAULT.earliness(), 1);

    private final PaperCluster cluster = new PaperCluster(3, 0, ONE_DAY);
    private ExpiryGuard guard = new ExpiryGuard(this, 0);
    private long slowestMillis = Long.MAX_VALUE;

    @Test
    void daysExpireAtMidnightWhileTheTimeIsSure() {
        passMidnights(3);
        assertThat(firstRetained()).isEqualTo(FIRST_DAY + 2);
    }

    @Test
    void nothingExpiresUntilTheSlowestClockShowsTheDay() {
        slowestMillis = PaperCluster.START.toEpochMilli();
        passMidnights(3);
        assertThat(firstRetained()).isLessThanOrEqualTo(FIRST_DAY);
        assertThat(guard.catchUp(cluster.state, HOURS)).isEmpty();

        slowestMillis = Long.MAX_VALUE;
        cluster.commit(guard.catchUp(cluster.state, HOURS).orElseThrow());
        assertThat(firstRetained()).isEqualTo(FIRST_DAY + 2);
        assertThat(guard.catchUp(cluster.state, HOURS)).isEmpty();
    }

    @Test
    void aGapOfDaysLetsNothingExpireForHours() {
        guard.observe(Duration.ofDays(3).toMillis(), 0);
        passMidnights(3);
        assertThat(firstRetained()).isLessThanOrEqualTo(FIRST_DAY);
        assertThat(guard.catchUp(cluster.state, HOURS - 1)).isEmpty();
        assertThat(guard.catchUp(cluster.state, HOURS)).isPresent();
    }

    @Test
    @KnownBug(ids = "L58", shownBy = "the first day kept by the next leader")
    void aGapOfDaysBindsTheNextLeaderToo() {
        guard.observe(Duration.ofDays(3).toMillis(), 0);
        guard = new ExpiryGuard(this, 0);
        guard.observe(Duration.ofDays(1).toMillis(), 0);
        passMidnights(3);
        assertThat(firstRetained()).as("the first day kept by the next leader").isLessThanOrEqualTo(FIRST_DAY);
    }

    @Test
    void anOrderOfTodayWaitsForMidnight() {
        guard.observe(Duration.ofDays(3).toMillis(), 0);
        passMidnights(3);
        cluster.order(
                new AdminRequest.ApplyConfig(ONE_DAY),
                Minutes.startMillis(cluster.state.progress().nextMinute()),
                false);
        assertThat(guard.catchUp(cluster.state, HOURS)).isEmpty();
    }

    private int firstRetained() {
        return cluster.state.schedule().firstRetainedDay();
    }

    private void passMidnights(int count) {
        for (int day = 1; day <= count; day++) {
            int midnight = Minutes.firstOf(FIRST_DAY + day);
            cluster.freeze(Minutes.startMillis(midnight));
            ControllerState before = cluster.state;
            ControllerState published = Retention.expire(before.with(new Progress(null, midnight, midnight - 1, 0, 0)));
            cluster.commit(guard.review(before, published, 0));
        }
    }

    @Override
    public OptionalLong agreedMillis(List<String> nodes) {
        return OptionalLong.empty();
    }

    @Override
    public boolean allHaveReached(long millis, List<String> nodes) {
        return slowestMillis >= millis;
    }
}
