package hushcount.server.ledger.table;

import hushcount.privacy.Parameters;
import java.time.Duration;
import java.util.stream.IntStream;

/** What a listener's day takes in one copy of the tables, for planning. It reads no table. */
public final class ListenerBytes {
    private static final int IN_INDEX = 10;
    /** A record, and half a chunk that is still empty. */
    private static final int PER_LIST = Head.RECORD_BYTES + 96;

    private static final double PER_LISTED_EVENT = 15;
    /** An id or a key, in a table at its usual load. */
    private static final double PER_ENTRY = 15;

    private static final double PER_FILTERED_PLAY = 1.6;
    /** The share of a day's events that falls within an hour's lateness, at the peak of a daily rhythm. */
    private static final double LIVE_SHARE = 0.07;

    private ListenerBytes() {}

    /**
     * For a listener whose counted events all have keys of their own, which takes the most. With large caps it holds for
     * the mean of many listeners at the day's peak.
     */
    public static long atMost(Parameters day, Duration lateness, int countedEvents) {
        double liveShare = Math.clamp(LIVE_SHARE * lateness.toMinutes() / 60, LIVE_SHARE, 1);
        return (long) IntStream.range(0, day.keys().size())
                .mapToDouble(key -> IN_INDEX + inTable(Layout.of(day, key), liveShare, countedEvents))
                .sum();
    }

    private static double inTable(Layout layout, double liveShare, int events) {
        if (!layout.hasLists()) {
            return Head.BARE_RECORD_BYTES + PER_ENTRY * events;
        }
        double listed = PER_LIST + PER_LISTED_EVENT * Math.min(events, EventLists.MOST_EVENTS);
        if (events < EventLists.MOST_EVENTS) {
            return listed;
        }
        double perEvent =
                layout.bounded() ? PER_FILTERED_PLAY + (layout.ids() ? liveShare * PER_ENTRY : 0) : 2 * PER_ENTRY;
        // Every listener passes through a full list.
        return Math.max(listed, Head.RECORD_BYTES + perEvent * events);
    }
}
