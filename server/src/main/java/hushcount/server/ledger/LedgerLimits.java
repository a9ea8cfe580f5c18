package hushcount.server.ledger;

import hushcount.server.ledger.files.ShardFiles;

/** The sizes at which a copy's files and its judging do their work. */
public record LedgerLimits(
        hushcount.server.ledger.files.Limits files, hushcount.server.ledger.protocol.Limits judging) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(
            hushcount.server.ledger.files.Limits.DEFAULT, hushcount.server.ledger.protocol.Limits.DEFAULT);

    /** With these, a few hundred events fill entries, write runs, make checkpoints and halve slots. */
    public static final LedgerLimits TINY = new LedgerLimits(
            new hushcount.server.ledger.files.Limits(1 << 10, 1 << 10, 6 << 10, 4),
            new hushcount.server.ledger.protocol.Limits(1 << 10, 2 << 10, 4));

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
