package hushcount.env;

/**
 * The moments of the wall clock at which steady streams of events move on. Clients, gateways and leaders all gather events
 * into fewer messages. On a common beat an event waits once for all three, and not at each in turn. Only speed depends on
 * the clocks' agreement.
 */
public final class Beat {
    /** Just under the gap between Raft's heartbeats, so that a busy shard needs none. */
    public static final long GAP_MILLIS = 160;

    private Beat() {}

    /** From 1 to a whole gap. */
    public static long untilNextMillis(long wallMillis) {
        return GAP_MILLIS - Math.floorMod(wallMillis, GAP_MILLIS);
    }
}
