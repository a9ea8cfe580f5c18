package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.Pages;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * An extendible hash table from tags to ordinals. A slot holds a tag above its ordinal plus one, or is 0. A tag's high
 * bits choose a page, its low bits a cache line there, and its search goes on from that line to the first empty slot.
 * A crowded page splits in two, so the table grows without a pause and never gives up memory that it has touched.
 */
final class Slots {
    private static final int LINE_BYTES = 64;
    private static final int LINES = Pages.BYTES / LINE_BYTES;
    private static final int PER_LINE = LINE_BYTES / Long.BYTES;
    private static final long IN_PAGE = Pages.BYTES - 1;

    /** A search this long first happens in a page that is about three quarters full. */
    private static final int CROWDED_BYTES = 8 * LINE_BYTES;

    private final Pages.Lease source;

    /** A page's address plus the number of high bits that its tags' places share. */
    private long[] directory;

    private int depth;

    Slots(Pages.Lease source) {
        this.source = source;
        directory = new long[] {source.resident()};
    }

    /** The address of the first slot to search. A split changes it. */
    long home(int tag) {
        return (directory[index(tag)] & ~IN_PAGE) + (long) (tag & (LINES - 1)) * LINE_BYTES;
    }

    /** The address of the first slot from this one on that is empty or has the tag. */
    static long search(long from, int tag) {
        long at = from;
        for (long slot = read(at); slot != 0 && (int) (slot >>> Integer.SIZE) != tag; slot = read(at)) {
            at = next(at);
        }
        return at;
    }

    static long next(long at) {
        return (at & ~IN_PAGE) | ((at + Long.BYTES) & IN_PAGE);
    }

    /** Negative for an empty slot. */
    static int ordinal(long at) {
        return (int) read(at) - 1;
    }

    /** Fills the empty slot at which a search ended, and returns whether its page should now be split. */
    static boolean fill(long home, long at, int tag, int ordinal) {
        ALL.set(JAVA_LONG_UNALIGNED, at, (long) tag << Integer.SIZE | (ordinal + 1L));
        return ((at - home) & IN_PAGE) >= CROWDED_BYTES;
    }

    /** Splits the page of a tag. Nobody may search meanwhile. */
    void split(int tag) {
        long low = directory[index(tag)] & ~IN_PAGE;
        int shared = (int) (directory[index(tag)] & IN_PAGE) + 1;
        long high = source.resident();
        if (shared > depth) {
            long[] old = directory;
            directory = new long[2 * old.length];
            Arrays.setAll(directory, index -> old[index / 2]);
            depth++;
        }
        int half = 1 << (depth - shared);
        int first = index(tag) & (-2 * half);
        Arrays.fill(directory, first, first + half, low + shared);
        Arrays.fill(directory, first + half, first + 2 * half, high + shared);

        MemorySegment page = ALL.asSlice(low, Pages.BYTES);
        long[] slots = page.toArray(JAVA_LONG_UNALIGNED);
        page.fill((byte) 0);
        int count = 0;
        for (long slot : slots) {
            slots[count] = slot;
            count += (int) -(slot & 0xffff_ffffL) >>> (Integer.SIZE - 1);
        }
        byte[] filled = new byte[2 * LINES];
        for (int i = 0; i < count; i++) {
            int moved = (int) (slots[i] >>> Integer.SIZE);
            int side = (int) (place(moved) >>> (Integer.SIZE - shared)) & 1;
            int line = moved & (LINES - 1);
            while (filled[side * LINES + line] == PER_LINE) {
                line = (line + 1) & (LINES - 1);
            }
            long offset = (long) line * LINE_BYTES + (long) filled[side * LINES + line]++ * Long.BYTES;
            ALL.set(JAVA_LONG_UNALIGNED, low + side * (high - low) + offset, slots[i]);
        }
    }

    private int index(int tag) {
        return (int) (place(tag) >>> (Integer.SIZE - depth));
    }

    /** Makes low places twice as likely as high ones. Otherwise all pages would fill, and split, at the same time. */
    private static long place(int tag) {
        long even = Integer.toUnsignedLong(tag);
        return (2 * even + ((even * even) >>> Integer.SIZE)) / 3;
    }

    private static long read(long at) {
        return ALL.get(JAVA_LONG_UNALIGNED, at);
    }
}
