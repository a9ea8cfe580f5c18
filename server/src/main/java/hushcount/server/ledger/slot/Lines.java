package hushcount.server.ledger.slot;

import hushcount.server.store.RawMemory;

/**
 * Cache lines that will soon be needed. Java has no instruction to prefetch, so this loads them, in a loop so short that
 * the processor waits for many at once. A line then costs about a tenth of what it does alone.
 */
final class Lines {
    private final long[] addresses;
    private int count;

    Lines(int capacity) {
        addresses = new long[capacity];
    }

    void add(long address) {
        addresses[count++] = address;
    }

    /** Loads the lines that were added, and forgets them. */
    void fetch() {
        int loaded = 0;
        for (int at = 0; at < count; at++) {
            loaded += RawMemory.getByte(addresses[at]);
        }
        // The JIT drops loads whose values go nowhere, and a field of an object that does not escape is nowhere.
        if (loaded == Integer.MIN_VALUE) {
            throw new AssertionError("too few bytes are loaded for this sum");
        }
        count = 0;
    }
}
