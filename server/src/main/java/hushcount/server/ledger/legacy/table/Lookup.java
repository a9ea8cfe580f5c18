package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;

/**
 * Takes a block's events through one table, for one of their keys. An event needs a chain of loads that each miss the
 * cache. So every step is a short loop over all the events, and the processor waits for their misses together. What only
 * some events need has a list and a loop of its own, which spares the others a branch.
 */
final class Lookup {
    final Found found = new Found();
    final Additions additions;

    private final Slots table;
    private final int keyIndex;
    private final ListenerSearch listeners;
    private final ListSearch lists;
    private final UnpackedSearch entries;

    /** The events whose listeners are unpacked. */
    private final int[] unpacked = new int[CAPACITY];

    Lookup(Slots table, int keyIndex) {
        this.table = table;
        this.keyIndex = keyIndex;
        this.listeners = new ListenerSearch(table, found);
        this.lists = new ListSearch(table, found);
        this.entries = new UnpackedSearch(table, found);
        this.additions = new Additions(table, keyIndex, found);
    }

    /** Fills in {@link #found}. */
    void find(EventBlock block, int from, int to) {
        long[] keys = block.keys[keyIndex];
        listeners.find(block, from, to);
        int count = readHeads(from, to);
        if (count < to - from) {
            lists.search(block.ids, keys, from, to);
        }
        if (count > 0) {
            entries.search(block.ids, keys, unpacked, count);
        }
    }

    /** Returns how many listeners are unpacked. */
    private int readHeads(int from, int to) {
        int count = 0;
        for (int event = from; event < to; event++) {
            int listed = Head.listed(found.heads[event]);
            found.capStates[event] = Head.capState(found.heads[event]);
            found.listed[event] = listed;
            found.answers[event] = 0;
            unpacked[count] = event;
            count += Bits.ifNegative(listed);
        }
        return count;
    }

    /** Whether an event's listener has this other id. */
    boolean hasId(int event, long id) {
        return table.at(found.places[event]).hasId(found.numbers[event], found.heads[event], id);
    }
}
