package hushcount.server.ledger.protocol;

import hushcount.wire.EventColumns;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers which events of a pass may be resends, so that the filters need not be asked twice about the others. Nothing else is
 * judged between a pass's screening and its verdicts. So an event is surely new if no day's filter had its id at the screening, and
 * no earlier event of the pass has it either. Events are numbered through the pass's batches.
 */
final class Doubts {
    private static final int IN_A_FILTER = 1;
    private static final int IN_THE_PASS = 2;

    /** With four bits set for each id, about one new id in 200 is taken for a repeat. */
    private static final int IDS_A_WORD = 4;

    private static final long SPREAD = 0x9e37_79b9_7f4a_7c15L;

    private final Set<Integer> screenedDays;
    private final byte[] reasons;

    /** A Bloom filter of the pass's own ids, small enough to stay in the processor's cache. */
    private final long[] seen;

    Doubts(int events, Collection<DaySlots> days) {
        screenedDays = days.stream().map(slots -> slots.day).collect(Collectors.toSet());
        reasons = new byte[events];
        seen = new long[events / IDS_A_WORD + 1];
    }

    /** Blocks must come in the order in which they will be judged. */
    void noteIds(EventColumns block, int firstEvent) {
        for (int event = 0; event < block.size(); event++) {
            long product = (block.listenerHashes[event] ^ block.fingerprints[event]) * SPREAD;
            long mixed = product ^ (product >>> Integer.SIZE);
            int word = (int) Math.unsignedMultiplyHigh(mixed, seen.length);
            // A shift uses the low six bits of its distance.
            long bits = 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
            if ((bits & ~seen[word]) == 0) {
                reasons[firstEvent + block.indexes[event]] |= IN_THE_PASS;
            }
            seen[word] |= bits;
        }
    }

    void noteInFilter(int event) {
        reasons[event] |= IN_A_FILTER;
    }

    /** A day can come into view while the pass waits for its look-ups. */
    boolean hasScreened(int day) {
        return screenedDays.contains(day);
    }

    /** On the days that were screened. */
    boolean isSurelyNew(int event) {
        return reasons[event] == 0;
    }

    /** Whether an earlier event of this pass may have the same id. */
    boolean mayBeRepeat(int event) {
        return (reasons[event] & IN_THE_PASS) != 0;
    }
}
