package hushcount.cli.api;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** A limit on waiting. */
public record Deadline(long nanos) {
    private static final Duration POLL_PAUSE = Duration.ofMillis(50);

    public static Deadline after(Duration patience) {
        return new Deadline(System.nanoTime() + patience.toNanos());
    }

    public boolean passed() {
        return System.nanoTime() - nanos >= 0;
    }

    /** Polls, and tells whether the condition held in time. */
    public boolean await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (passed()) {
                return false;
            }
            sleep(POLL_PAUSE);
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
