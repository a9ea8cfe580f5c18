package hushcount.client;

/**
 * Rations small requests, which cost a server as much as hundreds of events. An idle client has credit to reach every
 * node at once. A busy one earns a request every 10 ms, so its batches grow instead.
 */
final class Pacer {
    private static final long MILLIS_PER_REQUEST = 10;
    private static final int WORTHWHILE_EVENTS = 512;
    private static final long LONGEST_WAIT_MILLIS = 250;
    private static final int SMALLEST_BURST = 16;

    private long burstMillis;
    private long spentThroughMillis = Long.MIN_VALUE;

    Pacer(int nodes) {
        setNodes(nodes);
    }

    void setNodes(int nodes) {
        burstMillis = Math.max(nodes, SMALLEST_BURST) * MILLIS_PER_REQUEST;
    }

    boolean admits(int events, long waitingSinceMillis, long now) {
        return events >= WORTHWHILE_EVENTS || trySpend(now) || now - waitingSinceMillis >= LONGEST_WAIT_MILLIS;
    }

    boolean trySpend(long now) {
        long through = Math.max(spentThroughMillis, now - burstMillis) + MILLIS_PER_REQUEST;
        if (through > now) {
            return false;
        }
        spentThroughMillis = through;
        return true;
    }
}
