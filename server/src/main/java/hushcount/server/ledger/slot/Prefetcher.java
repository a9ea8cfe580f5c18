package hushcount.server.ledger.slot;

import hushcount.wire.EventColumns;

/**
 * Brings all that a block of events will need into the cache, in rounds. Each round finds its addresses in the lines of the round
 * before. It only guesses, and a wrong guess changes no verdict.
 */
final class Prefetcher {
    private final HeadLayout layout;

    // By event.
    private final Region[] regions = new Region[SlotJudge.CAPACITY];
    private final int[] guesses = new int[SlotJudge.CAPACITY];
    private final long[] heads = new long[SlotJudge.CAPACITY];
    /** First for the index of listeners, and then each key's fingerprinted play. */
    private final long[] hashes = new long[SlotJudge.CAPACITY];

    /** The events that have a key of the index in hand. */
    private final int[] keyed = new int[SlotJudge.CAPACITY];

    private final Lines lines = new Lines(Listeners.MOST_LINES_OF_HEAD * SlotJudge.CAPACITY);

    Prefetcher(HeadLayout layout) {
        this.layout = layout;
    }

    /** The likely number of the event's listener. Even after another block's fetch it is that of some head in this region. */
    @SuppressWarnings("ReferenceEquality")
    int guess(int event, Region region) {
        return regions[event] == region ? guesses[event] : Listeners.ABSENT;
    }

    void fetch(Slot[] slots, EventColumns events, long[][] keyHashes) {
        listFiltersAndIndexes(slots, events);
        lines.fetch();
        listHeads(events.size());
        lines.fetch();
        for (int keyIndex = 0; keyIndex < layout.keys; keyIndex++) {
            int count = listKeyed(keyHashes[keyIndex], events.size());
            hashKeys(keyIndex, events.listenerHashes, keyHashes[keyIndex], count);
            listTables(keyIndex, count);
            if (layout.precisions[keyIndex].hasHeavyListeners()) {
                listDirectories(keyIndex, count);
                lines.fetch();
                listWords(keyIndex, count);
            }
            lines.fetch();
        }
    }

    private void listFiltersAndIndexes(Slot[] slots, EventColumns events) {
        for (int event = 0; event < events.size(); event++) {
            Region region = slots[event].region();
            long listenerHash = events.listenerHashes[event];
            long indexHash = Listeners.indexHash(region, listenerHash, events.listenerTags[event]);
            regions[event] = region;
            hashes[event] = indexHash;
            Listeners.listIndex(region, indexHash, lines);
            region.filter.listForAdding(IdFilter.hash(listenerHash, events.fingerprints[event]), lines);
        }
    }

    private void listHeads(int events) {
        for (int event = 0; event < events; event++) {
            guesses[event] = Listeners.guess(regions[event], hashes[event]);
            heads[event] = regions[event].head(guesses[event]);
            Listeners.listHead(heads[event], layout.headBytes, lines);
        }
    }

    private int listKeyed(long[] keyHashes, int events) {
        int count = 0;
        for (int event = 0; event < events; event++) {
            keyed[count] = event;
            count += Long.signum(keyHashes[event]) & 1;
        }
        return count;
    }

    private void hashKeys(int keyIndex, long[] listenerHashes, long[] keyHashes, int count) {
        for (int at = 0; at < count; at++) {
            int event = keyed[at];
            hashes[event] = layout.fingerprinted(
                    layout.account(heads[event], keyIndex), listenerHashes[event], Play.of(keyHashes[event], 0, 0, 0));
        }
    }

    private void listTables(int keyIndex, int count) {
        for (int at = 0; at < count; at++) {
            PlayTable.list(layout.account(heads[keyed[at]], keyIndex), hashes[keyed[at]], lines);
        }
    }

    private void listDirectories(int keyIndex, int count) {
        int bits = layout.precisions[keyIndex].heavyBits();
        for (int at = 0; at < count; at++) {
            long account = layout.account(heads[keyed[at]], keyIndex);
            int shape = Account.shape(account);
            if (shape != 0) {
                lines.add(
                        CompactList.entry(Account.list(account), shape, CompactList.bucketOf(hashes[keyed[at]], bits)));
            }
        }
    }

    private void listWords(int keyIndex, int count) {
        int bits = layout.precisions[keyIndex].heavyBits();
        for (int at = 0; at < count; at++) {
            long account = layout.account(heads[keyed[at]], keyIndex);
            int shape = Account.shape(account);
            if (shape != 0) {
                CompactList.listWords(Account.list(account), shape, bits, hashes[keyed[at]], lines);
            }
        }
    }
}
