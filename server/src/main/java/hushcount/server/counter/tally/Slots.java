package hushcount.server.counter.tally;

import static hushcount.server.store.NativeMemory.ALL;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import hushcount.server.counter.file.Pages;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * An extendible hash table from tags to ordinals. A tag's high bits choose a page, its low bits a cache line there, and
 * its search goes on from that line to the first with room. A crowded page splits in two, so the table grows without a
 * pause and never gives up memory that it has touched.
 *
 * <p>A line is a word of marks, and seven slots that fill in order. A slot holds a tag above its ordinal plus one, or is
 * 0. Its mark is one byte of the tag, never 0, so one word shows without a branch which slot may have a tag.
 */
final class Slots {
    private static final int LINE_BYTES = 64;
    private static final int LINE_WORDS = LINE_BYTES / Long.BYTES;
    private static final int PER_LINE = LINE_WORDS - 1;
    private static final int LINES = Pages.BYTES / LINE_BYTES;
    private static final int LINE_BITS = Integer.numberOfTrailingZeros(LINES);
    private static final int PAGE_WORDS = LINES * LINE_WORDS;
    private static final long IN_PAGE = Pages.BYTES - 1;
    private static final long LOW_BITS = 0x01_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    private static final int LAST_MARK_SHIFT = (PER_LINE - 1) * Byte.SIZE;

    /** The few searches that need more lines are finished one by one. */
    private static final int BATCH_LINES = 4;

    /** A search this long first happens in a page that is nearly four fifths full. */
    private static final int CROWDED_BYTES = 14 * LINE_BYTES;

    private static final ThreadLocal<Split> SPLITS = ThreadLocal.withInitial(Split::new);

    private final Pages.Lease source;

    /** A page's address plus the number of high bits that its tags' places share. */
    private long[] directory;

    private int depth;

    Slots(Pages.Lease source) {
        this.source = source;
        directory = new long[] {source.resident()};
        ALL.asSlice(directory[0], Pages.BYTES).fill((byte) 0);
    }

    /** The address of the first line to search. A split changes it. */
    long home(int tag) {
        return (directory[index(tag)] & ~IN_PAGE) + (long) (tag & (LINES - 1)) * LINE_BYTES;
    }

    /**
     * Sets the ordinals of the keys whose tag has the first slot with its mark, in one of its first lines. Returns the number
     * of the others, which are {@link KeyBatch#left}. Each of those has the address of the last line searched.
     */
    int find(KeyBatch batch) {
        findHomes(batch);
        batch.leftCount = 0;
        int searching = batch.size;
        for (int line = 1; searching > 0; line++) {
            KeyBatch.load(batch.lines, 0, searching, batch.words);
            searching = searchLines(batch, searching, line < BATCH_LINES ? 1 : 0);
        }
        return batch.leftCount;
    }

    /** Gives a key that {@link #find} left the next slot of its line, unless the line is full or has its mark. */
    static boolean tryFill(long line, int tag, int ordinal) {
        long marks = read(line);
        if ((matches(marks, tag) | marks >>> LAST_MARK_SHIFT) != 0) {
            return false;
        }
        int used = used(marks);
        ALL.set(JAVA_LONG_UNALIGNED, line + (1L + used) * Long.BYTES, (long) tag << Integer.SIZE | (ordinal + 1L));
        ALL.set(JAVA_LONG_UNALIGNED, line, marks | mark(tag) << (used * Byte.SIZE));
        return true;
    }

    /** The address of the first slot from this address on that is free or has the tag. */
    static long search(long from, int tag) {
        long line = from & -LINE_BYTES;
        long wanted = -1L << Math.max(0, from - line - Long.BYTES);
        while (true) {
            long marks = read(line);
            for (long hits = matches(marks, tag) & wanted; hits != 0; hits &= hits - 1) {
                long at = firstOf(hits, line);
                if ((int) (read(at) >>> Integer.SIZE) == tag) {
                    return at;
                }
            }
            if (used(marks) < PER_LINE) {
                return line + (1L + used(marks)) * Long.BYTES;
            }
            line = nextLine(line);
            wanted = -1;
        }
    }

    static long next(long at) {
        return (at & ~IN_PAGE) | ((at + Long.BYTES) & IN_PAGE);
    }

    /** Negative for a free slot. */
    static int ordinal(long at) {
        return (int) read(at) - 1;
    }

    /** Fills the free slot at which a search ended, and returns whether its page should now be split. */
    static boolean fill(long home, long at, int tag, int ordinal) {
        long line = at & -LINE_BYTES;
        ALL.set(JAVA_LONG_UNALIGNED, at, (long) tag << Integer.SIZE | (ordinal + 1L));
        ALL.set(JAVA_LONG_UNALIGNED, line, read(line) | mark(tag) << (at - line - Long.BYTES));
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
        SPLITS.get().divide(low, high, shared);
    }

    private void findHomes(KeyBatch batch) {
        for (int i = 0; i < batch.size; i++) {
            batch.lines[i] = home(batch.tags[i]);
            batch.searching[i] = i;
        }
    }

    /** Searches one line for each key, without a branch. Returns how many go on to their next line. */
    private static int searchLines(KeyBatch batch, int count, int mayGoOn) {
        int left = batch.leftCount;
        int goingOn = 0;
        for (int next = 0; next < count; next++) {
            int i = batch.searching[next];
            int tag = batch.tags[i];
            long line = batch.lines[next];
            long marks = batch.words[next];
            long hits = matches(marks, tag);
            // Without a mark it reads the last slot, which is then free or has another tag.
            long slot = read(firstOf(hits | Long.highestOneBit(HIGH_BITS), line));
            int ordinal = (int) slot - 1;
            int other = (int) (slot >>> Integer.SIZE) ^ tag;
            int goesOn = (int) (((hits - 1) & -(marks >>> LAST_MARK_SHIFT)) >>> (Long.SIZE - 1)) & mayGoOn;
            batch.ordinals[i] = ordinal;
            batch.addresses[i] = line;

            batch.left[left] = i;
            left += ((ordinal | other | -other) >>> (Integer.SIZE - 1)) - goesOn;
            batch.searching[goingOn] = i;
            batch.lines[goingOn] = nextLine(line);
            goingOn += goesOn;
        }
        batch.leftCount = left;
        return goingOn;
    }

    /** The high bit of each byte that equals the tag's mark, and perhaps of bytes above the first that does. */
    private static long matches(long marks, int tag) {
        long other = marks ^ mark(tag) * LOW_BITS;
        return (other - LOW_BITS) & ~other & HIGH_BITS;
    }

    private static long firstOf(long hits, long line) {
        return line + Long.numberOfTrailingZeros(hits) + 1;
    }

    private static long mark(int tag) {
        return Math.max(1, tag >>> LINE_BITS & 0xff);
    }

    private static int used(long marks) {
        return (Long.SIZE + 7 - Long.numberOfLeadingZeros(marks)) >>> 3;
    }

    private static long nextLine(long line) {
        return (line & ~IN_PAGE) | ((line + LINE_BYTES) & IN_PAGE);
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

    /** Lays out a page's two halves on the heap, where they stay in the cache. */
    private static final class Split {
        private final long[] slots = new long[PAGE_WORDS];
        private final long[] halves = new long[2 * PAGE_WORDS];

        void divide(long low, long high, int shared) {
            MemorySegment.copy(ALL, JAVA_LONG_UNALIGNED, low, slots, 0, PAGE_WORDS);
            Arrays.fill(halves, 0);
            spread(compact(), shared);
            MemorySegment.copy(halves, 0, ALL, JAVA_LONG_UNALIGNED, low, PAGE_WORDS);
            MemorySegment.copy(halves, PAGE_WORDS, ALL, JAVA_LONG_UNALIGNED, high, PAGE_WORDS);
        }

        private int compact() {
            int count = 0;
            for (int line = 0; line < PAGE_WORDS; line += LINE_WORDS) {
                int used = used(slots[line]);
                for (int slot = 0; slot < PER_LINE; slot++) {
                    slots[count + slot] = slots[line + 1 + slot];
                }
                count += used;
            }
            return count;
        }

        private void spread(int count, int shared) {
            for (int i = 0; i < count; i++) {
                int tag = (int) (slots[i] >>> Integer.SIZE);
                int half = ((int) (place(tag) >>> (Integer.SIZE - shared)) & 1) * PAGE_WORDS;
                int line = (tag & (LINES - 1)) * LINE_WORDS;
                while (used(halves[half + line]) == PER_LINE) {
                    line = (line + LINE_WORDS) & (PAGE_WORDS - 1);
                }
                int used = used(halves[half + line]);
                halves[half + line] |= mark(tag) << (used * Byte.SIZE);
                halves[half + line + 1 + used] = slots[i];
            }
        }
    }
}
