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
    private final int[] places = new int[CAPACITY];
    private final long[] codes = new long[CAPACITY];
    private final long[] buckets = new long[CAPACITY];
    private final int[] numbers = new int[CAPACITY];
    private final long[] heads = new long[CAPACITY];
    private final long[] patterns = new long[CAPACITY];
    /** How many events the listener had listed when none had this one's marks. */
    private final int[] clearAt = new int[CAPACITY];

    // The events whose lists go on, and their next pieces.
    private final int[] walkers = new int[CAPACITY];
    private final int[] links = new int[CAPACITY];
    private final long[] pieces = new long[CAPACITY];
    private final long[] wanted = new long[MOST_WANTED + 1];
    private int wantedCount;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int touched;

    /** Called through an interface, each is compiled alone. As one method they pass the JIT's limits for inlining. */
    private final Runnable[] steps = {
        this::makeCodes, this::findBuckets, this::guessHeads, this::scanRecords, this::scanChunks, this::touchWanted
    };

    private int walking;

    private int event;
    private int found;

    Lookup(Slots table, int keyIndex) {
        this.table = table;
        this.keyIndex = keyIndex;
    }

    /** Must come before the block's first {@link #turnTo}, with no tidying in between. */
    void fetch(EventBlock events) {
        block = events;
        wantedCount = 0;
        walking = 0;
        for (Runnable step : steps) {
            step.run();
        }
    }

    private void makeCodes() {
        for (int at = 0, count = block.size(); at < count; at++) {
            codes[at] = Listeners.code(block.hashes[at], block.tags[at], table.salt);
        }
    }

    private void findBuckets() {
        int count = block.size();
        for (int at = 0; at < count; at++) {
            places[at] = table.placeOf(block.hashes[at]);
            buckets[at] = slot(at).listeners.home(codes[at]);
        }
        touch(buckets, count);
    }

    private void guessHeads() {
        int count = block.size();
        for (int at = 0; at < count; at++) {
            numbers[at] = Listeners.guess(buckets[at], codes[at]);
            heads[at] = slot(at).listeners.head(numbers[at]);
        }
        if (table.layout.hasLists()) {
            touchRecords(count);
        } else {
            touch(heads, count);
        }
    }

    private void scanRecords() {
        for (int at = 0, count = block.size(); at < count; at++) {
            long head = heads[at];
            if ((Head.difference(head, block.hashes[at], block.tags[at]) & (-numbers[at] >> (Integer.SIZE - 1))) != 0) {
                numbers[at] = slot(at).listeners.find(block.hashes[at], block.tags[at]);
                heads[at] = head = slot(at).listeners.head(numbers[at]);
            }
            int listed = Head.listed(head);
            if (listed == Head.UNPACKED) {
                clearAt[at] = MUST_SEARCH;
                wantUnpacked(slot(at), at);
            } else {
                clearAt[at] = listed;
                patterns[at] = EventLists.pattern(block.ids[at], block.key(at, keyIndex));
                wantRoom(slot(at), at, listed);
                walking = scan(at, EventLists.firstPiece(head), walking);
            }
        }
    }

    private void scanChunks() {
        for (int left = walking; left > 0; ) {
            for (int walker = 0; walker < left; walker++) {
                pieces[walker] = slot(walkers[walker]).lists.piece(links[walker]);
            }
            touch(pieces, left);
            int goingOn = 0;
            for (int walker = 0; walker < left; walker++) {
                goingOn = scan(walkers[walker], pieces[walker], goingOn);
            }
            left = goingOn;
        }
    }

    /** Compares one piece of an event's list. If the list goes on, it adds to the walkers, and returns their number. */
    private int scan(int at, long piece, int goingOn) {
        long matches = EventLists.compare(piece, patterns[at]);
        if (matches != 0) {
            clearAt[at] = MUST_SEARCH;
            want(EventLists.restOfMatch(piece, matches));
        }
        int link = EventLists.link(piece);
        walkers[goingOn] = at;
        links[goingOn] = link;
        return goingOn + (-link >>> (Integer.SIZE - 1));
    }

    /** A store that misses the cache holds up the stores after it, so the place of the event is fetched too. */
    private void wantRoom(Slot slot, int at, int listed) {
        if (numbers[at] == NONE) {
            wantTwoLines(slot.listeners.records.upcoming());
        } else if (EventLists.needsChunk(listed)) {
            wantTwoLines(slot.lists.chunks.upcoming());
        } else {
            want(slot.lists.endOfNextRest(heads[at]));
        }
    }

    private void wantTwoLines(long address) {
        want(address);
        want(address + LINE_BYTES);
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

    private void want(long address) {
        wanted[wantedCount] = address;
        wantedCount = Math.min(wantedCount + 1, MOST_WANTED);
    }

    private void touchWanted() {
        touch(wanted, wantedCount);
    }

    private void touch(long[] addresses, int count) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Memory.getByte(addresses[at], 0);
        }
        touched += sum;
    }

    /** A neighbouring line costs half as much if it is asked for at the same time. */
    private void touchRecords(int count) {
        int sum = 0;
        for (int at = 0; at < count; at++) {
            sum += Memory.getByte(heads[at], 0) + Memory.getByte(heads[at], LINE_BYTES);
        }
        touched += sum;
    }

    private Slot slot(int at) {
        return table.at(places[at]);
    }

    /** Returns the minute of the day in which the event's id was counted, or a negative number. */
    int turnTo(int at) {
        event = at;
        if (numbers[at] == NONE) {
            // The guess may have missed the listener, or an earlier event of the block may have entered it.
            setListener(slot(at).listeners.find(block.hashes[at], block.tags[at]));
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

    /** Stores the listener's cap state, and the event if it counted. */
    void write(long capState, boolean counted, int minute) {
        if (counted) {
            add(capState, block.ids[event], block.key(event, keyIndex), minute);
        } else if (capState != capState()) {
            setCapState(slot(event), capState);
        }
    }

    private void add(long capState, long id, int key, int minute) {
        Slot slot = slot(event);
        setCapState(slot, capState);
        slot.add(numbers[event], heads[event], id, key, found, minute);
    }

    /** Enters the listener if need be. */
    private void setCapState(Slot slot, long state) {
        if (numbers[event] == NONE) {
            setListener(slot.enter(block.hashes[event], block.tags[event]));
        }
        slot.setCapState(heads[event], state);
    }

    boolean wasTallied() {
        return search(~block.ids[event]) < 0;
    }

    /** Records a capped event under the complement of its id, so that it is no duplicate if it comes again. */
    void noteTallied(int minute) {
        add(capState(), ~block.ids[event], 0, EventLists.UNCOUNTED | (table.layout.bounded() ? minute : 0));
    }

    private int search(long id) {
        return slot(event).search(numbers[event], heads[event], id, block.key(event, keyIndex));
    }

    private void setListener(int number) {
        numbers[event] = number;
        heads[event] = slot(event).listeners.head(number);
    }
}
