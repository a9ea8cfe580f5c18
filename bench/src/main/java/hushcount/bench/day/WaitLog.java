package hushcount.bench.day;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.IntSupplier;

/**
 * Logs a producer's longest wait of every few real seconds. The report has only each hour's longest, which does not tell a
 * fault's cost from that of a split in the same hour.
 */
final class WaitLog {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final IntSupplier minute;
    private long periodBeganNanos = System.nanoTime();
    private long longestMillis;

    WaitLog(IntSupplier minute) {
        this.minute = minute;
    }

    /** Takes the wait of a batch that has just had its last verdict. */
    synchronized void note(Duration wait) {
        longestMillis = Math.max(longestMillis, wait.toMillis());
        if (System.nanoTime() - periodBeganNanos >= PERIOD.toNanos()) {
            System.err.printf(
                    "%s minute %d longest wait %d ms%n",
                    Instant.now().truncatedTo(ChronoUnit.SECONDS), minute.getAsInt(), longestMillis);
            periodBeganNanos = System.nanoTime();
            longestMillis = 0;
        }
    }
}
