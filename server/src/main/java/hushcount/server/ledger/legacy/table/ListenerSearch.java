package hushcount.server.ledger.legacy.table;

import static hushcount.server.ledger.legacy.table.EventBlock.CAPACITY;
import static hushcount.server.store.RawMemory.LINE_BYTES;

/** Finds the records of a block's listeners, and brings them into the cache. */
final class ListenerSearch {
    private final Slots table;
    private final Found found;
    private final Prefetcher prefetcher = new Prefetcher();

    // By event.
    private final long[] codes = new long[CAPACITY];
    private final long[] buckets = new long[CAPACITY];

    /** The events whose listeners may be elsewhere than at the first guess. */
    private final int[] doubtful = new int[CAPACITY];

    ListenerSearch(Slots table, Found found) {
        this.table = table;
        this.found = found;
    }

    void find(EventBlock block, int from, int to) {
        findBuckets(block, from, to);
        prefetcher.fetch(buckets, from, to);
        guessHeads(from, to);
        prefetcher.fetchPairs(found.heads, table.layout.hasLists() ? LINE_BYTES : 0, from, to);
        settle(block, listDoubtful(block, from, to));
    }

    private void findBuckets(EventBlock block, int from, int to) {
        for (int event = from; event < to; event++) {
            long code = Listeners.code(block.hashes[event], block.tags[event], table.salt);
            int place = table.placeOf(block.hashes[event]);
            codes[event] = code;
            found.places[event] = place;
            buckets[event] = table.home(place, code);
        }
    }

    private void guessHeads(int from, int to) {
        for (int event = from; event < to; event++) {
            int number = Listeners.guess(buckets[event], codes[event]);
            found.numbers[event] = number;
            found.heads[event] = table.head(found.places[event], number);
        }
    }

    private int listDoubtful(EventBlock block, int from, int to) {
        int count = 0;
        for (int event = from; event < to; event++) {
            long guessed = -found.numbers[event] >> (Integer.SIZE - 1);
            long difference = Head.difference(found.heads[event], block.hashes[event], block.tags[event]);
            doubtful[count] = event;
            count += Bits.ifAny((difference & guessed) | (Listeners.lastMark(buckets[event]) & ~guessed));
        }
        return count;
    }

    private void settle(EventBlock block, int count) {
        for (int at = 0; at < count; at++) {
            listeners(doubtful[at]).fetchOtherGuesses(codes[doubtful[at]], prefetcher);
        }
        for (int at = 0; at < count; at++) {
            int event = doubtful[at];
            found.numbers[event] = listeners(event).find(block.hashes[event], block.tags[event]);
            found.heads[event] = listeners(event).head(found.numbers[event]);
        }
    }

    private Listeners listeners(int event) {
        return table.at(found.places[event]).listeners;
    }
}
