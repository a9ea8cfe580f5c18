package hushcount.rpc;

import java.time.Instant;

/** Whom a server for peers serves, among those whose certificates it trusts. The answers may change while it runs. */
public interface PeerRules {
    /** Serves them all. */
    PeerRules NONE = new PeerRules() {};

    /** Asked for each connection. */
    default WireProtocol protocol() {
        return WireProtocol.PEER;
    }

    /** Asked for each connection and each request, with the name on the caller's certificate and the start of its validity. */
    default boolean admits(String name, Instant validFrom) {
        return true;
    }
}
