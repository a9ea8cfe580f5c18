package hushcount.server.raft.standing;

/** How far the restart gate lets a replica take part in its group. */
public enum GateState {
    /** Refuses votes and entries. */
    NO_FLOOR(0),
    /** Takes entries, and votes for candidates that reach the floor, but does not stand itself. */
    BELOW_FLOOR(1),
    OPEN(2);

    final int code;

    GateState(int code) {
        this.code = code;
    }

    static GateState of(int code) {
        return values()[code];
    }
}
