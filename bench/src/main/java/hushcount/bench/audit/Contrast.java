package hushcount.bench.audit;

import hushcount.bench.Figures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Times of look-ups for played and for unplayed keys, and how well a time tells which it was. Thread-safe. */
final class Contrast {
    private static final double Z_99 = 2.576;

    private final List<Long> played = new ArrayList<>();
    private final List<Long> unplayed = new ArrayList<>();

    /** The request must be ready before the clock starts, so that only its answer is timed. */
    void time(boolean wasPlayed, Runnable request) {
        long start = System.nanoTime();
        request.run();
        long nanos = System.nanoTime() - start;
        synchronized (this) {
            (wasPlayed ? played : unplayed).add(nanos);
        }
    }

    /** {@code played_slower} is the chance that a played key took longer than an unplayed one. 0.5 tells nothing. */
    synchronized void report(String name, Figures figures) {
        long[] first = sorted(played);
        long[] second = sorted(unplayed);
        double wins = 0;
        int faster = 0;
        for (long nanos : first) {
            while (faster < second.length && second[faster] < nanos) {
                faster++;
            }
            wins += faster;
        }
        double pairs = (double) first.length * second.length;
        double margin = Z_99 * Math.sqrt((first.length + second.length + 1) / (12 * pairs));
        System.err.printf(
                Locale.ROOT,
                "%-24s %7d samples  median %9.4f against %9.4f ms  p90 %8.2f against %8.2f ms  played slower %.3f ± %.3f%n",
                name,
                first.length + second.length,
                millis(first, 0.5),
                millis(second, 0.5),
                millis(first, 0.9),
                millis(second, 0.9),
                wins / pairs,
                margin);
        figures.put(
                name,
                new Figures()
                        .put("samples", first.length + second.length)
                        .put("played_median_ms", millis(first, 0.5))
                        .put("unplayed_median_ms", millis(second, 0.5))
                        .put("played_slower", wins / pairs)
                        .put("margin_99", margin));
    }

    private static long[] sorted(List<Long> times) {
        long[] nanos = times.stream().mapToLong(Long::longValue).toArray();
        Arrays.sort(nanos);
        return nanos;
    }

    private static double millis(long[] sorted, double quantile) {
        return sorted[(int) (quantile * sorted.length)] / 1e6;
    }
}
