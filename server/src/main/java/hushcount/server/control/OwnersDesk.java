package hushcount.server.control;

import hushcount.server.identity.Token;
import hushcount.server.tls.OwnersProof;
import hushcount.server.tls.OwnersProof.Challenge;
import hushcount.server.tls.OwnersProof.Purpose;
import hushcount.server.view.Progress;
import java.security.PublicKey;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Judges {@link OwnersProof}s on the controller's leader. The nonce is random and only in memory, so no copy, rollback or rehearsal of
 * the cluster shares it. It ends with the halt, and when a proof has used it to stand in for a token, so that proof serves one request.
 */
final class OwnersDesk {
    private final String cluster;
    private final PublicKey authority;
    private boolean open;
    private @Nullable Challenge challenge;

    OwnersDesk(String cluster, PublicKey authority) {
        this.cluster = cluster;
        this.authority = authority;
    }

    /** Must be told of every change. */
    synchronized void follow(Progress progress) {
        open = progress.mayLackTokens();
        if (!open) {
            challenge = null;
        }
    }

    /** All callers get the same one, so strangers can neither fill the memory nor displace the owner's. */
    synchronized Optional<Challenge> challenge() {
        if (open && challenge == null) {
            challenge = new Challenge(cluster, Token.newSecret());
        }
        return Optional.ofNullable(challenge);
    }

    /** A claim ends the wait that it answers, so it cannot serve twice. */
    synchronized boolean provesClaim(String proof) {
        return answers(proof, Purpose.CLAIM);
    }

    synchronized boolean standsIn(String proof) {
        boolean holds = answers(proof, Purpose.STAND_IN);
        if (holds) {
            challenge = null;
        }
        return holds;
    }

    private boolean answers(String proof, Purpose purpose) {
        return challenge != null && OwnersProof.holds(proof, authority, challenge, purpose);
    }
}
