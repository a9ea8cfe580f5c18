package hushcount.server.ledger.legacy.judge;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;

import java.util.Arrays;

/**
 * Cuts a block's events into runs. A run starts at each event whose listener has come before in the block, and by chance at
 * a few others, which changes no verdict.
 */
final class Runs {
    private static final int SEEN_WORDS = 1 << 10;

    /** A bit for each value of a listener hash's low bits. */
    private final long[] seen = new long[SEEN_WORDS];
    /** A bit for each event that starts a run, and for the block's end. */
    private final long[] starts = new long[CAPACITY / Long.SIZE + 1];

    void cut(long[] listenerHashes, int size) {
        Arrays.fill(seen, 0);
        Arrays.fill(starts, 0);
        for (int event = 0; event < size; event++) {
            int bit = (int) listenerHashes[event];
            int word = bit >>> 6 & SEEN_WORDS - 1;
            if ((seen[word] >>> bit & 1) != 0) {
                startAt(event);
            }
            seen[word] |= 1L << bit;
        }
        startAt(size);
    }

    /** Makes an event a run by itself. */
    void isolate(int event) {
        startAt(event);
        startAt(event + 1);
    }

    /** Where the run that starts at an event ends. */
    int endOf(int start) {
        int word = (start + 1) / Long.SIZE;
        long later = starts[word] & -1L << (start + 1);
        while (later == 0) {
            later = starts[++word];
        }
        return word * Long.SIZE + Long.numberOfTrailingZeros(later);
    }

    private void startAt(int event) {
        starts[event / Long.SIZE] |= 1L << event;
    }
}
