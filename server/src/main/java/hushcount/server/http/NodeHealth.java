package hushcount.server.http;

import hushcount.server.identity.Token;
import java.util.List;

/** What a node can say about itself without the controller. No method waits for another node. */
public interface NodeHealth {
    /** Whether its replicas have caught up after its start. */
    boolean isReady();

    /** What is wrong with its memory, disk or clock, as fixed words that anyone may read. */
    List<String> warnings();

    /** The same in full, and what its replicas wait for, for the operator. */
    List<String> problems();

    /** Whether a ledger that it leads has lately kept events waiting. */
    default boolean strainsForVerdicts() {
        return false;
    }

    List<String> controllerMembers();

    /** For while it has no view. One may have been revoked since. */
    List<Token> lastKnownTokens();
}
