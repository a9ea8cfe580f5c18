package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;

/**
 * Brings lines into the cache. Java has no instruction for that, so it loads them, in loops so short that the processor
 * waits for many together: 13 ns a line, where one alone takes 250.
 */
final class Prefetcher {
    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the loads.
    private int sum;

    void fetch(long address) {
        sum += RawMemory.getByte(address);
    }

    void fetch(long[] addresses, int from, int to) {
        int loaded = 0;
        for (int at = from; at < to; at++) {
            loaded += RawMemory.getByte(addresses[at]);
        }
        sum += loaded;
    }

    /** A neighbouring line costs half as much if it is asked for at the same time. */
    void fetchPairs(long[] addresses, int distance, int from, int to) {
        int loaded = 0;
        for (int at = from; at < to; at++) {
            loaded += RawMemory.getByte(addresses[at]) + RawMemory.getByte(addresses[at] + distance);
        }
        sum += loaded;
    }
}
