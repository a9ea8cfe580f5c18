package hushcount.server.ledger;

import hushcount.env.Environment;

/**
 * The sizes at which a copy's files and its judging do their work.
 *
 * @param quickOpeningBytes slots of less than this open so quickly that the successor of a large shard is not kept warm
 */
public record LedgerLimits(
        hushcount.server.ledger.files.Limits files,
        hushcount.server.ledger.protocol.Limits judging,
        long quickOpeningBytes) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(
            hushcount.server.ledger.files.Limits.DEFAULT, hushcount.server.ledger.protocol.Limits.DEFAULT, 0);

    private static final int LARGE_PROCESSORS = 8;
    private static final long LARGE_HEAP_BYTES = 3L << 30;

    /** About two slots, since each processor opens its own. */
    private static final long QUICK_BYTES_A_PROCESSOR = 48 << 20;

    /** However many processors there are, a disk needs a second or two for the files of so much; see journal/full-pipeline.md. */
    private static final long MOST_QUICK_BYTES = 1536 << 20;

    /** With these, a few hundred events fill entries, write runs, make checkpoints and halve slots. */
    public static final LedgerLimits TINY = new LedgerLimits(
            new hushcount.server.ledger.files.Limits(1 << 10, 1 << 10, 6 << 10, 4),
            new hushcount.server.ledger.protocol.Limits(1 << 10, 2 << 10, 4, 1 << 10, 16 << 10),
            0);

    public static LedgerLimits of(Environment machine) {
        return isLarge(machine) ? large(machine.processors()) : DEFAULT;
    }

    /** Saves a large machine checkpoints and replays. It has the memory for that, and opens many slots at once after a fault. */
    private static LedgerLimits large(int processors) {
        return new LedgerLimits(
                new hushcount.server.ledger.files.Limits(4 << 20, 32 << 20, 24 << 20, 512, 2),
                new hushcount.server.ledger.protocol.Limits(2 << 20, 8 << 20, 64, 1 << 20, 192 << 20),
                Math.min(processors * QUICK_BYTES_A_PROCESSOR, MOST_QUICK_BYTES));
    }

    /** The limit is lower for a successor that is warm already, so that it does not cool down whenever a checkpoint shrinks a slot. */
    boolean opensQuickly(long neededBytes, boolean isWarm) {
        return neededBytes < (isWarm ? quickOpeningBytes / 2 : quickOpeningBytes);
    }

    static boolean isLarge(Environment machine) {
        return machine.processors() >= LARGE_PROCESSORS && machine.maxHeapBytes() >= LARGE_HEAP_BYTES;
    }
}
