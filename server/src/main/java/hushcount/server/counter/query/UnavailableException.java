package hushcount.server.counter.query;

/** No copy of some shard could answer just now. The message is for operators: analysts must not see it. */
public final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message);
    }
}
