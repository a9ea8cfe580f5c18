package hushcount.server.counter.file;

/** Stored bytes are not those that were written. Another copy of the shard may have them. */
public final class DamageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamageException(String what) {
        super(what);
    }
}
