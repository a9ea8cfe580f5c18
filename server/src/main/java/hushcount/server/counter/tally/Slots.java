package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;

import hushcount.server.counter.file.Pages;
import java.util.Arrays;

/**
 * An extendible hash table from tags to ordinals. A tag's {@linkplain #place place} chooses a page with its highest bits,
 * and a {@link SlotLine} there with the next. Its search goes on from that line to the first with room. A crowded page
 * splits in two, so the table grows without a pause and never gives up memory that it has touched.
 */
final class Slots {
    private static final long IN_PAGE = Pages.BYTES - 1;
    private static final ThreadLocal<long[]> MOVING =
            ThreadLocal.withInitial(() -> new long[SlotLine.PER_PAGE * SlotLine.SLOTS]);

    private final Pages.Lease source;

    /** A page's address plus its depth: the number of high bits that its places share. */
    private long[] directory;

    private int depth;

    Slots(Pages.Lease source) {
        this.source = source;
        directory = new long[] {emptied(source.resident())};
    }

    /**
     * Sets the ordinals of the keys whose tag has the first slot with its mark, in its first line. Returns the number of the
     * others, which are {@link KeyBatch#left}.
     */
    int find(KeyBatch batch) {
        findHomes(batch);
        KeyBatch.load(batch.addresses, 0, batch.size, batch.words);
        return searchHomes(batch);
    }

    /** Brings the second lines of so many keys that are left into the cache. */
    static void fetchNextLines(KeyBatch batch, int left) {
        for (int next = 0; next < left; next++) {
            batch.words[next] = SlotLine.next(batch.addresses[batch.left[next]]);
        }
        KeyBatch.load(batch.words, 0, left, batch.words);
    }

    /** Adds a key that {@link #find} left, if its first line shows at a glance that it is new. No page may have split since. */
    static boolean addIfPlainlyNew(KeyBatch batch, int i, int ordinal) {
        long line = batch.addresses[i];
        long place = batch.places[i];
        return SlotLine.firstMarked(line, place) == SlotLine.SLOTS && SlotLine.tryAdd(line, place, ordinal);
    }

    /** The ordinal in the slot with this tag that follows so many others with it; negative if there is none. */
    int ordinal(int tag, int skipped) {
        long place = place(tag);
        long line = home(place);
        int toSkip = skipped;
        for (int step = 0; step < SlotLine.REACH; step++, line = SlotLine.next(line)) {
            int used = SlotLine.used(line);
            for (int slot = SlotLine.firstMarked(line, place); slot < used; slot++) {
                int ordinal = SlotLine.ordinal(line, slot, place);
                if (ordinal >= 0 && toSkip-- == 0) {
                    return ordinal;
                }
            }
            if (used < SlotLine.SLOTS) {
                break;
            }
        }
        return -1;
    }

    /** Returns false if the tag's page must be split first. That happens when it is about four fifths full. */
    boolean tryAdd(int tag, int ordinal) {
        return addFrom(home(place(tag)), place(tag), ordinal);
    }

    /** Splits the page of a tag. Nobody may search meanwhile. */
    void split(int tag) {
        long place = place(tag);
        long old = directory[index(place)];
        int shared = (int) (old & IN_PAGE) + 1;
        if (shared > SlotLine.MOST_DEPTH) {
            throw new IllegalStateException("a counter shard has more keys than its table can number");
        }
        long high = emptied(source.resident()) + shared;
        if (shared > depth) {
            long[] before = directory;
            directory = new long[2 * before.length];
            Arrays.setAll(directory, index -> before[index / 2]);
            depth++;
        }
        long[] moving = MOVING.get();
        int count = SlotLine.readPage(old, moving);
        long low = emptied(old & ~IN_PAGE) + shared;
        int half = 1 << (depth - shared);
        int first = index(place) & (-2 * half);
        Arrays.fill(directory, first, first + half, low);
        Arrays.fill(directory, first + half, first + 2 * half, high);
        spread(moving, count, low, high, SlotLine.PLACE_BITS - shared);
    }

    private static void spread(long[] moving, int count, long low, long high, int decidingBit) {
        for (int i = 0; i < count; i++) {
            long place = moving[i] >>> SlotLine.ORDINAL_BITS;
            long page = low + (high - low) * ((place >>> decidingBit) & 1);
            if (!addFrom(SlotLine.home(page, place), place, (int) moving[i] & Integer.MAX_VALUE)) {
                throw new IllegalStateException("too many keys share a hash");
            }
        }
    }

    private static boolean addFrom(long home, long place, int ordinal) {
        long line = home;
        for (int left = SlotLine.REACH - 1; left > 0 && SlotLine.used(line) == SlotLine.SLOTS; left--) {
            line = SlotLine.next(line);
        }
        return SlotLine.tryAdd(line, place, ordinal);
    }

    private void findHomes(KeyBatch batch) {
        for (int i = 0; i < batch.size; i++) {
            long place = place(batch.tags[i]);
            batch.places[i] = place;
            batch.addresses[i] = home(place);
        }
    }

    private static int searchHomes(KeyBatch batch) {
        int left = 0;
        for (int i = 0; i < batch.size; i++) {
            int ordinal = SlotLine.firstOrdinal(batch.addresses[i], batch.places[i]);
            batch.ordinals[i] = ordinal;
            batch.left[left] = i;
            left += ordinal >>> (Integer.SIZE - 1);
        }
        return left;
    }

    private long home(long place) {
        return SlotLine.home(directory[index(place)], place);
    }

    private int index(long place) {
        return (int) (place >>> (SlotLine.PLACE_BITS - depth));
    }

    /**
     * Each tag has its own, and low places are twice as likely as high ones. Otherwise all pages would fill, and split, at the
     * same time.
     */
    private static long place(int tag) {
        long even = Integer.toUnsignedLong(tag);
        return (2 * even + ((even * even) >>> Integer.SIZE)) * 2 / 3;
    }

    private static long emptied(long page) {
        ALL.asSlice(page, Pages.BYTES).fill((byte) 0);
        return page;
    }
}
