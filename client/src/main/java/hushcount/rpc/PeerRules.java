package hushcount.rpc;

import java.security.cert.X509Certificate;
import java.util.List;

/** Whom a peer serves and calls, among those whose certificates it trusts. The answers may change while it runs. */
public interface PeerRules {
    /** Serves them all. */
    PeerRules NONE = new PeerRules() {};

    /** Admits them all too. */
    static PeerRules speaking(WireProtocol protocol) {
        return new PeerRules() {
            @Override
            public WireProtocol protocol() {
                return protocol;
            }
        };
    }

    /** Asked for each connection. */
    default WireProtocol protocol() {
        return WireProtocol.PEER;
    }

    /** Asked for each connection and each request, with the name on the peer's certificate and the chain that it presented. */
    default boolean admits(String name, List<X509Certificate> chain) {
        return true;
    }
}
