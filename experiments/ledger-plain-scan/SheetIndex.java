package hushcount.server.ledger.table;

import java.util.Arrays;

/**
 * Finds a sheet by its listener's 96 bits and its part number. These are hashed to a code of 32 bits, whose high bits pick
 * a page and whose low bits pick where in it to probe. A slot holds a code above a reference, or 0. A page that fills is
 * split alone, from its slots alone, so growing never pauses and leaves no garbage.
 */
final class SheetIndex {
    /** In place of a slot's address. */
    static final long ABSENT = 0;

    static final int PAGE_SLOTS = Memory.PAGE_BYTES / Long.BYTES;
    private static final int MOST_IN_PAGE = PAGE_SLOTS / 16 * 13;
    private static final int MOST_DEPTH = Integer.SIZE - Integer.numberOfTrailingZeros(PAGE_SLOTS);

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

        long put(long entry) {
            int place = codeIn(entry);
            while (Memory.getLong(slot(place)) != 0) {
                place++;
            }
            Memory.putLong(slot(place), entry);
            count++;
            return slot(place);
        }

        long slot(int place) {
            return address + (place & PAGE_SLOTS - 1) * (long) Long.BYTES;
        }
    }

    private final Memory memory;
    private final long salt;
    private Page[] pages;
    private int depth;

    SheetIndex(Memory memory, long salt) {
        this.memory = memory;
        this.salt = salt;
        this.pages = new Page[] {new Page(memory, 0)};
    }

    /** Producers choose both hash and tag. With the hash alone, one that never varied it would make searches scans. */
    int code(long hash, int tag, int part) {
        return Scramble.spread((hash ^ salt) + ((long) part << Integer.SIZE ^ tag) * 0x9e3779b97f4a7c15L, 0);
    }

    int codeOf(long sheet) {
        return code(Sheet.hash(sheet), Sheet.tag(sheet), Sheet.part(sheet));
    }

    /** The slot at which a search starts. */
    long home(int code) {
        return pageOf(code).slot(code);
    }

    /** The sheet's slot, which stays valid until the next {@link #add}, or {@link #ABSENT}. */
    long find(long hash, int tag, int part) {
        int code = code(hash, tag, part);
        Page page = pageOf(code);
        for (int place = code; ; place++) {
            long entry = Memory.getLong(page.slot(place));
            if (entry == 0) {
                return ABSENT;
            }
            if (codeIn(entry) == code) {
                long sheet = memory.addressOf((int) entry);
                if (Sheet.hash(sheet) == hash && Sheet.tag(sheet) == tag && Sheet.part(sheet) == part) {
                    return page.slot(place);
                }
            }
        }
    }

    /** The first sheet with this code, or one of zeros. It reads no sheet. */
    long guess(int code) {
        Page page = pageOf(code);
        for (int place = code; ; place++) {
            long entry = Memory.getLong(page.slot(place));
            if (entry == 0 || codeIn(entry) == code) {
                return memory.addressOf((int) entry);
            }
        }
    }

    long sheetAt(long slot) {
        return memory.addressOf(Memory.getInt(slot));
    }

    void point(long slot, long sheet) {
        Memory.putInt(slot, memory.referenceTo(sheet));
    }

    /** Enters a sheet that is not there yet, and returns its slot. */
    long add(long sheet) {
        int code = codeOf(sheet);
        while (pageOf(code).count == MOST_IN_PAGE) {
            split(code);
        }
        return pageOf(code).put((long) code << Integer.SIZE | Integer.toUnsignedLong(memory.referenceTo(sheet)));
    }

    /** How many codes the page of this one covers. */
    long span(int code) {
        return 1L << Integer.SIZE - pageOf(code).depth;
    }

    /** Lists the sheets of a run of codes within one page, and returns their number. */
    int list(int first, long span, long[] sheets) {
        Page page = pageOf(first);
        int count = 0;
        for (int place = 0; place < PAGE_SLOTS; place++) {
            long entry = Memory.getLong(page.slot(place));
            sheets[count] = entry;
            count += entry != 0 & Integer.toUnsignedLong(codeIn(entry) - first) < span ? 1 : 0;
        }
        for (int index = 0; index < count; index++) {
            sheets[index] = memory.addressOf((int) sheets[index]);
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
        int half = 1 << depth - full.depth - 1;
        int first = numberOf(code) & -2 * half;
        Arrays.fill(pages, first, first + half, new Page(memory, full.depth + 1));
        Arrays.fill(pages, first + half, first + 2 * half, new Page(memory, full.depth + 1));
        for (int place = 0; place < PAGE_SLOTS; place++) {
            long entry = Memory.getLong(full.slot(place));
            if (entry != 0) {
                pageOf(codeIn(entry)).put(entry);
            }
        }
        memory.giveBack(full.address);
    }

    private Page pageOf(int code) {
        return pages[numberOf(code)];
    }

    private int numberOf(int code) {
        return (int) (Integer.toUnsignedLong(code) >>> Integer.SIZE - depth);
    }

    private static int codeIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
