package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.KeySpec;
import hushcount.server.view.View;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One day's part of a {@link Period}.
 *
 * @param since the minute after which it starts; null for the start of the day. It may lie before the day's first release
 *     on a day that an older release took to begin earlier.
 */
public record Span(@Nullable Integer since, Release end) {
    int firstMinute() {
        return since == null ? end.firstOfDay() : Math.max(end.firstOfDay(), since + 1);
    }

    int length() {
        return end.minute() - firstMinute() + 1;
    }

    /** On a day that was abandoned, it ends with the last release of the rollup with these fields. Empty if it holds none. */
    Optional<Span> asPublishedBy(Set<String> fields) {
        int last = end.minute() - (end.minute() + 1) % stepOf(fields);
        if (last == end.minute() || end.view().standing(end.minute() + 1) != View.Unreadable.ABANDONED) {
            return Optional.of(this);
        }
        return last < firstMinute()
                ? Optional.empty()
                : Optional.of(new Span(since, new Release(end.view(), end.day(), last)));
    }

    boolean liesBetweenReleasesOf(Set<String> fields) {
        return Arrays.stream(minutes()).allMatch(minute -> (minute + 1) % stepOf(fields) == 0);
    }

    private int stepOf(Set<String> fields) {
        return end.keys().namedBy(fields).map(KeySpec::minutesPerRelease).orElse(1);
    }

    /** How many of its minutes lie from the first to the last, both included. */
    public int minutesWithin(int first, int last) {
        return Math.max(0, Math.min(last, end.minute()) - Math.max(first, firstMinute()) + 1);
    }

    public int[] minutes() {
        return since == null ? new int[] {end.minute()} : new int[] {since, end.minute()};
    }

    /** Of the main key's noise over this span and over another. */
    public double covariance(Span other) {
        if (Minutes.day(end.minute()) != Minutes.day(other.end.minute())) {
            return 0;
        }
        Integer last = end.minute();
        Integer otherLast = other.end.minute();
        return (variance(last, other.since)
                        + variance(since, otherLast)
                        - variance(last, otherLast)
                        - variance(since, other.since))
                / 2;
    }

    /** Of the change between two minutes, where null is the start of the day. */
    private double variance(@Nullable Integer one, @Nullable Integer other) {
        if (one == null) {
            return other == null ? 0 : variance(other, null);
        }
        double stddev = other == null
                ? end.calibration().stddev(0, Minutes.ofDay(one))
                : end.calibration().stddevOfChange(0, Minutes.ofDay(one), Minutes.ofDay(other));
        return stddev * stddev;
    }
}
