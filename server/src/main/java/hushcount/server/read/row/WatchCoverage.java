package hushcount.server.read.row;

import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Publishing;
import hushcount.privacy.WatchList;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much of a row's time the watch list counted. A watched key's count stands still once its watch is over, so without these
 * columns it would pass for the figure of a later release, and a later period for one in which nobody listened.
 *
 * @param countedUntil the last minute whose events are in the row; null if no watch has begun
 * @param minutes those of the row's period, or of its day so far, that lie in the watch, on the days whose catalogue had it;
 *     null for a key of another rollup
 * @param mayCountTwice whether the row adds up both sides of a midnight within one watch, and its interval is to allow for that.
 *     No day may know who played on the day before.
 */
public record WatchCoverage(
        @Nullable Integer countedUntil, @Nullable Long minutes, boolean mayCountTwice) {
    public static final List<Column> COLUMNS = List.of(
            new Column("counted_until", Column.Type.MINUTE), new Column("watched_minutes", Column.Type.INTEGER));

    /** Movers have it too, for the period that they compare with. */
    public static final Column EARLIER_MINUTES = new Column("earlier_watched_minutes", Column.Type.INTEGER);

    public static final WatchCoverage NONE = new WatchCoverage(null, null, false);

    public static boolean isWatchList(Release day, int keyIndex) {
        return day.keys().specs().get(keyIndex).rule().publishing() == Publishing.WATCHED;
    }

    /** The key is in the encoding of the day of {@code shown}. */
    public static WatchCoverage of(byte[] key, Release shown, Stop stop, Editions editions) {
        if (!isWatchList(shown, KeyCodec.keyIndex(key, 0))) {
            return NONE;
        }
        List<String> values = KeyCodec.decode(key);
        // Once a day's catalogue is gone, a look-up may name any time at all.
        long released = WatchList.minuteOf(values.getLast()).orElse(Long.MAX_VALUE);
        int first = Math.clamp(released, 0, stop.release().minute() + 1);
        int last = Math.min(first + WatchList.MINUTES - 1, stop.release().minute());
        long minutes = 0;
        for (Span span : stop.spans().reversed()) {
            int within = span.minutesWithin(first, last);
            if (within == 0 || editions.watchesOn(span.end()).include(values.getFirst(), values.getLast())) {
                minutes += within;
            } else if (minutes == 0) {
                last = Minutes.firstOf(Minutes.day(span.end().minute())) - 1;
            }
        }
        boolean crossesMidnight = last >= first && minutes > Minutes.ofDay(last) + 1;
        return new WatchCoverage(
                last < first ? null : last,
                minutes,
                crossesMidnight && stop.release().parameters().versions().allowsForWatchesAcrossMidnight());
    }

    /** That of a sum: the latest end and the longest time among its keys. */
    public WatchCoverage with(WatchCoverage other) {
        boolean endsLater = other.countedUntil == null || (countedUntil != null && countedUntil > other.countedUntil);
        return new WatchCoverage(
                endsLater ? countedUntil : other.countedUntil,
                minutes == null || other.minutes == null ? null : Math.max(minutes, other.minutes),
                mayCountTwice || other.mayCountTwice);
    }

    public void put(@Nullable Object[] cells, int first) {
        cells[first] = countedUntil;
        cells[first + 1] = minutes;
    }
}
