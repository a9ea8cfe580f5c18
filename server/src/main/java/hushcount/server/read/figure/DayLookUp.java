package hushcount.server.read.figure;

import hushcount.privacy.estimate.Waypoints;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Span;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Named keys at some minutes of one day, to be read once the look-up has finished. Keys are given by their positions. */
public final class DayLookUp {
    private final DayFigures figures;
    private final Fetch counts;
    private final ChanceListings chanceListings;
    private final int keys;
    private final int[] minutes;

    public DayLookUp(SteadyLookUp lookUp, Release release, List<byte[]> keys, int[] minutes) {
        this.keys = keys.size();
        this.minutes = minutes;
        chanceListings = new ChanceListings(lookUp, release, keys);
        figures = new DayFigures(lookUp, release, keys, minutes);
        counts = lookUp.ask(
                release,
                keys,
                Arrays.stream(minutes)
                        .flatMap(minute -> IntStream.concat(figures.waypointMinutes(minute), IntStream.of(minute))));
    }

    /** Once the look-up has been awaited. It may ask and wait for more, but only for keys that are listed. */
    public void findChanceListings(SteadyLookUp lookUp) {
        for (int key = 0; key < keys && chanceListings.arePossible(); key++) {
            for (int minute : minutes) {
                Long count = counts.count(key, minute);
                if (count != null && listed(key, minute)) {
                    chanceListings.offer(
                            key, minute, count, waypoints(key, minute).latest());
                }
            }
        }
        chanceListings.resolve(lookUp);
    }

    boolean isUnconfirmed(int key, int minute) {
        return chanceListings.isUnconfirmed(key, minute, shownCount(key, minute));
    }

    boolean listed(int key, int minute) {
        return counts.listed(key, minute);
    }

    @Nullable
    Figure total(int key, int minute) {
        Long count = counts.count(key, minute);
        return count == null ? null : figures.total(key, minute, waypoints(key, minute), count);
    }

    private Waypoints waypoints(int key, int minute) {
        return figures.waypoints(minute, at -> counts.count(key, at));
    }

    /** A key stays listed for the rest of its day, so the span's end tells. */
    boolean isShown(int key, Span span) {
        return counts.count(key, span.end().minute()) != null;
    }

    /** As {@link Reading#rise}. */
    long rise(int key, Span span) {
        Integer since = span.since();
        return shownCount(key, span.end().minute()) - (since == null ? 0 : shownCount(key, since));
    }

    private long shownCount(int key, int minute) {
        return Objects.requireNonNullElse(counts.count(key, minute), 0L);
    }

    @Nullable
    Figure change(int key, Span span) {
        int minute = span.end().minute();
        Integer since = span.since();
        if (since == null) {
            return total(key, minute);
        }
        Long before = counts.count(key, since);
        Long count = counts.count(key, minute);
        return before == null || count == null
                ? null
                : figures.change(key, since, minute, before, waypoints(key, minute), count);
    }
}
