package hushcount.server.ledger;

import hushcount.privacy.Parameters;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a listener takes at the end of a day, for planning. It follows the layout of a slot, with factors that were fitted to
 * {@code bench/run judging-once}, and holds for the mean of many listeners. journal/sizing.md compares it with the measurements.
 */
public final class ListenerSize {
    private static final int HEAD_AND_INDEX_BYTES = 42;
    private static final int HEAD_BYTES_PER_ROLLUP = 31;
    private static final double EXACT_PLAY_BYTES = 8;
    private static final double COMPACT_PLAY_BYTES = 1.8;
    /** Under large caps a list becomes compact at about this length. */
    private static final int MOST_EXACT_PLAYS = 128;

    private static final double FILTER_BYTES_UNDER_SMALL_CAPS = 2.5;
    private static final double FILTER_BYTES_UNDER_LARGE_CAPS = 1.75;

    // An open slot also holds the plays since its checkpoint, unpacked and once for each rollup.
    private static final double OPEN_UNDER_SMALL_CAPS = 1.65;
    private static final double OPEN_UNDER_LARGE_CAPS = 1.2;
    private static final double OPEN_PER_ROLLUP = 0.085;

    private static final int STORED_ID_BYTES = 10;
    /** Checkpoints and the effects since then, and the older files that the last snapshot still holds. */
    private static final double DISK_PER_MEMORY = 1.5;

    /** A listener seldom changes it within a day. Keys that differ only in such a field share one list. */
    private static final String STEADY_FIELD = "region";

    private ListenerSize() {}

    /** On the shard's leader. */
    public static long inMemory(Parameters day, int countedEvents) {
        boolean large = day.hasLargeCaps(0);
        int rollups = day.keys().size() - 1;
        double packed = HEAD_AND_INDEX_BYTES
                + HEAD_BYTES_PER_ROLLUP * rollups
                + (large ? FILTER_BYTES_UNDER_LARGE_CAPS : FILTER_BYTES_UNDER_SMALL_CAPS) * countedEvents
                + listBytes(day, countedEvents);
        return (long)
                (packed * (large ? OPEN_UNDER_LARGE_CAPS : OPEN_UNDER_SMALL_CAPS) * (1 + OPEN_PER_ROLLUP * rollups));
    }

    /** In each copy. */
    public static long onDisk(Parameters day, int countedEvents) {
        return (long) STORED_ID_BYTES * countedEvents + (long) (DISK_PER_MEMORY * inMemory(day, countedEvents));
    }

    private static double listBytes(Parameters day, int events) {
        Set<List<Object>> lists = new HashSet<>();
        double bytes = 0;
        for (int key = 0; key < day.keys().size(); key++) {
            Set<String> varying = new HashSet<>(day.keys().get(key).fields());
            varying.remove(STEADY_FIELD);
            if (lists.add(List.of(varying, day.capsOf(key)))) {
                bytes += day.hasLargeCaps(key)
                        ? Math.max(EXACT_PLAY_BYTES * Math.min(events, MOST_EXACT_PLAYS), COMPACT_PLAY_BYTES * events)
                        : EXACT_PLAY_BYTES * events;
            }
        }
        return bytes;
    }
}
