package hushcount.server.ledger;

/** Keeps room on the node's disk for snapshots that come from other nodes. */
interface SnapshotRoom {
    /** Whether a snapshot of that size may be copied. Its room is kept until the copy has ended. */
    boolean admitsCopy(int shard, long bytes, long replacedBytes);

    void copyEnded(int shard);
}
