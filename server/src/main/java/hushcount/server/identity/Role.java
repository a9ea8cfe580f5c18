package hushcount.server.identity;

/** What a token may do. An operator may also do what an analyst or a monitor may. */
public enum Role {
    INGEST,
    ANALYST,
    /** May read {@code /metrics}, and nothing else. */
    MONITOR,
    OPERATOR
}
