package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.Sheet.EVENTS;
import static hushcount.server.ledger.table.Sheet.IDS;
import static hushcount.server.ledger.table.SheetIndex.ABSENT;

import java.util.function.IntBinaryOperator;

/**
 * Reads and changes the listener that it was last turned to. A listener's first sheet lists its events, each with its id,
 * minute and main key, so one search finds both a duplicate and the minutes that the key's state follows from. Once that
 * list is full, it is unpacked for good into {@link Parts}, where the states of rollups' keys always are.
 */
final class Listener {
    /** In place of a minute: the id of an event that was not counted, which has no key. */
    static final int UNCOUNTED = 0xfffe;

    final Parts ids;
    final Parts keys;
    final Parts rollups;
    private final SheetIndex index;
    private final SheetPools pools;
    private final int[] keyMinutes = new int[Sheet.MOST_EVENTS];
    private int plays;
    private long hash;
    private int tag;
    private long slot;
    private long first;

    Listener(SheetIndex index, SheetPools pools, long salt) {
        this.index = index;
        this.pools = pools;
        this.ids = new Parts(index, pools, IDS, salt);
        this.keys = new Parts(index, pools, Sheet.KEYS, salt);
        this.rollups = new Parts(index, pools, Sheet.ROLLUPS, salt);
    }

    /**
     * One that is not in the table reads as having no events.
     *
     * @param likelySlot any slot in use, or {@code ABSENT}
     */
    void turnTo(long listenerHash, int listenerTag, long likelySlot) {
        hash = listenerHash;
        tag = listenerTag;
        slot = likelySlot;
        first = index.sheetAt(slot);
        if (slot == ABSENT || !Sheet.is(first, hash, tag, 0)) {
            findAgain();
        }
    }

    private void findAgain() {
        slot = index.find(hash, tag, 0);
        first = index.sheetAt(slot);
    }

    long capState() {
        return Sheet.capState(first);
    }

    /** Enters the listener if need be, so it comes before any other change. */
    void setCapState(long state) {
        if (slot == ABSENT) {
            first = pools.take(Sheet.bytesFor(EVENTS, 1));
            Sheet.begin(first, hash, tag, 0);
            slot = index.add(first);
        }
        Sheet.setCapState(first, state);
    }

    private boolean isUnpacked() {
        return Sheet.parts(first, IDS) > 0;
    }

    /** Returns the minute of an id, or -1, and finds what {@link #mainState} needs. */
    int search(long id, int mainKey) {
        if (isUnpacked()) {
            return ids.get(first, id) - 1;
        }
        long sheet = first;
        long pattern = Integer.toUnsignedLong(mainKey << Character.SIZE | ((int) id & Sheet.MARK_MASK));
        pattern |= pattern << Integer.SIZE;
        int entries = Sheet.entries(sheet);
        int group = 0;
        plays = 0;
        do {
            long matches = Sheet.compare(Sheet.markAt(sheet, EVENTS, group), pattern);
            int minute = matches == 0 ? -1 : inspect(group, matches, id, mainKey);
            if (minute >= 0) {
                return minute;
            }
            group += Sheet.GROUP_BYTES / Integer.BYTES;
        } while (group < entries);
        return -1;
    }

    private int inspect(int group, long matches, long id, int mainKey) {
        for (long left = matches; left != 0; left &= left - 1) {
            int mark = Sheet.markOf(left);
            int entry = group + mark / 2;
            if (entry < Sheet.entries(first)) {
                int minute = Sheet.value(first, EVENTS, entry) - 1;
                if (mark % 2 == 0 && Sheet.fingerprint(first, EVENTS, entry) == id) {
                    return minute;
                }
                if (mark % 2 == 1 && Sheet.key(first, entry) == mainKey && minute != UNCOUNTED) {
                    keyMinutes[plays++] = minute;
                }
            }
        }
        return -1;
    }

    /** The state of the key that was last searched for, with an id that was not found. */
    int mainState(int mainKey, IntBinaryOperator nextState) {
        if (isUnpacked()) {
            return keys.get(first, mainKey);
        }
        int state = 0;
        for (int play = 0; play < plays; play++) {
            state = nextState.applyAsInt(state, keyMinutes[play]);
        }
        return state;
    }

    int rollupState(int key) {
        return rollups.get(first, key);
    }

    void setRollupState(int key, int state) {
        put(rollups, key, state);
    }

    /** Adds an absent id, and an event on the main key unless the minute is {@link #UNCOUNTED}. */
    void add(long id, int minute, int mainKey, IntBinaryOperator nextState) {
        if (Sheet.entries(first) == Sheet.MOST_EVENTS) {
            unpack(nextState);
        }
        if (isUnpacked()) {
            addToParts(id, minute, mainKey, nextState);
        } else {
            first = Sheet.isFull(first, EVENTS) ? pools.withRoom(slot, EVENTS) : first;
            Sheet.appendEvent(first, id, minute + 1, mainKey);
        }
    }

    private void addToParts(long id, int minute, int mainKey, IntBinaryOperator nextState) {
        put(ids, id, minute + 1);
        if (minute != UNCOUNTED) {
            put(keys, mainKey, nextState.applyAsInt(keys.get(first, mainKey), minute));
        }
    }

    private void put(Parts parts, long fingerprint, int value) {
        int splits = index.splits();
        parts.put(first, fingerprint, value);
        if (index.splits() == splits) {
            first = index.sheetAt(slot);
        } else {
            findAgain();
        }
    }

    /** Undoes the latest {@link #add}. */
    void remove(long id, int mainKey, int stateBefore) {
        if (isUnpacked()) {
            put(ids, id, 0);
            put(keys, mainKey, stateBefore);
        } else {
            Sheet.addEntries(first, -1);
        }
    }

    private void unpack(IntBinaryOperator nextState) {
        long[] eventIds = new long[Sheet.MOST_EVENTS];
        int[] minutes = new int[Sheet.MOST_EVENTS];
        int[] mainKeys = new int[Sheet.MOST_EVENTS];
        for (int entry = 0; entry < Sheet.MOST_EVENTS; entry++) {
            eventIds[entry] = Sheet.fingerprint(first, EVENTS, entry);
            minutes[entry] = Sheet.value(first, EVENTS, entry) - 1;
            mainKeys[entry] = Sheet.key(first, entry);
        }
        Sheet.addEntries(first, -Sheet.MOST_EVENTS);
        first = pools.move(slot, Sheet.HEAD_BYTES);
        for (int entry = 0; entry < Sheet.MOST_EVENTS; entry++) {
            addToParts(eventIds[entry], minutes[entry], mainKeys[entry], nextState);
        }
    }
}
