package hushcount.client;

/** The client cannot go on, for a reason that retrying would not mend, such as a revoked token. */
public final class IngestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    IngestException(String message) {
        super(message);
    }

    IngestException(String message, Throwable cause) {
        super(message, cause);
    }
}
