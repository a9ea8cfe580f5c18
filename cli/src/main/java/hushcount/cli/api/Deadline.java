package hushcount.cli.api;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** A limit on waiting. */
public record Deadline(long nanos) {
    private static final long SHORTEST_PAUSE_NANOS = Duration.ofMillis(2).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(50).toNanos();

    public static Deadline after(Duration patience) {
        return new Deadline(System.nanoTime() + patience.toNanos());
    }

    public boolean passed() {
        return System.nanoTime() - nanos >= 0;
    }

    /** Polls, and tells whether the condition held in time. The pauses grow with the wait, so they add little to a short one. */
    public boolean await(BooleanSupplier condition) {
        long begun = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (passed()) {
                return false;
            }
            sleep(Duration.ofNanos(
                    Math.clamp((System.nanoTime() - begun) / 8, SHORTEST_PAUSE_NANOS, LONGEST_PAUSE_NANOS)));
        }
        return true;
    }

    public static void sleepUntil(Instant time) {
        sleep(Duration.between(Instant.now(), time));
    }

    public static void sleep(Duration pause) {
        try {
            Thread.sleep(pause);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Failure("interrupted");
        }
    }
}
