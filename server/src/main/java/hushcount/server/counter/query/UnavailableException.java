package hushcount.server.counter.query;

/** No copy of some shard could answer just now. The message is for operators: analysts must not see it. */
public sealed class UnavailableException extends RuntimeException permits OverloadException {
    private static final long serialVersionUID = 1;

    public UnavailableException(String message) {
        super(message);
    }
}
