package hushcount.server.ledger.table;

import static hushcount.server.ledger.table.EventBlock.CAPACITY;
import static hushcount.server.ledger.table.Listeners.NONE;
import static hushcount.server.ledger.table.Memory.LINE_BYTES;

/**
 * Takes a block's events through one table, for one of their keys. An event needs a chain of loads that each miss the
 * cache. {@link #fetch} takes one link of all the chains at a time, in short loops, so that the processor waits for them
 * together. Then {@link #turnTo} names the event that the calls after it are about.
 */
final class Lookup {
    private static final int MUST_SEARCH = -2;
    /** Further lines are fetched when they are needed. */
    private static final int MOST_WANTED = 8 * CAPACITY;

    private final Slots table;
    private final int keyIndex;
    private EventBlock block = new EventBlock(0);

    // By event.
    private final Slot[] slots = new Slot[CAPACITY];
    private final long[] codes = new long[CAPACITY];
    private final long[] buckets = new long[CAPACITY];
    private final int[] numbers = new int[CAPACITY];
    private final long[] heads = new long[CAPACITY];
    private final long[] patterns = new long[CAPACITY];
    /** How many events the listener had listed when none had this one's marks. */
    private final int[] clearAt = new int[CAPACITY];

    // The events whose lists go on, and their next pieces.
    private final int[] walkers = new int[CAPACITY];
    private final long[] pieces = new long[CAPACITY];
    private final long[] wanted = new long[MOST_WANTED + 1];
    private int wantedCount;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int touched;

    private int event;
    private int found;

    Lookup(Slots table, int keyIndex) {
        this.table = table;
        this.keyIndex = keyIndex;
    }

    /** Must come before the block's first {@link #turnTo}, with no tidying in between. */
    void fetch(EventBlock events) {
        block = events;
        int count = block.size();
        findBuckets(count);
        touch(buckets, count, 0);
        guessHeads(count);
        touch(heads, count, table.layout.hasLists() ? LINE_BYTES : 0);
        wantedCount = 0;
        int walking = checkHeads(count);
        while ((walking = scanPieces(walking)) > 0) {
            touch(pieces, walking, 0);
        }
        touch(wanted, wantedCount, 0);
    }

    private void findBuckets(int count) {
        for (int at = 0; at < count; at++) {
            Slot slot = table.of(block.hashes[at]);
            slots[at] = slot;
            codes[at] = slot.listeners.code(block.hashes[at], block.tags[at]);
            buckets[at] = slot.listeners.home(codes[at]);
        }
    }

    private void guessHeads(int count) {
        for (int at = 0; at < count; at++) {
            numbers[at] = Listeners.guess(buckets[at], codes[at]);
            heads[at] = slots[at].listeners.head(numbers[at]);
        }
    }

    /** Returns how many events have a list to search. */
    private int checkHeads(int count) {
        int walking = 0;
        for (int at = 0; at < count; at++) {
            Slot slot = slots[at];
            if ((Head.difference(heads[at], block.hashes[at], block.tags[at]) & -numbers[at] >> (Integer.SIZE - 1))
                    != 0) {
                numbers[at] = slot.listeners.find(block.hashes[at], block.tags[at]);
                heads[at] = slot.listeners.head(numbers[at]);
            }
            clearAt[at] = Head.listed(heads[at]);
            if (clearAt[at] == Head.UNPACKED) {
                clearAt[at] = MUST_SEARCH;
                wantUnpacked(slot, at);
            } else {
                patterns[at] = EventLists.pattern(block.ids[at], block.key(at, keyIndex));
                want(slot.lists.nextRest(heads[at]));
                pieces[walking] = EventLists.firstPiece(heads[at]);
                walkers[walking++] = at;
            }
        }
        return walking;
    }

    private void wantUnpacked(Slot slot, int at) {
        int key = block.key(at, keyIndex);
        wantEntry(slot.ids, numbers[at], block.ids[at]);
        wantEntry(slot.keys, numbers[at], Slot.keyWord(key, 0));
        if (slot.filter.lines.size() > 0) {
            for (int filter = PlayFilter.filters(heads[at]) - 1; filter >= 0; filter--) {
                want(slot.filter.line(heads[at], filter, key));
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

    /** Compares one piece of each list, and returns how many lists go on. */
    private int scanPieces(int walking) {
        int goingOn = 0;
        for (int walker = 0; walker < walking; walker++) {
            int at = walkers[walker];
            long piece = pieces[walker];
            long matches = EventLists.compare(piece, patterns[at]);
            if (matches != 0) {
                clearAt[at] = MUST_SEARCH;
                want(EventLists.restOfMatch(piece, matches));
            }
            int link = EventLists.link(piece);
            walkers[goingOn] = at;
            pieces[goingOn] = link;
            goingOn += -link >>> (Integer.SIZE - 1);
        }
        for (int walker = 0; walker < goingOn; walker++) {
            pieces[walker] = slots[walkers[walker]].lists.piece((int) pieces[walker]);
        }
        return goingOn;
    }

    private void want(long address) {
        wanted[wantedCount] = address;
        wantedCount = Math.min(wantedCount + 1, MOST_WANTED);
    }

    /** A neighbouring line costs half as much if it is asked for at the same time. */
    private void touch(long[] addresses, int count, int neighbour) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Memory.getByte(addresses[at], 0) + Memory.getByte(addresses[at], neighbour);
        }
        touched += sum;
    }

    /** Returns the minute of the day in which the event's id was counted, or a negative number. */
    int turnTo(int at) {
        event = at;
        if (numbers[at] == NONE) {
            // The guess may have missed the listener, or an earlier event of the block may have entered it.
            setListener(slots[at].listeners.find(block.hashes[at], block.tags[at]));
        }
        found = Head.listed(heads[at]) == clearAt[at] ? 0 : search(block.ids[at]);
        return ~found;
    }

    long capState() {
        return Head.capState(heads[event]);
    }

    /** The key's {@link Plays}, if the event is no duplicate. */
    int plays() {
        return found;
    }

    /** Enters the listener if need be. */
    void setCapState(long state) {
        if (numbers[event] == NONE) {
            setListener(slots[event].enter(block.hashes[event], block.tags[event]));
        }
        slots[event].setCapState(heads[event], state);
    }

    void count(long capState, int minute) {
        setCapState(capState);
        slots[event].add(numbers[event], heads[event], block.ids[event], block.key(event, keyIndex), found, minute);
    }

    boolean wasTallied() {
        return search(~block.ids[event]) < 0;
    }

    /** Records a capped event under the complement of its id, so that it is no duplicate if it comes again. */
    void noteTallied(int minute) {
        setCapState(capState());
        int kept = EventLists.UNCOUNTED | (table.layout.bounded() ? minute : 0);
        slots[event].add(numbers[event], heads[event], ~block.ids[event], 0, 0, kept);
    }

    private int search(long id) {
        return slots[event].search(numbers[event], heads[event], id, block.key(event, keyIndex));
    }

    private void setListener(int number) {
        numbers[event] = number;
        heads[event] = slots[event].listeners.head(number);
    }
}
