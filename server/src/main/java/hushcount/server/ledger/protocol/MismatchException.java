package hushcount.server.ledger.protocol;

/** A committed entry contradicts itself or the shard's state. No copy may go past it, so its minute is never released. */
public final class MismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MismatchException(String what) {
        super("a ledger entry fails its check: " + what);
    }
}
