package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Finds a sheet by its listener's 96 bits and its part. These are hashed to a code of 32 bits: the high ones pick a page,
 * the next a cache line in it, and the low byte is a mark. A line holds eight marks, which are compared at once, and
 * eight slots, each a reference and the rest of a code. A full line spills into the next. A full page is split alone,
 * from its codes alone, so growing never pauses and leaves no garbage.
 */
final class SheetIndex {
    /** In place of a slot's address. */
    static final long ABSENT = 0;

    private static final int LINE_SLOTS = 8;
    private static final int SLOT_BYTES = 7;
    private static final int PAGE_LINES = Memory.PAGE_BYTES / Memory.LINE_BYTES;
    static final int MOST_IN_PAGE = PAGE_LINES * LINE_SLOTS / 16 * 13;
    private static final int MOST_DEPTH = 20;
    /** Set in every code, so that no mark is 0. */
    private static final int IN_USE = 0x80;

    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final long ALL_IN_USE = 0x8080_8080_8080_8080L;

    /** It holds the codes that share their first {@code depth} bits. */
    private static final class Page {
        final long address;
        final int depth;
        int count;

        Page(Memory memory, int depth) {
            this.address = memory.takePage();
            this.depth = depth;
            Memory.clearPage(address);
        }

        long put(int code, int reference) {
            long line = line(code);
            while (isFull(line)) {
                line = after(line);
            }
            long marks = Memory.getLong(line, 0);
            int place = Long.bitCount(marks & ALL_IN_USE);
            long slot = slot(line, place);
            Memory.putLong(line, 0, marks | (code & 0xffL) << (place * Byte.SIZE));
            // The mark lands on the reference's last byte, which is then written over.
            Memory.putInt(slot, Integer.BYTES - 1, code);
            Memory.putInt(slot, 0, reference);
            count++;
            return slot;
        }

        long line(int code) {
            return address + (code >>> Byte.SIZE & PAGE_LINES - 1) * (long) Memory.LINE_BYTES;
        }

        long after(long line) {
            return address + ((line + Memory.LINE_BYTES - address) & (Memory.PAGE_BYTES - 1));
        }
    }

    private final Memory memory;
    private final long salt;
    private Page[] pages;
    private int depth;
    private int splits;

    SheetIndex(Memory memory, long salt) {
        this.memory = memory;
        this.salt = salt;
        this.pages = new Page[] {new Page(memory, 0)};
    }

    /** Producers choose both hash and tag. With the hash alone, one that never varied it would make searches scans. */
    int code(long hash, int tag, int part) {
        return Scramble.spread((hash ^ salt) + ((long) part << Integer.SIZE ^ tag) * 0x9e3779b97f4a7c15L, 0) | IN_USE;
    }

    int codeOf(long sheet) {
        return code(Sheet.hash(sheet), Sheet.tag(sheet), Sheet.part(sheet));
    }

    /** The line at which a search starts. */
    long home(int code) {
        return pageOf(code).line(code);
    }

    /** Slots stay where they are for as long as this number does. */
    int splits() {
        return splits;
    }

    /** The sheet's slot, or {@link #ABSENT}. */
    long find(long hash, int tag, int part) {
        int code = code(hash, tag, part);
        Page page = pageOf(code);
        for (long line = page.line(code); ; line = page.after(line)) {
            for (long matches = compare(line, code); matches != 0; matches &= matches - 1) {
                long slot = slot(line, Long.numberOfTrailingZeros(matches) >>> 3);
                if (hasCode(slot, code) && Sheet.is(sheetAt(slot), hash, tag, part)) {
                    return slot;
                }
            }
            if (!isFull(line)) {
                return ABSENT;
            }
        }
    }

    /** What {@link #find} most likely answers, from the code and its home alone. */
    long guess(int code, long home) {
        for (long line = home; ; line = pageOf(code).after(line)) {
            for (long matches = compare(line, code); matches != 0; matches &= matches - 1) {
                long slot = slot(line, Long.numberOfTrailingZeros(matches) >>> 3);
                if (hasCode(slot, code)) {
                    return slot;
                }
            }
            if (!isFull(line)) {
                return ABSENT;
            }
        }
    }

    /** A sheet of zeros if the slot is {@link #ABSENT}. */
    long sheetAt(long slot) {
        return memory.addressOf(slot == ABSENT ? 0 : Memory.getInt(slot, 0));
    }

    void point(long slot, long sheet) {
        Memory.putInt(slot, 0, memory.referenceTo(sheet));
    }

    /** Enters a sheet that is not there yet, and returns its slot. */
    long add(long sheet) {
        int code = codeOf(sheet);
        while (pageOf(code).count == MOST_IN_PAGE) {
            split(code);
        }
        return pageOf(code).put(code, memory.referenceTo(sheet));
    }

    /** How many codes the page of this one covers. */
    long span(int code) {
        return 1L << (Integer.SIZE - pageOf(code).depth);
    }

    /** Lists the sheets of a run of codes within one page, and returns their number. The array needs a spare place. */
    int list(int first, long span, long[] sheets) {
        Page page = pageOf(first);
        int count = 0;
        for (int offset = 0; offset < Memory.PAGE_BYTES; offset += Memory.LINE_BYTES) {
            long line = page.address + offset;
            int used = used(line);
            for (int place = 0; place < LINE_SLOTS; place++) {
                sheets[count] = slot(line, place);
                // No branch: both comparisons end up in a sign.
                count += (int) (((Integer.toUnsignedLong(codeAt(line, place) - first) - span) & (place - used)) >>> 63);
            }
        }
        for (int at = 0; at < count; at++) {
            sheets[at] = sheetAt(sheets[at]);
        }
        return count;
    }

    private void split(int code) {
        Page full = pageOf(code);
        if (full.depth == MOST_DEPTH) {
            throw new IllegalStateException("the index of listeners is full");
        }
        if (full.depth == depth) {
            Page[] fewer = pages;
            pages = new Page[2 * fewer.length];
            Arrays.setAll(pages, index -> fewer[index / 2]);
            depth++;
        }
        int half = 1 << (depth - full.depth - 1);
        int first = numberOf(code) & -2 * half;
        Arrays.fill(pages, first, first + half, new Page(memory, full.depth + 1));
        Arrays.fill(pages, first + half, first + 2 * half, new Page(memory, full.depth + 1));
        for (int offset = 0; offset < Memory.PAGE_BYTES; offset += Memory.LINE_BYTES) {
            long line = full.address + offset;
            for (int place = 0; place < used(line); place++) {
                int moving = codeAt(line, place);
                pageOf(moving).put(moving, Memory.getInt(slot(line, place), 0));
            }
        }
        splits++;
        memory.giveBack(full.address);
    }

    private Page pageOf(int code) {
        return pages[numberOf(code)];
    }

    private int numberOf(int code) {
        return (int) (Integer.toUnsignedLong(code) >>> (Integer.SIZE - depth));
    }

    /** The top bit of each mark that is the code's, and of no other. */
    private static long compare(long line, int code) {
        long differences = Memory.getLong(line, 0) ^ (code & 0xff) * EACH_BYTE;
        return ~((differences & ~ALL_IN_USE) + ~ALL_IN_USE | differences) & ALL_IN_USE;
    }

    private static boolean isFull(long line) {
        return Memory.getLong(line, 0) < 0;
    }

    private static int used(long line) {
        return Long.bitCount(Memory.getLong(line, 0) & ALL_IN_USE);
    }

    private static long slot(long line, int place) {
        return line + (LINE_SLOTS + place * SLOT_BYTES);
    }

    private static boolean hasCode(long slot, int code) {
        return (Memory.getInt(slot, Integer.BYTES - 1) ^ code) >>> Byte.SIZE == 0;
    }

    private static int codeAt(long line, int place) {
        return (Memory.getInt(slot(line, place), Integer.BYTES - 1) & ~0xff) | Memory.getByte(line + place, 0);
    }
}
