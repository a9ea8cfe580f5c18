package hushcount.server.ledger.slot;

/**
 * Cache lines that will soon be needed. Java has no instruction to prefetch, so this loads them, in a loop so short that
 * the processor waits for many at once. A line then costs about a tenth of what it does alone.
 */
final class Lines {
    private final long[] addresses;
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int sum;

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
            loaded += Memory.getByte(addresses[at]);
        }
        sum += loaded;
        count = 0;
    }
}
