package hushcount.server.read.release;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A release at which keys are read.
 *
 * @param period the time up to it, if their change is wanted too
 */
public record Stop(Release release, @Nullable Period period) {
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
