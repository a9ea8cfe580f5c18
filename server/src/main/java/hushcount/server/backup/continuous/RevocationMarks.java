package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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

    /** The last operator token that never expires is left to the restore, which alone can bring its successor back. */
    List<Token> revivedAmong(List<Token> tokens, Bucket bucket) throws IOException {
        Set<String> marked = bucket.list(FOLDER).keySet();
        List<Token> revived = tokens.stream()
                .filter(token -> marked.contains(nameOf(Revocations.fingerprint(token))))
                .collect(Collectors.toCollection(ArrayList::new));
        List<Token> lasting = tokens.stream().filter(Token::operatesForEver).toList();
        if (!lasting.isEmpty() && revived.containsAll(lasting)) {
            revived.remove(lasting.getLast());
        }
        return revived;
    }

    private String nameOf(String fingerprint) {
        return FOLDER + ReleaseMarks.signed("revoked " + fingerprint, genesis);
    }
}
