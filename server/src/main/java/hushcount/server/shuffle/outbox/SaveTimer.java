package hushcount.server.shuffle.outbox;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells from the time that segments take to save whether the disk is overloaded. Thread-safe. */
final class SaveTimer {
    /** A full segment takes a fifth of this on an idle disk of 400 MB a second. */
    private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();

    private static final int SLOW_SAVES_IN_A_ROW = 2;

    /** The cure is to save less, which also hides whether it is still needed. Finding out costs a short stall, so it is rare. */
    private static final long MEMORY_NANOS = Duration.ofMinutes(30).toNanos();

    private final LongSupplier nanoTime;
    private int slowInARow;
    private long overloadedUntilNanos;

    SaveTimer(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        overloadedUntilNanos = nanoTime.getAsLong();
    }

    void time(Runnable save) {
        long start = nanoTime.getAsLong();
        save.run();
        note(start, nanoTime.getAsLong());
    }

    synchronized boolean wasOverloadedLately() {
        return nanoTime.getAsLong() - overloadedUntilNanos < 0;
    }

    private synchronized void note(long start, long end) {
        slowInARow = end - start > SLOW_NANOS ? slowInARow + 1 : 0;
        if (slowInARow >= SLOW_SAVES_IN_A_ROW) {
            overloadedUntilNanos = end + MEMORY_NANOS;
        }
    }
}
