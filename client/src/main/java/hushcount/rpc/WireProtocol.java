package hushcount.rpc;

import hushcount.wire.Program;

/** What is spoken on a port. Both ends name their revision in the greeting, and part unless it is the same. */
public enum WireProtocol {
    /** Raise it when a producer of the last release could no longer be served. */
    INGEST("ingest", 0),
    /** Raise it in each release that changes a message between nodes, or what a log entry means. */
    PEER("peer", 2);

    private final String title;
    private final int revision;

    WireProtocol(String title, int revision) {
        this.title = title;
        this.revision = revision;
    }

    /** A hello or a welcome. */
    Frame greeting(int type, String text) {
        return Frame.of(type, revision, 0, text);
    }

    boolean accepts(Frame greeting) {
        return greeting.method == revision;
    }

    /** Reads the same at either end, given what this end and the other one are to be called. */
    String mismatch(String self, String other, Frame greeting) {
        return "%s speaks revision %d of the %s protocol, and %s (hushcount %s) revision %d; upgrade %s"
                .formatted(
                        other,
                        greeting.method,
                        title,
                        self,
                        Program.VERSION,
                        revision,
                        greeting.method < revision ? other : self);
    }
}
