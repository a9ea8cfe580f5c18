package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.EventBlock.CAPACITY;

/**
 * Takes a block's events through one table, for one of their keys. An event needs a chain of loads that each miss the
 * cache. So every step is a short loop over all the events, and the processor waits for their misses together. What only
 * some events need has a list and a loop of its own, which spares the others a branch.
 */
final class Lookup {
    /** Further lines are fetched when they are needed. */
    private static final int MOST_WANTED = 8 * CAPACITY;

    final Found found = new Found();
    final Additions additions;

    private final Slots table;
    private final int keyIndex;
    private final ListenerSearch listeners;
    private final ListSearch lists;
    private final Prefetcher prefetcher = new Prefetcher();

    /** The events whose listeners are unpacked. */
    private final int[] unpacked = new int[CAPACITY];

    private final long[] wanted = new long[MOST_WANTED + 1];
    private int wantedCount;

    Lookup(Slots table, int keyIndex) {
        this.table = table;
        this.keyIndex = keyIndex;
        this.listeners = new ListenerSearch(table, found);
        this.lists = new ListSearch(table, found);
        this.additions = new Additions(table, keyIndex, found);
    }

    /** Fills in {@link #found}. */
    void find(EventBlock block, int from, int to) {
        int[] keys = block.keys[keyIndex];
        listeners.find(block, from, to);
        int count = readHeads(from, to);
        if (count < to - from) {
            lists.search(block.ids, keys, from, to);
        }
        wantedCount = 0;
        for (int at = 0; at < count; at++) {
            wantUnpacked(unpacked[at], block.ids[unpacked[at]], keys[unpacked[at]]);
        }
        prefetcher.fetch(wanted, 0, wantedCount);
        for (int at = 0; at < count; at++) {
            found.answers[unpacked[at]] = search(unpacked[at], block.ids[unpacked[at]], keys[unpacked[at]]);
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

    private void wantUnpacked(int event, long id, int key) {
        Slot slot = table.at(found.places[event]);
        wantEntry(slot.ids, found.numbers[event], id);
        wantEntry(slot.keys, found.numbers[event], Slot.keyWord(key, 0));
        if (slot.filter.lines.size() > 0) {
            for (int filter = PlayFilter.filters(found.heads[event]) - 1; filter >= 0; filter--) {
                want(slot.filter.line(found.heads[event], filter, key));
            }
        }
    }

    private void wantEntry(FingerprintTable entries, int owner, long word) {
        if (entries.size() > 0) {
            long code = entries.code(owner, word);
            want(entries.line(code, 0));
            want(entries.line(code, 1));
        }
    }

    private void want(long address) {
        wanted[wantedCount] = address;
        wantedCount = Math.min(wantedCount + 1, MOST_WANTED);
    }

    /** Seeks an id and a key among those of an event's listener, and answers as {@link Found#answers} does. */
    int search(int event, long id, int key) {
        return table.at(found.places[event]).search(found.numbers[event], found.heads[event], id, key);
    }
}
