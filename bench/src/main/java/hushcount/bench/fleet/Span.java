package hushcount.bench.fleet;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The releases of a run, numbered from 0.
 *
 * @param main the release that the run's totals stop at
 */
public record Span(Instant first, int minutes, int main) {
    /** The minutes that hold any of the time from {@code start} until {@code end}. */
    static Span covering(Instant start, Instant end) {
        Instant first = start.truncatedTo(ChronoUnit.MINUTES);
        int last = (int) Duration.between(first, end.minusNanos(1)).toMinutes();
        return new Span(first, last + 1, last);
    }

    public Instant minute(int number) {
        return first.plus(Duration.ofMinutes(number));
    }

    /** The releases in which the whole sample is checked. */
    List<Integer> checkpoints() {
        return List.of(main / 2, main);
    }

    /** The first minute that a release's counts include, since they start again at midnight. */
    int firstIncludedIn(int number) {
        Instant midnight = minute(number).truncatedTo(ChronoUnit.DAYS);
        return (int) Math.max(0, Duration.between(first, midnight).toMinutes());
    }
}
