package hushcount.server.config;

/** What a token may do. An operator may also read. */
public enum Role {
    INGEST,
    ANALYST,
    OPERATOR
}
