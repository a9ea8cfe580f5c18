package hushcount.server.store;

/**
 * The most heap that the queues on the events' way may take, in bytes. Each limit holds for all of a node's shards together, since
 * limits for each shard would add up to more than the heap once shards have split.
 */
public record HeapShares(long heap) {
    /** Producers' requests that have no answer yet. Beyond it they are told that the node is busy. */
    public long requests() {
        return heap / 16;
    }

    /** Judged entries that wait for room in their logs. Beyond it the rest of a round gets {@code retry}. */
    public long heldBackEntries() {
        return heap / 32;
    }

    /** Logged entries that a slow follower or machine has yet to take. The rest are read back from the disk. */
    public long cachedEntries() {
        return heap / 12;
    }

    /** Effects that are in no file yet. Beyond it a copy writes its own before it applies more. */
    public long unwrittenEffects() {
        return heap / 8;
    }

    /** Effects that are kept for slots which are being opened in the background. Beyond it those openings are given up. */
    public long effectsForOpenings() {
        return heap / 32;
    }

    /** The rows of events that are ahead of the clock, which wait for their minute. Beyond it further such events get {@code retry}. */
    public long rowsAhead() {
        return heap / 8;
    }

    /** Rows that are on their way to the counters, or wait to be counted. The more ledgers there are, the shorter each answer is. */
    public long uncountedRows() {
        return heap / 8;
    }

    /** The same for the rows that a relay fetches for its cell. */
    public long relayedRows() {
        return heap / 16;
    }

    /** What a relay keeps of those for the nodes that ask later. */
    public long cachedRows() {
        return Math.min(heap / 32, 32 << 20);
    }

    /** Applied entries that wait for the judging threads. Beyond it followers let their slots go, and so need not replay. */
    public long entriesToReplay() {
        return heap / 20;
    }
}
