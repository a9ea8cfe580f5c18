package hushcount.server.raft;

/** The leader has too much waiting to commit. The entry was not logged, and may be proposed again. */
public final class BusyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BusyException(long groupId) {
        super("group " + groupId + " has too many entries waiting to commit", null, false, false);
    }
}
