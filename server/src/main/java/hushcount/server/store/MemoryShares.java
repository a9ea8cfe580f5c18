package hushcount.server.store;

/** How a node divides its machine's memory, in bytes. The heap takes a quarter, and the page cache what is left. */
public record MemoryShares(long machine) {
    private static final long MOST_HEAP_BYTES = 30L << 30;

    /** The JVM's own memory, and the buffers and workspaces outside the heap. Measured on busy nodes; see journal/excerpts.md. */
    private static final long MOST_OVERHEAD_BYTES = 768 << 20;

    /** What leaders' slots and the counters can count on once load has made the heap grow to its limit. That is 41% of 4 GiB, and 54% from 16 GiB on. */
    public long roomWhenBusy() {
        long besidesTables = Math.min(machine / 4, MOST_HEAP_BYTES) + Math.min(machine / 3, MOST_OVERHEAD_BYTES);
        return Math.min(listenersAndCounters() - margin(), wholeNode() - margin() + lentToLeaders() - besidesTables);
    }

    /** From here on, the counters' pages that may be paged out come from a scratch file. */
    public long countersBeforeSpilling() {
        return machine / 6;
    }

    /** From here on the node refuses events. Rows that are on their way must still fit. */
    public long countersBeforeRefusing() {
        return machine / 3;
    }

    /** From here on a counter shard that needs a page stops, before the system kills the node. */
    public long countersAtMost() {
        return machine / 5 * 2;
    }

    /** Self-set caps keep the listeners that a node leads within this. Half as much again nearly fits when a zone fails. */
    public long plannedForListeners() {
        return roomWhenBusy() / 13 * 9;
    }

    /** Followers' slots leave this much free below the nearest limit, and so do copies that move to the node. */
    public long margin() {
        return machine / 8;
    }

    /** The part of the {@link #margin} that leaders' slots may use. They give it back within a second when it is needed. */
    public long lentToLeaders() {
        return margin() / 4 * 3;
    }

    /** The effects that all copies' checkpoints may be behind by. They lie on the disk, but the state that they belong to grows with memory. */
    public long overdueEffects() {
        return machine / 4;
    }

    /**
     * A ledger shard splits beyond this, so that a dead node's leads can be shared out. A full node then leads four shards. More would
     * fail over sooner, but each has a fixed cost all day; see journal/splits.md.
     */
    public long largestLead() {
        return machine / 8;
    }

    /** From here on the node refuses events, or it would soon be killed, and again after each restart. */
    public long listenersAndCounters() {
        return machine / 3 * 2;
    }

    /** The same for all that the node uses. The system and the node's own mapped code need the rest. */
    public long wholeNode() {
        return machine / 8 * 7;
    }

    /** How far a load that its shard cannot do without may go beyond {@link #wholeNode}. */
    public long lastResort() {
        return machine / 16;
    }
}
