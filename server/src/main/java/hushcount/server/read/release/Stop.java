package hushcount.server.read.release;

import hushcount.formats.Minutes;
import hushcount.privacy.Publishing;
import hushcount.server.view.Incident;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A release at which keys are read.
 *
 * @param period the time up to it, if their change is wanted too
 */
public record Stop(Release release, @Nullable Period period) {
    /** Equal for stops at which every key reads the same. Unlike a stop, it does not hold on to a view. */
    public record Id(List<SpanId> spans, @Nullable Coverage coverage, List<Incident> incidents, int watchesAsOf) {}

    public record SpanId(int firstOfDay, @Nullable Integer since, int minute) {}

    public Stop(Period period) {
        this(period.end(), period);
    }

    /** The last release that is read of each stop's days, in order. */
    public static List<Release> daysOf(List<Stop> stops) {
        return stops.stream()
                .flatMap(stop -> stop.spans().stream())
                .map(Span::end)
                .toList();
    }

    public Id id() {
        return new Id(
                spans().stream()
                        .map(span -> new SpanId(
                                span.end().firstOfDay(),
                                span.since(),
                                span.end().minute()))
                        .toList(),
                coverage(),
                release.view().schedule().incidents(),
                watchesAsOf());
    }

    /**
     * The last release whose delayed events tell if a watch's total lacks a backlog. That is its own, so that its row stays the same. But
     * no later total stands for a day's last one, which therefore waits for the events that come after midnight.
     */
    public int watchesAsOf() {
        int minute = release.minute();
        boolean endsAWatchedDay = minute == Minutes.lastOf(Minutes.day(minute))
                && release.parameters().keys().getLast().rule().publishing() == Publishing.WATCHED;
        return endsAWatchedDay ? Math.max(minute, Period.ofLength(1, release).delaysAsOf()) : minute;
    }

    public List<Span> spans() {
        return period == null ? List.of(new Span(null, release)) : period.spans();
    }

    public @Nullable Coverage coverage() {
        return period == null ? null : period.coverage();
    }

    /** How many published counts go into one key's reading. */
    public int values() {
        return spans().stream().mapToInt(span -> span.minutes().length).sum();
    }
}
