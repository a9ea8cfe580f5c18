package hushcount.server.control.release;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ControllerState;
import hushcount.server.settings.Settings;
import hushcount.server.view.ClusterClock;
import hushcount.server.view.Progress;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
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
        observe(Duration.ofDays(3), 0);
        passMidnights(3);
        assertThat(firstRetained()).isLessThanOrEqualTo(FIRST_DAY);
        observe(Duration.ZERO, HOURS - 1);
        assertThat(guard.catchUp(cluster.state, HOURS - 1)).isEmpty();
        observe(Duration.ZERO, HOURS);
        assertThat(guard.catchUp(cluster.state, HOURS)).isPresent();
    }

    @Test
    void aGapOfDaysBindsTheNextLeaderToo() {
        observe(Duration.ofDays(3), 0);
        guard = new ExpiryGuard(this, 0);
        observe(Duration.ofDays(1), 0);
        passMidnights(3);
        assertThat(firstRetained()).as("the first day kept by the next leader").isLessThanOrEqualTo(FIRST_DAY);
    }

    @Test
    void leadersThatFollowEachOtherShareTheWait() {
        observe(Duration.ofDays(3), 0);
        observe(Duration.ZERO, HOURS / 2);
        guard = new ExpiryGuard(this, 7 * HOURS);
        observe(Duration.ZERO, 7 * HOURS + HOURS / 2 - 1);
        passMidnights(3);
        assertThat(firstRetained()).isLessThanOrEqualTo(FIRST_DAY);

        observe(Duration.ZERO, 7 * HOURS + HOURS / 2);
        passMidnight(4);
        assertThat(firstRetained()).isEqualTo(FIRST_DAY + 3);
    }

    @Test
    void anOrderOfTodayWaitsForMidnight() {
        observe(Duration.ofDays(3), 0);
        passMidnights(3);
        observe(Duration.ZERO, HOURS);
        cluster.order(
                new AdminRequest.ApplyConfig(ONE_DAY),
                Minutes.startMillis(cluster.state.progress().nextMinute()),
                false);
        assertThat(guard.catchUp(cluster.state, HOURS)).isEmpty();
    }

    private int firstRetained() {
        return cluster.state.schedule().firstRetainedDay();
    }

    private void observe(Duration lag, long steadyMillis) {
        guard.observe(cluster.state, lag.toMillis(), steadyMillis).ifPresent(cluster::commit);
    }

    private void passMidnights(int count) {
        IntStream.rangeClosed(1, count).forEach(this::passMidnight);
    }

    private void passMidnight(int day) {
        int midnight = Minutes.firstOf(FIRST_DAY + day);
        cluster.freeze(Minutes.startMillis(midnight));
        ControllerState before = cluster.state;
        ControllerState published = Retention.expire(before.with(new Progress(null, midnight, midnight - 1, 0, 0)));
        cluster.commit(guard.review(before, published));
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
