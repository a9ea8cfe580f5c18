package hushcount.server.ledger.leader;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.FollowerLag;
import hushcount.server.view.ManualClock;
import hushcount.server.view.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowFollowersTest {
    private static final int TICKS_A_SECOND = 100;
    private static final int BATCH_BYTES = 20_000;
    private static final int OFFERED_A_SECOND = BATCH_BYTES * TICKS_A_SECOND;

    private final ManualClock clock = new ManualClock();
    private final SlowFollowers followers = new SlowFollowers(clock);
    private double logBytesPerBatchByte = 1;
    private long loggedBytes;
    private long doneBytes;
    private boolean isSilent;
    private boolean mayBeReplaced;
    private Placement placement = Placement.on(List.of("leader", "prompt", "slow"));

    @ParameterizedTest
    @CsvSource({"0.05, 1", "0.05, 2", "0.1, 0.3", "0.5, 1", "0.9, 1", "1, 2", "1, 8", "5, 100"})
    void aSlowFollowerIsKeptBusyAndAFewSecondsBehind(double speed, double expansion) {
        logBytesPerBatchByte = expansion;
        run(240, speed);
        long before = doneBytes;
        for (int second = 0; second < 300; second++) {
            run(1, speed);
            assertThat((loggedBytes - doneBytes) / (speed * OFFERED_A_SECOND))
                    .as("the seconds that a failover would wait")
                    .isLessThan(5);
        }
        assertThat((doneBytes - before) / 300.0).isGreaterThan(0.9 * speed * OFFERED_A_SECOND);
        assertThat(followers.laggards()).containsExactly("slow");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 60})
    void aFollowerThatStopsAndThenCatchesUpSlowsNobody(int secondsAway) {
        assertThat(run(10, 3)).isOne();
        assertThat(run(secondsAway, 0)).isOne();
        assertThat(run(400, 1.2)).isOne();
        assertThat(followers.laggards()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.001})
    void oneThatStallsNoLongerSetsThePaceButIsStillNamed(double speed) {
        assertThat(run(60, 0.1)).isLessThan(0.2);
        run(22, speed);
        assertThat(run(60, speed)).isOne();
        assertThat(followers.laggards()).containsExactly("slow");
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05, 0.5})
    void oneThatAnotherNodeReplacesIsNamedAndSlowsNobody(double speed) {
        mayBeReplaced = true;
        assertThat(run(20, speed)).isOne();
        assertThat(followers.laggards()).containsExactly("slow");
        assertThat(run(20, speed)).isOne();
        placement = new Placement(placement.members(), List.of("leader", "prompt", "new"));
        assertThat(run(300, speed)).isOne();
        assertThat(followers.laggards()).containsExactly("slow");
    }

    @ParameterizedTest(name = "the other follower is moving: {0}")
    @ValueSource(booleans = {false, true})
    void oneWhoseMoveNeverBeginsSetsThePaceAfterAll(boolean otherMoves) {
        mayBeReplaced = true;
        placement = otherMoves ? new Placement(placement.members(), List.of("leader", "new", "slow")) : placement;
        run(180, 0.5);

        assertThat((loggedBytes - doneBytes) / (0.5 * OFFERED_A_SECOND)).isLessThan(5);
    }

    @Test
    void fallingSilentNowAndThenIsNoExcuse() {
        mayBeReplaced = true;
        for (int round = 0; round < 20; round++) {
            isSilent = true;
            run(1, 0.5);
            isSilent = false;
            run(29, 0.5);
        }
        assertThat((loggedBytes - doneBytes) / (0.5 * OFFERED_A_SECOND)).isLessThan(5);
    }

    @Test
    void oneThatHasRestartedSlowsNobodyWhileItWarmsUp() {
        run(10, 3);
        isSilent = true;
        run(8, 0);
        isSilent = false;
        assertThat(run(40, 0.5)).isOne();
        assertThat(run(100, 2)).isOne();
        assertThat(followers.laggards()).isEmpty();
    }

    @Test
    void oneThatStaysSlowAfterItsRestartSetsThePaceInTheEnd() {
        isSilent = true;
        run(8, 0);
        isSilent = false;
        run(65, 0.5);
        assertThat(run(60, 0.5)).isLessThan(0.5);
    }

    @Test
    void oneThatWorksInFitsSetsThePaceToo() {
        for (int fit = 0; fit < 60; fit++) {
            run(8, 0);
            run(2, 0.5);
        }
        assertThat((loggedBytes - doneBytes) / (0.1 * OFFERED_A_SECOND)).isLessThan(5);
    }

    @Test
    void soDoesOneWhoseFitsAreHalfAMinuteApart() {
        for (int fit = 0; fit < 20; fit++) {
            run(29, 0);
            run(1, 3);
        }
        assertThat((loggedBytes - doneBytes) / (0.1 * OFFERED_A_SECOND))
                .as("the seconds that a failover would wait")
                .isLessThan(10);
    }

    @Test
    void oneThatFallsSilentSlowsNobodyAndSetsThePaceAgainAsSoonAsItAnswers() {
        run(60, 0.1);
        isSilent = true;
        assertThat(run(2, 0.1)).isOne();
        isSilent = false;
        assertThat(run(2, 0.1)).isLessThan(0.2);
    }

    @Test
    void theFullRateReturnsWithinSecondsOfTheFollowersSpeed() {
        assertThat(run(60, 0.05)).isLessThan(0.2);
        run(4, 3);
        assertThat(run(20, 3)).isOne();
        assertThat(followers.laggards()).isEmpty();
    }

    @Test
    void aSmallProducerPassesWhileALargeOneIsInDebt() {
        run(5, 0.05);
        for (int second = 0; second < 30; second++) {
            assertThat(run(1, 0.05)).isLessThan(0.1);
            assertThat(followers.admit(2000)).isTrue();
        }
    }

    /** Returns the share of the batches that were admitted. The follower's speed is a multiple of the offered load. */
    private double run(int seconds, double speed) {
        int admitted = 0;
        for (int tick = 0; tick < seconds * TICKS_A_SECOND; tick++) {
            clock.advanceMillis(1000 / TICKS_A_SECOND);
            if (tick % (TICKS_A_SECOND / 2) == 0) {
                followers.observe(
                        isSilent
                                ? Map.of("prompt", new FollowerLag(loggedBytes, 0))
                                : Map.of(
                                        "slow", new FollowerLag(doneBytes, loggedBytes - doneBytes),
                                        "prompt", new FollowerLag(loggedBytes, 0)),
                        placement,
                        mayBeReplaced);
            }
            if (followers.admit(BATCH_BYTES)) {
                admitted++;
                loggedBytes += (long) (logBytesPerBatchByte * BATCH_BYTES);
            }
            doneBytes = Math.min(loggedBytes, doneBytes + (long) (speed * BATCH_BYTES));
        }
        return (double) admitted / (seconds * TICKS_A_SECOND);
    }
}
