package hushcount.server.http;

import hushcount.server.admin.Impairment;
import hushcount.server.identity.Token;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a node can say about itself without the controller. No method blocks. */
public interface NodeHealth {
    /** Whether its replicas have caught up after its start. */
    boolean isReady();

    /** Whether one of its ledger replicas has failed, and could not start again. */
    boolean hasStoppedLedger();

    /** Why a scheduler should count it as down. It asks its peers, for a second at most. */
    CompletableFuture<Set<Impairment>> impairmentsToDeclare();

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
