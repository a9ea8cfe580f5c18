package hushcount.generator.load;

import hushcount.wire.Verdict;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * What became of a stretch of load.
 *
 * @param verdicts events by verdict; {@link Verdict#RETRY} means that the sender gave up
 * @param backlog events that were due at the stretch's end and had no verdict yet, sent or not
 * @param latencyMicros from the time each event was due until its verdict came
 * @param ownCpu what making events and keeping this score cost
 */
public record Score(
        Duration elapsed, Map<Verdict, Long> verdicts, long backlog, Histogram latencyMicros, Duration ownCpu) {

    /** The stretch between an earlier score of the same run and this one. */
    public Score since(Score earlier) {
        Map<Verdict, Long> added = new EnumMap<>(Verdict.class);
        verdicts.forEach((verdict, count) -> added.put(verdict, count - earlier.count(verdict)));
        Histogram latency = latencyMicros.copy();
        latency.subtract(earlier.latencyMicros);
        return new Score(elapsed.minus(earlier.elapsed), added, backlog, latency, ownCpu.minus(earlier.ownCpu));
    }

    public long count(Verdict verdict) {
        return verdicts.getOrDefault(verdict, 0L);
    }

    public long acknowledged() {
        return total(Verdict::acknowledged);
    }

    public long refused() {
        return total(Verdict::refused);
    }

    private long total(Predicate<Verdict> which) {
        return verdicts.keySet().stream().filter(which).mapToLong(this::count).sum();
    }

    public double perSecond(long events) {
        return events * 1e9 / Math.max(1, elapsed.toNanos());
    }

    /** One line for a person who watches. */
    public String describe() {
        return "%,.0f acknowledged/s, %,.0f refused/s, ack p50 %,.0f ms, p99 %,.0f ms, backlog %,d"
                .formatted(
                        perSecond(acknowledged()), perSecond(refused()), latencyMillis(50), latencyMillis(99), backlog);
    }

    public double latencyMillis(double percentile) {
        return latencyMicros.getValueAtPercentile(percentile) / 1e3;
    }
}
