package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.server.admin.Refusal;
import hushcount.server.view.View;
import hushcount.server.view.View.Unreadable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The published part of the time up to a release. Counts start again at midnight with independent noise, so a change
 * over several days is the sum of its spans, and so is its variance.
 */
public final class Period {
    private static final int UNMEASURED = -1;

    private final List<Span> spans;
    private final int length;
    private final int delaysAsOf;

    /** A minute that is named must be within the cluster's history, which may have gaps. */
    public static Period since(int minute, Release end) {
        if (end.view().standing(minute) instanceof Unreadable why
                && !isGap(end.view(), why, minute)
                && minute < end.minute()) {
            throw Releases.refusal(why, "The minute " + Minutes.format(minute));
        }
        return ofLength(end.minute() - minute, end);
    }

    private static boolean isGap(View view, Unreadable why, int minute) {
        return why == Unreadable.ABANDONED || (why == Unreadable.IMPORTABLE && minute >= view.firstPossibleMinute());
    }

    /** A length may reach back further, so that a panel of the last week also works in a cluster's first. */
    public static Period ofLength(int minutes, Release end) {
        if (minutes <= 0) {
            throw new Refusal(400, "since must be before the minute, " + Minutes.format(end.minute()) + ".");
        }
        return published(end.view(), end.minute() - minutes + 1, end.minute(), minutes)
                .orElseThrow();
    }

    /**
     * Empty if none of the minutes has a release. It is refused if a restore may yet add some.
     *
     * @param length of the period that was asked for, which may go on after the last minute
     */
    static Optional<Period> published(View view, int first, int last, int length) {
        List<Span> spans = new ArrayList<>(1);
        int firstDay = Math.max(
                Minutes.day(Math.max(first, view.firstPossibleMinute())),
                view.schedule().firstReadableDay());
        for (int day = firstDay; day <= Minutes.day(last); day++) {
            Releases.requireKnown(view, Math.max(first, Minutes.firstOf(day)));
            Releases.requireKnown(view, Math.min(last, Minutes.lastOf(day)));
            Release.newestOf(view, day, last)
                    .filter(end -> end.minute() >= first)
                    .ifPresent(end -> spans.add(new Span(first > end.firstReadOfDay() ? first - 1 : null, end)));
        }
        return spans.isEmpty() ? Optional.empty() : Optional.of(new Period(spans, length));
    }

    /** For reading its delays alone, from no release after {@code asOf}. Empty if none of the minutes has a release. */
    public static Optional<Period> ofDelays(View view, int first, int last, int asOf) {
        return published(view, first, last, last - first + 1)
                .map(period -> new Period(period.spans, period.length, asOf));
    }

    private Period(List<Span> spans, int length) {
        this(spans, length, Integer.MAX_VALUE);
    }

    private Period(List<Span> spans, int length, int latestRelease) {
        this.spans = spans;
        this.length = length;
        delaysAsOf = spans.stream().map(Span::end).allMatch(Period::measuresDelays)
                ? Math.min(latestRelease, lastReleaseThatMayCountItsEvents())
                : UNMEASURED;
    }

    /** A shard that was given up may have held the delays. That must not fail the reads of other keys, or of the day before. */
    private static boolean measuresDelays(Release release) {
        return release.parameters().versions().measuresDelays()
                && release.day().day().givenUpShards().isEmpty();
    }

    /** The lateness is at most a day, so that release lies in the period's last day or in the next. */
    private int lastReleaseThatMayCountItsEvents() {
        int last = end().minute();
        return IntStream.of(Minutes.day(last), Minutes.day(last) + 1)
                .mapToObj(this::newestOf)
                .flatMap(Optional::stream)
                .filter(newest ->
                        measuresDelays(newest) && last + newest.latenessMinutesOf(last) >= newest.firstOfDay())
                .mapToInt(newest -> Math.min(newest.minute(), last + newest.latenessMinutesOf(last)))
                .max()
                .orElse(last);
    }

    private Optional<Release> newestOf(int day) {
        return Release.newestOf(end().view(), day, Minutes.lastOf(day));
    }

    /** See {@link Coverage#delaysAsOf}. It is negative where that is null. */
    public int delaysAsOf() {
        return delaysAsOf;
    }

    /** The newest release of each day in which its delayed events are sought; none if one of its days measures no delays. */
    public List<Release> daysOfDelays() {
        return delaysAsOf == UNMEASURED
                ? List.of()
                : IntStream.rangeClosed(Minutes.day(firstMinute()), Minutes.day(delaysAsOf))
                        .mapToObj(this::newestOf)
                        .flatMap(Optional::stream)
                        .toList();
    }

    /** The first that has a release. */
    public int firstMinute() {
        return spans.getFirst().firstMinute();
    }

    /** A period of the same length that ends so many minutes earlier. */
    public Period shiftedBack(int minutes, Releases releases) {
        if (minutes < length) {
            throw new Refusal(
                    400, "against must reach back at least as far as since, so that the periods do not overlap.");
        }
        int last = end().minute() - minutes;
        // Clamped, so that two very long lengths cannot overflow.
        int first = Math.max(0, last) - length + 1;
        return published(releases.knowingAllFrom(first, end()).view(), first, last, length)
                .orElseThrow(() -> new Refusal(404, "No minute of the earlier period is published."));
    }

    /**
     * Without the last minutes of abandoned days, which the hourly or daily rollup with these fields never published. It stays as it
     * is if the rollup could not answer for it anyway, and is empty if nothing is left.
     */
    Optional<Period> asPublishedBy(Set<String> fields) {
        List<Span> kept = spans.stream()
                .flatMap(span -> span.asPublishedBy(fields).stream())
                .toList();
        if (kept.equals(spans) || !kept.stream().allMatch(span -> span.liesBetweenReleasesOf(fields))) {
            return Optional.of(this);
        }
        return kept.isEmpty() ? Optional.empty() : Optional.of(new Period(kept, length));
    }

    /** The same, if that leaves its end in place. */
    public Period readBy(Set<String> fields) {
        return asPublishedBy(fields)
                .filter(cut -> cut.end().minute() == end().minute())
                .orElse(this);
    }

    /** In minutes, as it was asked for. */
    public int length() {
        return length;
    }

    public boolean spansDays() {
        return spans.size() > 1;
    }

    /** In order, and at least one. */
    public List<Span> spans() {
        return spans;
    }

    public Release end() {
        return spans.getLast().end();
    }

    public Coverage coverage() {
        return new Coverage(
                firstMinute() - 1,
                length - spans.stream().mapToInt(Span::length).sum(),
                delaysAsOf == UNMEASURED ? null : delaysAsOf);
    }
}
