package hushcount.cli.send;

import java.util.concurrent.CompletableFuture;

/** What became of all the records that a {@link Destination} had been given when it was flushed. */
public enum Receipt {
    /** Each has a final verdict, and the refused ones are reported. */
    FINAL,
    /** Some have no verdict, or one that a wrong option may have caused, so their source must not forget them. */
    NO_VERDICT,
    /** So many in a row were early that a clock or a zone is wrong. They would count later, and are kept nowhere else. */
    EARLY;

    public CompletableFuture<Receipt> atOnce() {
        return CompletableFuture.completedFuture(this);
    }

    Receipt and(Receipt later) {
        return this == FINAL ? later : this;
    }
}
