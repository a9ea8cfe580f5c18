package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;
import static hushcount.server.ledger.legacy.table.EventLists.UNCOUNTED;

/** Collects events of different listeners, and then adds them to one table together. */
final class Additions {
    private final Slots table;
    private final ListShape shape;
    private final int keyIndex;
    private final Found found;
    private final Prefetcher prefetcher = new Prefetcher();

    private final int[] collected = new int[CAPACITY];
    private int size;
    /** By event. */
    private final int[] minutes = new int[CAPACITY];

    // The collected events again, by what their listeners need.
    private final int[] newcomers = new int[CAPACITY];
    private final int[] growing = new int[CAPACITY];
    private final int[] listing = new int[CAPACITY];
    private final int[] unpacked = new int[CAPACITY];
    private final int[] filled = new int[CAPACITY];
    private int newcomerCount;
    private int growingCount;
    private int listingCount;

    private final long[] rests = new long[CAPACITY];

    Additions(Slots table, int keyIndex, Found found) {
        this.table = table;
        this.shape = table.layout.shape();
        this.keyIndex = keyIndex;
        this.found = found;
    }

    /** With {@link EventLists#UNCOUNTED} in its minute, only the complement of the event's id is added. */
    void collect(int event, long capState, int minute) {
        found.capStates[event] = capState;
        minutes[event] = minute;
        collected[size++] = event;
    }

    /** Stores a cap state at once, without an event. */
    void setCapState(EventBlock block, int event, long capState) {
        if (capState != found.capStates[event]) {
            enter(block, event);
            slot(event).beforeWrite(found.heads[event]);
            Head.setCapState(found.heads[event], capState);
        }
    }

    void store(EventBlock block) {
        sort();
        enterNewcomers(block);
        tellDumps(table.isBeingDumped() ? size : 0);
        growLists();
        locateRests();
        // A store that misses the cache would hold up the stores after it.
        prefetcher.fetch(rests, 0, listingCount);
        unpack(appendToLists(block));
        addUnpacked(block, size - listingCount);
        size = 0;
    }

    private void sort() {
        int newcomer = 0;
        int grows = 0;
        int lists = 0;
        for (int at = 0, count = size; at < count; at++) {
            int event = collected[at];
            int listed = found.listed[event];
            newcomers[newcomer] = event;
            newcomer += Bits.ifZero(found.numbers[event]);
            growing[grows] = event;
            grows += shape.chunksNeeded(listed);
            listing[lists] = event;
            unpacked[at - lists] = event;
            lists += Bits.ifNegative(~listed);
        }
        newcomerCount = newcomer;
        growingCount = grows;
        listingCount = lists;
    }

    private void enterNewcomers(EventBlock block) {
        for (int at = 0; at < newcomerCount; at++) {
            enter(block, newcomers[at]);
        }
    }

    private void enter(EventBlock block, int event) {
        Slot slot = slot(event);
        found.numbers[event] = slot.enter(block.hashes[event], block.tags[event]);
        found.heads[event] = slot.listeners.head(found.numbers[event]);
        found.pieces[event] = EventLists.firstPiece(found.heads[event]);
    }

    private void tellDumps(int count) {
        for (int at = 0; at < count; at++) {
            slot(collected[at]).beforeWrite(found.heads[collected[at]]);
        }
    }

    private void growLists() {
        for (int at = 0; at < growingCount; at++) {
            int event = growing[at];
            found.pieces[event] = slot(event).lists.grow(found.heads[event]);
        }
    }

    private void locateRests() {
        for (int at = 0, count = listingCount; at < count; at++) {
            rests[at] = shape.endOfRest(found.pieces[listing[at]], found.listed[listing[at]]);
        }
    }

    /** Returns how many lists are now full. */
    private int appendToLists(EventBlock block) {
        long[] keys = block.keys[keyIndex];
        int full = 0;
        for (int at = 0, count = listingCount; at < count; at++) {
            int event = listing[at];
            int listed = found.listed[event];
            int minute = minutes[event];
            Head.setCapState(found.heads[event], found.capStates[event]);
            Head.setListed(found.heads[event], listed + 1);
            int uncounted = ifUncounted(minute);
            EventLists.put(
                    shape, found.pieces[event], listed, block.ids[event] ^ uncounted, keys[event] & ~uncounted, minute);
            filled[full] = event;
            full += Bits.ifZero(EventLists.MOST_EVENTS - 1 - listed);
        }
        return full;
    }

    private void unpack(int count) {
        for (int at = 0; at < count; at++) {
            int event = filled[at];
            slot(event).unpack(found.numbers[event], found.heads[event], minutes[event] & ~UNCOUNTED);
        }
    }

    private void addUnpacked(EventBlock block, int count) {
        for (int at = 0; at < count; at++) {
            int event = unpacked[at];
            Head.setCapState(found.heads[event], found.capStates[event]);
            slot(event)
                    .addUnpacked(
                            found.numbers[event],
                            found.heads[event],
                            block.ids[event] ^ ifUncounted(minutes[event]),
                            block.keys[keyIndex][event],
                            found.answers[event],
                            minutes[event]);
        }
    }

    /** All ones or 0. */
    private static int ifUncounted(int minute) {
        return (short) minute >> (Short.SIZE - 1);
    }

    private Slot slot(int event) {
        return table.at(found.places[event]);
    }
}
