package hushcount.server.ledger.legacy.table;

import hushcount.privacy.Parameters;
import java.util.stream.IntStream;

/** What a listener's day takes in one copy of the tables, for planning. It reads no table. */
public final class ListenerBytes {
    private static final int IN_INDEX = 10;
    /** A record, and half a chunk that is still empty. */
    private static final int PER_LIST = Head.RECORD_BYTES + 96;

    private static final double PER_LISTED_EVENT = 17.5;
    /** An id or a key, in a table at its usual load. */
    private static final double PER_ENTRY = 15;

    private static final double PER_FILTERED_PLAY = 2.6;
    /** Its bits in the archive's filter, and a share of the entries that wait for the next archive. */
    private static final double PER_ARCHIVED_ID =
            IdArchive.FILTER_BITS_PER_ID / 8.0 + PER_ENTRY * Slot.ARCHIVE_GROWTH / 2;

    private ListenerBytes() {}

    /**
     * For a listener whose counted events all have keys of their own, which takes the most. With large caps it holds for
     * the mean of many listeners.
     */
    public static long atMost(Parameters day, int countedEvents) {
        return (long) IntStream.range(0, day.keys().size())
                .mapToDouble(key -> IN_INDEX + inTable(Layout.of(day, key), countedEvents))
                .sum();
    }

    /** What its ids take on disk beside that memory. */
    public static long archived(Parameters day, int countedEvents) {
        boolean archives = day.hasLargeCaps(0) && countedEvents >= EventLists.MOST_EVENTS;
        return archives ? (long) IdFile.RECORD_BYTES * countedEvents : 0;
    }

    private static double inTable(Layout layout, int events) {
        if (!layout.hasLists()) {
            return Head.BARE_RECORD_BYTES + PER_ENTRY * events;
        }
        double listed = PER_LIST + PER_LISTED_EVENT * Math.min(events, EventLists.MOST_EVENTS);
        if (events < EventLists.MOST_EVENTS) {
            return listed;
        }
        double perEvent = layout.bounded() ? PER_FILTERED_PLAY + (layout.ids() ? PER_ARCHIVED_ID : 0) : 2 * PER_ENTRY;
        // Every listener passes through a full list.
        return Math.max(listed, Head.RECORD_BYTES + perEvent * events);
    }
}
