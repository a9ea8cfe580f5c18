package hushcount.server.control.clock;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.server.view.RealTime;
import org.junit.jupiter.api.Test;

class AgreedTimeTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long DAY = 86_400_000;

    private final AgreedTime time = new AgreedTime();

    @Test
    void theMachinesOwnClockIsNoTime() {
        time.note(RealTime.UNKNOWN, after(0));
        assertThat(time.now(after(5))).isEqualTo(RealTime.UNKNOWN);
    }

    @Test
    void whatWasLastToldRunsOnThroughSilence() {
        time.note(new RealTime(NOW - DAY, NOW), after(0));
        time.note(RealTime.UNKNOWN, after(3));
        assertThat(time.now(after(5))).isEqualTo(new RealTime(NOW + 5 - DAY, NOW + 5));
    }

    private record Stopped(long nanoTime, long currentTimeMillis) implements Clock {}

    private static Clock after(long millis) {
        return new Stopped(millis * 1_000_000, NOW + 100 * DAY);
    }
}
