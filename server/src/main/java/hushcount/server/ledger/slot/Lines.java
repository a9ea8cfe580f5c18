package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * Cache lines that will soon be needed. Java has no instruction to prefetch, so this loads them, in a loop so short that
 * the processor waits for many at once. A line then costs about a tenth of what it does alone.
 */
final class Lines {
    /** If this were final, the JIT could prove that a short loop never reaches it, and would drop that loop's loads. */
    @SuppressWarnings("FieldCanBeFinal")
    private static int impossibleSum = Integer.MIN_VALUE;

    private final long[] addresses;
    private int count;

    Lines(int capacity) {
        addresses = new long[capacity];
    }

    void add(long address) {
        addresses[count++] = address;
    }

    void add(long first, long second) {
        int at = count;
        addresses[at] = first;
        addresses[at + 1] = second;
        count = at + 2;
    }

    /** Fetches early if so many more would not fit. */
    void makeRoom(int more) {
        if (count + more > addresses.length) {
            fetch();
        }
    }

    /** Loads the lines that were added, and forgets them. */
    void fetch() {
        int loaded = 0;
        for (int at = 0; at < count; at++) {
            loaded += RawMemory.getByte(addresses[at]);
        }
        keep(loaded);
        count = 0;
    }

    /** Loads a stretch of memory. That also pays before it is written, since a store that misses the cache holds up all later ones. */
    static void fetchAll(long address, int bytes) {
        int loaded = 0;
        for (int at = 0; at < bytes; at += RawMemory.LINE_BYTES) {
            loaded += RawMemory.getByte(address + at);
        }
        keep(loaded);
    }

    /** The JIT drops loads whose values go nowhere, and a field of an object that does not escape is nowhere. */
    private static void keep(int loaded) {
        if (loaded == impossibleSum) {
            throw new AssertionError("too few bytes are loaded for this sum");
        }
    }
}
