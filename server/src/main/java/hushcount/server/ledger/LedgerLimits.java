package hushcount.server.ledger;

/** The sizes at which a copy's files and its judging do their work. */
public record LedgerLimits(
        hushcount.server.ledger.files.Limits files, hushcount.server.ledger.protocol.Limits judging) {
    public static final LedgerLimits DEFAULT = new LedgerLimits(
            hushcount.server.ledger.files.Limits.DEFAULT, hushcount.server.ledger.protocol.Limits.DEFAULT);

    /** With these, a few hundred events fill entries, write runs, make checkpoints and halve slots. */
    public static final LedgerLimits TINY = new LedgerLimits(
            new hushcount.server.ledger.files.Limits(1 << 10, 1 << 10, 6 << 10, 4),
            new hushcount.server.ledger.protocol.Limits(1 << 10, 2 << 10, 4, 1 << 10));
}
