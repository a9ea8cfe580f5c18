package hushcount.server.counter.query;

/** The counters have more large reads than they can answer, and have put others before this one. */
public final class OverloadException extends UnavailableException {
    private static final long serialVersionUID = 1;

    public OverloadException() {
        super("it has too many large reads waiting");
    }
}
