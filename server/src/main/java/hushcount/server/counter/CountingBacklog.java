package hushcount.server.counter;

import hushcount.env.Clock;
import java.time.Duration;

/**
 * Tells for how long the counters have failed to keep up with the ledgers. They cannot see how many rows wait, only that a round
 * of counting was <em>late</em>: it got as many rows as one answer may hold, or it took long. Thread-safe.
 */
final class CountingBacklog {
    /** Counters that keep up make four rounds in this time. A backlog ends when it passes without a late one. */
    private static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

    private final Clock clock;
    private boolean inRound;
    private long roundBeganNanos;
    private long behindSinceNanos;
    private long lastLateEndNanos;

    CountingBacklog(Clock clock) {
        this.clock = clock;
        lastLateEndNanos = clock.nanoTime() - 2 * LONG_NANOS;
    }

    synchronized void roundBegins() {
        inRound = true;
        roundBeganNanos = clock.nanoTime();
        if (roundBeganNanos - lastLateEndNanos > LONG_NANOS) {
            behindSinceNanos = roundBeganNanos;
        }
    }

    synchronized void roundEnds(boolean hadFullAnswer) {
        inRound = false;
        long now = clock.nanoTime();
        if (hadFullAnswer || now - roundBeganNanos > LONG_NANOS) {
            lastLateEndNanos = now;
        }
    }

    /** Zero while they keep up. */
    synchronized Duration age() {
        long now = clock.nanoTime();
        boolean isBehind = now - lastLateEndNanos <= LONG_NANOS || (inRound && now - roundBeganNanos > LONG_NANOS);
        return Duration.ofNanos(isBehind ? now - behindSinceNanos : 0);
    }
}
