package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;

/** Seeks a block's ids and keys in their listeners' {@link EventLists}, one piece of all the lists at a time. */
final class ListSearch {
    private final Slots table;
    private final ListShape shape;
    private final Found found;
    private final Prefetcher prefetcher = new Prefetcher();

    /** By event. */
    private final long[] patterns = new long[CAPACITY];

    /** The pieces to scan next. Until they are located, each address is only a link. */
    private final Pieces next = new Pieces(CAPACITY);
    /** The pieces that have one of their event's marks. */
    private final Pieces matching = new Pieces(2 * CAPACITY);

    private final long[] matches = new long[2 * CAPACITY];
    private final long[] rests = new long[2 * CAPACITY];

    private static final class Pieces {
        final int[] events;
        final long[] addresses;
        /** How many events the list has in the piece and in older ones. */
        final int[] ends;

        int size;

        Pieces(int capacity) {
            events = new int[capacity];
            addresses = new long[capacity];
            ends = new int[capacity];
        }

        void set(int at, int event, long address, int end) {
            events[at] = event;
            addresses[at] = address;
            ends[at] = end;
        }
    }

    ListSearch(Slots table, Found found) {
        this.table = table;
        this.shape = table.layout.shape();
        this.found = found;
    }

    /** The listeners' heads must have been read. */
    void search(long[] ids, long[] keys, int from, int to) {
        scanRecords(ids, keys, from, to);
        noteMatchingRecords();
        locateNewest();
        while (next.size > 0) {
            prefetcher.fetch(next.addresses, 0, next.size);
            if (matching.size > CAPACITY) {
                checkMatches(ids, keys);
            }
            scanChunks();
            locateChunks();
        }
        checkMatches(ids, keys);
    }

    private void scanRecords(long[] ids, long[] keys, int from, int to) {
        int matched = 0;
        int goingOn = 0;
        for (int event = from; event < to; event++) {
            long piece = EventLists.firstPiece(found.heads[event]);
            long pattern = EventLists.pattern(ids[event], keys[event]);
            patterns[event] = pattern;
            found.pieces[event] = piece;
            matching.events[matched] = event;
            matched += Bits.ifAny(EventLists.scanRecord(piece, pattern)) & Bits.ifNegative(-found.listed[event]);
            next.events[goingOn] = event;
            goingOn += Bits.ifNegative(shape.inRecord - found.listed[event]);
        }
        matching.size = matched;
        next.size = goingOn;
    }

    private void noteMatchingRecords() {
        for (int at = 0, count = matching.size; at < count; at++) {
            int event = matching.events[at];
            matching.set(at, event, found.pieces[event], Math.min(found.listed[event], shape.inRecord));
        }
    }

    private void locateNewest() {
        for (int at = 0, count = next.size; at < count; at++) {
            int event = next.events[at];
            found.pieces[event] = table.piece(found.places[event], EventLists.link(found.pieces[event]));
            next.set(at, event, found.pieces[event], found.listed[event]);
        }
    }

    private void locateChunks() {
        for (int at = 0, count = next.size; at < count; at++) {
            next.addresses[at] = table.piece(found.places[next.events[at]], (int) next.addresses[at]);
        }
    }

    private void scanChunks() {
        int matched = matching.size;
        int goingOn = 0;
        for (int at = 0, count = next.size; at < count; at++) {
            int event = next.events[at];
            long piece = next.addresses[at];
            int end = next.ends[at];
            int link = EventLists.link(piece);
            matching.set(matched, event, piece, end);
            matched += Bits.ifAny(EventLists.scanChunk(piece, patterns[event]));
            next.set(goingOn, event, link, shape.startOfPiece(end));
            goingOn += Bits.ifNegative(-link);
        }
        matching.size = matched;
        next.size = goingOn;
    }

    private void checkMatches(long[] ids, long[] keys) {
        locateRests();
        prefetcher.fetch(rests, 0, matching.size);
        int firstLiveMinute = table.firstLiveMinute();
        for (int at = 0, count = matching.size; at < count; at++) {
            int event = matching.events[at];
            found.answers[event] = EventLists.check(
                    shape,
                    matching.addresses[at],
                    matching.ends[at],
                    matches[at],
                    ids[event],
                    keys[event],
                    firstLiveMinute,
                    found.answers[event]);
        }
        matching.size = 0;
    }

    private void locateRests() {
        for (int at = 0, count = matching.size; at < count; at++) {
            matches[at] = EventLists.compare(matching.addresses[at], patterns[matching.events[at]]);
            rests[at] = EventLists.restOfMatch(shape, matching.addresses[at], matching.ends[at], matches[at]);
        }
    }
}
