package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.ManualClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
    private static final int TICK_MILLIS = 10;
    private static final int TICKS_A_SECOND = 1000 / TICK_MILLIS;

    private final ManualClock clock = new ManualClock();
    private final Throttle throttle = new Throttle(clock);

    @ParameterizedTest
    @ValueSource(ints = {500_000, 4_000_000, 30_000_000})
    void thriceWhatAFollowerCanApplyLeavesItBusyButNoFurtherBehindThanTwiceItsLimit(int appliedBytesPerSecond) {
        int batchBytes = appliedBytesPerSecond / TICKS_A_SECOND;
        long backlogBytes = 0;
        double toldPressure = 0;
        for (int tick = 0; tick < 600 * TICKS_A_SECOND; tick++) {
            clock.advanceMillis(TICK_MILLIS);
            if (tick % (TICKS_A_SECOND / 4) == 0) {
                toldPressure = new CopyBacklog(backlogBytes, 0, 0, 0).pressure();
                assertThat(toldPressure).isLessThan(Throttle.HIGHEST_PRESSURE);
            }
            for (int offered = 0; offered < 3; offered++) {
                backlogBytes += throttle.admits(batchBytes, toldPressure) ? batchBytes : 0;
            }
            backlogBytes -= batchBytes;
            assertThat(backlogBytes).isPositive();
        }
    }

    @Test
    void aTricklePassesHoweverFarANeededCopyIsBehind() {
        for (int second = 0; second < 10; second++) {
            clock.advanceMillis(1000);
            assertThat(throttle.admits(200_000, 50)).isTrue();
            assertThat(throttle.admits(200_000, 50)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 1.1, 1.55, 1.65, 2, 50})
    void aLeaderSeeksReliefOnlyAtAPressureThatAdmitsAboutTwoMebibytesASecond(double pressure) {
        long admittedBytes = 0;
        for (int tick = 0; tick < 10 * TICKS_A_SECOND; tick++) {
            clock.advanceMillis(TICK_MILLIS);
            admittedBytes += throttle.admits(50_000, pressure) ? 50_000 : 0;
        }

        assertThat(Throttle.admitsOnlyATrickle(pressure)).isEqualTo(admittedBytes / 10 < 2_400_000);
    }

    @Test
    void aDebtEndsWithTheBacklog() {
        clock.advanceMillis(1000);
        assertThat(throttle.admits(1 << 20, 2)).isTrue();
        assertThat(throttle.admits(100, 2)).isFalse();
        assertThat(throttle.admits(1 << 20, 1)).isTrue();
    }
}
