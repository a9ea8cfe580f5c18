package hushcount.server.ledger.slot;

import hushcount.wire.EventColumns;
import org.jspecify.annotations.Nullable;

/**
 * Brings the cache lines that a block of events will need into the cache, and changes no verdict. Java has no
 * instruction for that, so it lists addresses and loads them in a loop so short that the processor waits for many at once.
 * Each round finds its addresses in the lines of the round before.
 */
final class Prefetcher {
    private final Precision[] precisions;
    private final long[] addresses;
    private int count;

    /** The events whose listeners seem to be known, with their regions and numbers. */
    private final int[] known = new int[SlotJudge.CAPACITY];

    private final Region[] regions = new Region[SlotJudge.CAPACITY];
    private final int[] listeners = new int[SlotJudge.CAPACITY];
    private int knownCount;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int sum;

    Prefetcher(Precision[] precisions) {
        this.precisions = precisions;
        this.addresses = new long[SlotJudge.CAPACITY * (2 + 2 * precisions.length)];
    }

    void fetch(@Nullable Slot[] slots, EventColumns events, long[][] keyHashes) {
        listFiltersAndIndexes(slots, events);
        load();
        listHeads(slots, events);
        load();
        for (int keyIndex = 0; keyIndex < precisions.length; keyIndex++) {
            listLists(events, keyIndex, keyHashes[keyIndex]);
            load();
            listBlocks(events, keyIndex, keyHashes[keyIndex]);
            load();
        }
    }

    private void listFiltersAndIndexes(@Nullable Slot[] slots, EventColumns events) {
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slots[event];
            if (slot != null) {
                long hash = events.listenerHashes[event];
                add(IdFilter.line(slot.region(), IdFilter.hash(hash, events.fingerprints[event])));
                add(slot.region().listenerIndex.home(Listeners.indexHash(hash, events.listenerTags[event])));
            }
        }
    }

    private void listHeads(@Nullable Slot[] slots, EventColumns events) {
        knownCount = 0;
        for (int event = 0; event < events.size(); event++) {
            Slot slot = slots[event];
            if (slot != null) {
                Region region = slot.region();
                NumberIndex index = region.listenerIndex;
                long hash = Listeners.indexHash(events.listenerHashes[event], events.listenerTags[event]);
                int listener = index.number(index.seek(index.home(hash), hash));
                if (listener != Listeners.ABSENT) {
                    known[knownCount] = event;
                    regions[knownCount] = region;
                    listeners[knownCount++] = listener;
                    add(region.head(listener));
                    add(region.head(listener + 1) - 1);
                }
            }
        }
    }

    private void listLists(EventColumns events, int keyIndex, long[] keyHashes) {
        for (int at = 0; at < knownCount; at++) {
            Region region = regions[at];
            long onKey = Play.onKey(events.listenerHashes[known[at]], keyIndex, keyHashes[known[at]]);
            long account = Head.account(region.head(listeners[at]), keyIndex);
            int length = Head.listLength(account);
            add(region.playIndex.home(RecentPlays.indexHash(listeners[at], onKey, precisions[keyIndex])));
            add(
                    Head.hasCompactList(account)
                            ? CompactList.blockStart(
                                    region.list(account), length, CompactList.likelyBlock(length, onKey))
                            : ExactList.address(region.list(account), ExactList.likelyPlace(length, onKey)));
        }
    }

    private void listBlocks(EventColumns events, int keyIndex, long[] keyHashes) {
        for (int at = 0; at < knownCount; at++) {
            long account = Head.account(regions[at].head(listeners[at]), keyIndex);
            if (Head.hasCompactList(account)) {
                long list = regions[at].list(account);
                long onKey = Play.onKey(events.listenerHashes[known[at]], keyIndex, keyHashes[known[at]]);
                int block =
                        CompactList.findBlock(list, Head.listLength(account), onKey, precisions[keyIndex].heavyBits());
                add(CompactList.word(list, block * CompactList.BLOCK_WORDS));
                add(CompactList.word(list, (block + 1) * CompactList.BLOCK_WORDS - 1));
            }
        }
    }

    private void add(long address) {
        addresses[count++] = address;
    }

    private void load() {
        int loaded = 0;
        for (int at = 0; at < count; at++) {
            loaded += Memory.getByte(addresses[at]);
        }
        sum += loaded;
        count = 0;
    }
}
