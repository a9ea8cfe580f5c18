package hushcount.client;

/**
 * Rations small requests, which cost a server as much as hundreds of events. An idle client has credit to reach every
 * node at once. A busy one earns a request every 12 ms, so its batches grow instead, or sooner if that would take too long
 * to reach every node.
 */
final class Pacer {
    static final int WORTHWHILE_EVENTS = 512;

    private static final long MOST_MICROS_PER_REQUEST = 12_000;
    private static final int SMALLEST_BURST = 16;
    /** A round of all nodes, or in a large cluster of all cells, takes this long at most. */
    private static final long ROUND_MICROS = 270_000;

    private long microsPerRequest;
    private long burstMicros;
    private long spentThroughMicros = Long.MIN_VALUE;

    static boolean reachesAllWithin(int nodes, long millis) {
        return nodes * MOST_MICROS_PER_REQUEST <= millis * 1000;
    }

    void setNodes(int nodes) {
        microsPerRequest = Math.min(MOST_MICROS_PER_REQUEST, ROUND_MICROS / nodes);
        burstMicros = Math.max(nodes, SMALLEST_BURST) * microsPerRequest;
    }

    /** Offer the requests that have waited longest first. */
    boolean admits(int events, long nowMillis) {
        return events >= WORTHWHILE_EVENTS || trySpend(nowMillis);
    }

    private boolean trySpend(long nowMillis) {
        long now = nowMillis * 1000;
        long through = Math.max(spentThroughMicros, now - burstMicros) + microsPerRequest;
        if (through > now) {
            return false;
        }
        spentThroughMicros = through;
        return true;
    }
}
