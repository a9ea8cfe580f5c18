package hushcount.server.ledger;

import hushcount.privacy.Parameters;
import hushcount.privacy.Publishing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a listener takes at the end of a day, for planning. It follows the layout of a slot, with factors that were fitted to
 * {@code bench/run judging-once}, and holds for the mean of many listeners. journal/sizing.md compares it with the measurements.
 */
public final class ListenerSize {
    private static final int HEAD_AND_INDEX_BYTES = 56;
    private static final int HEAD_BYTES_PER_ROLLUP = 48;
    /** In a hash table, with its empty cells. */
    private static final double EXACT_PLAY_BYTES = 14;

    private static final double COMPACT_PLAY_BYTES = 1.8;
    /** A daily rollup keeps only a count for each key. */
    private static final double DAILY_PLAY_BYTES = 0.9;
    /** Under large caps, listeners who have not yet got a compact list take about this much. */
    private static final int TABLE_BYTES_UNDER_LARGE_CAPS = 1024;

    private static final double FILTER_BYTES_UNDER_SMALL_CAPS = 2.5;
    private static final double FILTER_BYTES_UNDER_LARGE_CAPS = 1.75;

    // An open slot also holds the plays since its checkpoint, unpacked and once for each rollup.
    private static final double OPEN_UNDER_SMALL_CAPS = 1.2;
    private static final double OPEN_UNDER_LARGE_CAPS = 1.1;
    private static final double OPEN_PER_ROLLUP = 0.11;

    private static final int STORED_ID_BYTES = 10;
    /** Checkpoints and the effects since then, and the older files that the last snapshot still holds. */
    private static final double DISK_PER_MEMORY = 1.6;

    /** A listener seldom changes it within a day. Keys that differ only in such a field share one compact list. */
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
                (packed * (large ? OPEN_UNDER_LARGE_CAPS * (1 + OPEN_PER_ROLLUP * rollups) : OPEN_UNDER_SMALL_CAPS));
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
            if (lists.add(List.of(varying, day.capsOf(key))) || !day.hasLargeCaps(key)) {
                bytes += listBytes(day, key, Math.min(events, day.capsOf(key).points()));
            }
        }
        return bytes;
    }

    private static double listBytes(Parameters day, int keyIndex, int plays) {
        if (!day.hasLargeCaps(keyIndex)) {
            return EXACT_PLAY_BYTES * plays;
        }
        boolean isDaily = day.keys().get(keyIndex).rule().publishing() == Publishing.DAILY;
        return Math.max(
                Math.min(EXACT_PLAY_BYTES * plays, TABLE_BYTES_UNDER_LARGE_CAPS),
                (isDaily ? DAILY_PLAY_BYTES : COMPACT_PLAY_BYTES) * plays);
    }
}
