package hushcount.bench.fleet;

import java.time.Duration;
import java.time.Instant;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The longest wait for a verdict among the events that were due in each second. Thread-safe. */
final class LongestWaits {
    private final NavigableMap<Long, Long> millisBySecond = new ConcurrentSkipListMap<>();

    void noteAnswer(Instant due) {
        millisBySecond.merge(
                due.getEpochSecond(), Duration.between(due, Instant.now()).toMillis(), Math::max);
    }

    /** In seconds, by the seconds from the origin until they were due. */
    SortedMap<Long, Double> longOnes(Instant from, Instant origin) {
        SortedMap<Long, Double> waits = new TreeMap<>();
        millisBySecond
                .tailMap(from.getEpochSecond())
                .forEach((second, millis) ->
                        waits.put(second - origin.getEpochSecond(), Math.round(millis / 100.0) / 10.0));
        waits.values().removeIf(seconds -> seconds <= 1);
        return waits;
    }

    /** Infinite if nothing that was due in that time has been answered. */
    double secondsBetween(Instant from, Instant until) {
        return millisBySecond.subMap(from.getEpochSecond(), until.getEpochSecond()).values().stream()
                .mapToDouble(millis -> millis / 1e3)
                .max()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
