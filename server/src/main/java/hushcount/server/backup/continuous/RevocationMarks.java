package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * The store's record of revoked tokens: an empty object for each, named by a hash with the cluster's secret. Unlike the controller's
 * file, nodes can read it, so a cluster that was put back ends those tokens again without waiting for a restore.
 */
record RevocationMarks(Genesis genesis) {
    private static final String FOLDER = "revoked/";

    void record(Bucket bucket, ControllerState state) throws IOException {
        Set<String> marked = bucket.list(FOLDER).keySet();
        for (String fingerprint : new Revocations(state).fingerprints()) {
            if (!marked.contains(nameOf(fingerprint))) {
                bucket.put(nameOf(fingerprint), new byte[0]);
            }
        }
    }

    /** Operators' tokens are left to the restore, which takes one, and which alone can bring their successors back. */
    List<Token> revivedAmong(List<Token> tokens, Bucket bucket) throws IOException {
        Set<String> marked = bucket.list(FOLDER).keySet();
        return tokens.stream()
                .filter(token ->
                        token.role() != Role.OPERATOR && marked.contains(nameOf(Revocations.fingerprint(token))))
                .toList();
    }

    private String nameOf(String fingerprint) {
        return FOLDER + ReleaseMarks.signed("revoked " + fingerprint, genesis);
    }
}
