package hushcount.server.ledger.slot;

import hushcount.wire.EventColumns;
import org.jspecify.annotations.Nullable;

/**
 * Brings all that a block of events will need into the cache, in rounds. Each round finds its addresses in the lines of
 * the round before. It avoids branches on what it reads, and so only guesses. A wrong guess changes no verdict.
 */
final class Prefetcher {
    /** So many plays before and after a key's likely place in an exact list are fetched. */
    private static final int EXACT_REACH = 7;

    /** By event: the likely number of its listener. */
    final int[] guesses = new int[SlotJudge.CAPACITY];

    private final Precision[] precisions;
    private final Lines lines = new Lines(5 * SlotJudge.CAPACITY);

    // For each event that has a slot.
    private final int[] places = new int[SlotJudge.CAPACITY];
    private final Region[] regions = new Region[SlotJudge.CAPACITY];
    private final long[] hashes = new long[SlotJudge.CAPACITY];
    private final long[] plays = new long[SlotJudge.CAPACITY];
    private int count;

    Prefetcher(Precision[] precisions) {
        this.precisions = precisions;
    }

    void fetch(@Nullable Slot[] slots, EventColumns events, long[][] keyHashes) {
        listFiltersAndIndexes(slots, events);
        lines.fetch();
        listHeads();
        lines.fetch();
        for (int keyIndex = 0; keyIndex < precisions.length; keyIndex++) {
            hashKeys(keyIndex, keyHashes[keyIndex]);
            listIndexesAndLists(keyIndex);
            lines.fetch();
            listRecentPlays();
            listWords(keyIndex);
            lines.fetch();
        }
    }

    private void listFiltersAndIndexes(@Nullable Slot[] slots, EventColumns events) {
        count = 0;
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slots[event];
            if (slot != null) {
                Region region = slot.region();
                long listenerHash = events.listenerHashes[event];
                places[count] = event;
                regions[count] = region;
                hashes[count] = Listeners.indexHash(region, listenerHash, events.listenerTags[event]);
                region.filter.list(IdFilter.hash(listenerHash, events.fingerprints[event]), lines);
                lines.add(region.listenerIndex.home(hashes[count++]));
            }
        }
    }

    /** Drops the events whose listeners seem to be new. */
    private void listHeads() {
        int known = 0;
        for (int at = 0; at < count; at++) {
            Region region = regions[at];
            int guess = Listeners.guess(region, hashes[at]);
            guesses[places[at]] = guess;
            Listeners.listHead(region, guess, lines);
            places[known] = places[at];
            regions[known] = region;
            known += ~guess >>> (Integer.SIZE - 1);
        }
        count = known;
    }

    private void hashKeys(int keyIndex, long[] keyHashes) {
        for (int at = 0; at < count; at++) {
            int event = places[at];
            plays[at] = Head.fingerprinted(
                    regions[at].head(guesses[event]),
                    precisions.length,
                    keyIndex,
                    Play.of(keyHashes[event], keyIndex, 0, 0));
            hashes[at] = RecentPlays.indexHash(guesses[event], plays[at], precisions[keyIndex]);
        }
    }

    private void listIndexesAndLists(int keyIndex) {
        for (int at = 0; at < count; at++) {
            long account = account(at, keyIndex);
            long list = regions[at].list(account);
            int size = Head.listSize(account);
            lines.add(regions[at].playIndex.home(hashes[at]));
            if (Head.hasCompactList(account)) {
                lines.add(CompactList.entry(
                        list, size, CompactList.bucketOf(plays[at], precisions[keyIndex].heavyBits())));
            } else {
                int place = ExactList.likelyPlace(size, plays[at]);
                lines.add(ExactList.address(list, Math.max(0, place - EXACT_REACH)));
                lines.add(ExactList.address(list, place));
                lines.add(ExactList.address(list, Math.min(size, place + EXACT_REACH)));
            }
        }
    }

    private void listRecentPlays() {
        for (int at = 0; at < count; at++) {
            RecentPlays.listRecord(regions[at], hashes[at], lines);
        }
    }

    private void listWords(int keyIndex) {
        for (int at = 0; at < count; at++) {
            long account = account(at, keyIndex);
            if (Head.hasCompactList(account)) {
                CompactList.listWords(
                        regions[at].list(account),
                        Head.listSize(account),
                        precisions[keyIndex].heavyBits(),
                        plays[at],
                        lines);
            }
        }
    }

    private long account(int at, int keyIndex) {
        return Head.account(regions[at].head(guesses[places[at]]), keyIndex);
    }
}
