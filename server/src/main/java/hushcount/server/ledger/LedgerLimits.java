package hushcount.server.ledger;

import hushcount.server.ledger.files.ShardFiles;

/** The sizes at which a copy's files and its judging do their work. Tests make them tiny, so that few events reach every path. */
public record LedgerLimits(
        hushcount.server.ledger.files.Limits files, hushcount.server.ledger.protocol.Limits judging) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(
            hushcount.server.ledger.files.Limits.DEFAULT, hushcount.server.ledger.protocol.Limits.DEFAULT);

    /** Effects that wait for the disk take heap. */
    private static final long MOST_PENDING_BYTES = 32 << 20;

    private static final long MOST_SPARE_TAIL_BYTES = 64 << 20;

    /**
     * Whether upkeep has fallen so far behind that the shard should take no more events. Effects that no checkpoint has taken in
     * are a debt, since a takeover must replay them.
     */
    boolean isBehind(ShardFiles shard, long slotBytes) {
        return shard.pendingBytes() > MOST_PENDING_BYTES || shard.tailBytes() > MOST_SPARE_TAIL_BYTES + 2 * slotBytes;
    }
}
