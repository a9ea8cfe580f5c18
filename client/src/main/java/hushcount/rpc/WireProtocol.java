package hushcount.rpc;

import hushcount.wire.Program;
import java.util.OptionalInt;

/**
 * What is spoken on a port, with the range of revisions that one end speaks. The caller names its range in the hello, and the server
 * names the newest common revision in the welcome. If there is none, they part.
 */
public record WireProtocol(String title, int oldest, int newest) {
    /** Raise the newest when a message is added, and the oldest when producers of some release can no longer be served. */
    public static final WireProtocol INGEST = new WireProtocol("ingest", 0, 0);

    /** Its revisions are the cluster's levels. */
    public static final WireProtocol PEER = new WireProtocol("peer", Program.LEVELS.oldest(), Program.LEVELS.newest());

    private static final int BITS = 8;
    private static final int MASK = (1 << BITS) - 1;

    /** Without the revisions before that one, as far as any remain. */
    public WireProtocol from(int revision) {
        return new WireProtocol(title, Math.min(Math.max(oldest, revision), newest), newest);
    }

    /** The low byte is the oldest revision, and the high one says how many follow. Releases before 4.0.0 spoke only one. */
    Frame hello(String token) {
        return Frame.of(Frame.HELLO, oldest | (newest - oldest) << BITS, 0, token);
    }

    static Frame welcome(int revision) {
        return Frame.of(Frame.WELCOME, revision, 0, "");
    }

    /** The newest revision that both this end and the sender of a hello or a welcome speak. */
    OptionalInt agreeWith(Frame greeting) {
        WireProtocol other = rangeOf(greeting);
        int common = Math.min(newest, other.newest);
        return common >= Math.max(oldest, other.oldest) ? OptionalInt.of(common) : OptionalInt.empty();
    }

    /** Reads the same at either end, given what this end and the other one are to be called. */
    String mismatch(String self, String other, Frame greeting) {
        WireProtocol theirs = rangeOf(greeting);
        return "%s speaks %s of the %s protocol, and %s (hushcount %s) %s; upgrade %s"
                .formatted(
                        other,
                        theirs.revisions(),
                        title,
                        self,
                        Program.VERSION,
                        revisions(),
                        theirs.newest < oldest ? other : self);
    }

    private WireProtocol rangeOf(Frame greeting) {
        int first = greeting.method & MASK;
        return new WireProtocol(title, first, first + (greeting.method >>> BITS));
    }

    private String revisions() {
        return oldest == newest ? "revision " + oldest : "revisions " + oldest + " to " + newest;
    }
}
