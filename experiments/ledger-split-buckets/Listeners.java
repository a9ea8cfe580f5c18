package hushcount.server.ledger.table;

import java.util.Arrays;

/** A day's listeners, numbered in order of arrival and found by their 96-bit hash. Each has a record that never moves. */
final class Listeners {
    /** Its record stays all zeros, like that of a listener with no events. */
    static final int NONE = 0;

    // A record is half a cache line.
    static final int HASH = 0;
    static final int CAP_STATE = 8;
    static final int TAG = 16;
    static final int IDS = 20;
    static final int KEYS = 24;
    static final int IDS_DEPTH = 28;
    static final int KEYS_DEPTH = 29;
    private static final int RECORD_BYTES = 32;

    private static final int PAGE_BITS = 10;
    // A slot of the index holds a listener's number, below some bits of its hash.
    private static final int NUMBER_MASK = (1 << 26) - 1;

    private final Memory memory;
    private final long salt;
    private long[] pages = new long[8];
    private int[] index = new int[1 << 10];
    private int count = 1;

    Listeners(Memory memory, long salt) {
        this.memory = memory;
        this.salt = salt;
        pages[0] = memory.allocate(RECORD_BYTES << PAGE_BITS);
    }

    /** The number that the next listener will get. */
    int end() {
        return count;
    }

    long indexBytes() {
        return (long) index.length * Integer.BYTES;
    }

    long record(int number) {
        return pages[number >>> PAGE_BITS] + (long) (number & (1 << PAGE_BITS) - 1) * RECORD_BYTES;
    }

    int find(long hash, int tag) {
        long scrambled = scramble(hash, tag);
        for (int slot = home(scrambled); index[slot] != 0; slot = next(slot)) {
            if (resembles(index[slot], scrambled)) {
                int number = index[slot] & NUMBER_MASK;
                long record = record(number);
                if (Memory.getLong(record + HASH) == hash && Memory.getInt(record + TAG) == tag) {
                    return number;
                }
            }
        }
        return NONE;
    }

    /** Loads the slot at which a search starts, for its effect on the cache. */
    int touchSlot(long hash, int tag) {
        return index[home(scramble(hash, tag))];
    }

    /** What {@link #find} most likely answers, from the index alone. */
    int guess(long hash, int tag) {
        long scrambled = scramble(hash, tag);
        int slot = home(scrambled);
        while (index[slot] != 0 && !resembles(index[slot], scrambled)) {
            slot = next(slot);
        }
        return index[slot] & NUMBER_MASK;
    }

    /** Adds a listener that is not there yet. */
    int add(long hash, int tag) {
        int page = count >>> PAGE_BITS;
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, 2 * page);
        }
        if (pages[page] == 0) {
            pages[page] = memory.allocate(RECORD_BYTES << PAGE_BITS);
        }
        if (count > index.length / 4 * 3) {
            index = new int[2 * index.length];
            for (int number = 1; number < count; number++) {
                enter(number);
            }
        }
        Memory.putLong(record(count) + HASH, hash);
        Memory.putInt(record(count) + TAG, tag);
        enter(count);
        return count++;
    }

    private void enter(int number) {
        long scrambled = scramble(Memory.getLong(record(number) + HASH), Memory.getInt(record(number) + TAG));
        int slot = home(scrambled);
        while (index[slot] != 0) {
            slot = next(slot);
        }
        index[slot] = ((int) scrambled & ~NUMBER_MASK) | number;
    }

    /** Producers choose both parts. With the hash alone, one that never varied it would make every search a scan. */
    private long scramble(long hash, int tag) {
        return Scramble.of((hash ^ salt) + tag * 0x9e3779b97f4a7c15L);
    }

    private static boolean resembles(int entry, long scrambled) {
        return ((entry ^ (int) scrambled) & ~NUMBER_MASK) == 0;
    }

    private int home(long scrambled) {
        return (int) (scrambled >>> Integer.SIZE) & index.length - 1;
    }

    private int next(int slot) {
        return slot + 1 & index.length - 1;
    }
}
