package hushcount.server.ledger;

import hushcount.env.Environment;

/** The sizes at which a copy's files and its judging do their work. */
public record LedgerLimits(
        hushcount.server.ledger.files.Limits files, hushcount.server.ledger.protocol.Limits judging) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(
            hushcount.server.ledger.files.Limits.DEFAULT, hushcount.server.ledger.protocol.Limits.DEFAULT);

    private static final int LARGE_PROCESSORS = 8;
    private static final long LARGE_HEAP_BYTES = 3L << 30;

    /** Saves a large machine checkpoints and replays. It has the memory for that, and opens many slots at once after a fault. */
    private static final LedgerLimits LARGE = new LedgerLimits(
            new hushcount.server.ledger.files.Limits(4 << 20, 32 << 20, 24 << 20, 512, 2),
            new hushcount.server.ledger.protocol.Limits(2 << 20, 8 << 20, 64, 1 << 20));

    /** With these, a few hundred events fill entries, write runs, make checkpoints and halve slots. */
    public static final LedgerLimits TINY = new LedgerLimits(
            new hushcount.server.ledger.files.Limits(1 << 10, 1 << 10, 6 << 10, 4),
            new hushcount.server.ledger.protocol.Limits(1 << 10, 2 << 10, 4, 1 << 10));

    public static LedgerLimits of(Environment machine) {
        return isLarge(machine) ? LARGE : DEFAULT;
    }

    static boolean isLarge(Environment machine) {
        return machine.processors() >= LARGE_PROCESSORS && machine.maxHeapBytes() >= LARGE_HEAP_BYTES;
    }
}
