package hushcount.server.counter;

import hushcount.formats.Minutes;
import java.time.Duration;

/**
 * The first second of a minute, in which the last one's release is agreed and its charts are asked for. A copy that has
 * closed that minute leaves the processor to them: it takes no rows. A copy that is
 * catching up does not wait, nor does one on a test clock.
 */
record ReleasePause(long nowMillis) {
    private static final long MILLIS = 1000;

    Duration left() {
        return Duration.ofMillis(Math.max(0, Minutes.startMillis(Minutes.of(nowMillis)) + MILLIS - nowMillis));
    }

    boolean follows(int closedMinute) {
        return left().isPositive() && closedMinute + 1 == Minutes.of(nowMillis);
    }
}
