package hushcount.server.backup.continuous;

import hushcount.server.bucket.Bucket;
import hushcount.server.control.state.ControllerState;
import hushcount.server.control.state.Revocations;
import hushcount.server.identity.Genesis;
import hushcount.server.identity.Token;
import hushcount.server.peer.AddressBook;
import hushcount.server.view.Roster;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The store's record of revoked tokens: an empty object for each, named by a hash with the cluster's secret. Unlike the controller's
 * file, nodes can read it, so a cluster that was put back ends those tokens again without waiting for a restore. The same goes for the
 * time before which join secrets are retired.
 */
record RevocationMarks(Genesis genesis) {
    private static final String FOLDER = "revoked/";
    private static final String JOIN_SECRETS = FOLDER + "join-secrets.";
    private static final Pattern RETIREMENT = Pattern.compile(Pattern.quote(JOIN_SECRETS) + "(\\d{1,15})\\..*");

    void record(Bucket bucket, ControllerState state) throws IOException {
        Set<String> marked = bucket.list(FOLDER).keySet();
        for (String fingerprint : new Revocations(state).fingerprints()) {
            if (!marked.contains(nameOf(fingerprint))) {
                bucket.put(nameOf(fingerprint), new byte[0]);
            }
        }
        Instant retired = state.topology().roster().certifiedFrom().get(AddressBook.JOIN_SECRETS);
        if (retired != null && !marked.contains(nameOf(retired))) {
            bucket.put(nameOf(retired), new byte[0]);
        }
    }

    /** A time before which join secrets were retired, if the roster has forgotten it. One in the future would shut out every new secret. */
    Optional<Instant> retirementForgottenBy(Roster roster, Bucket bucket, Instant now) throws IOException {
        Instant known = roster.certifiedFrom().getOrDefault(AddressBook.JOIN_SECRETS, Instant.MIN);
        Set<String> marked = bucket.list(JOIN_SECRETS).keySet();
        return marked.stream()
                .map(RETIREMENT::matcher)
                .filter(Matcher::matches)
                .map(name -> Instant.ofEpochMilli(Long.parseLong(name.group(1))))
                .filter(time -> marked.contains(nameOf(time)) && time.isAfter(known) && !time.isAfter(now))
                .max(Comparator.naturalOrder());
    }

    private String nameOf(Instant retired) {
        long millis = retired.toEpochMilli();
        return JOIN_SECRETS + millis + "." + ReleaseMarks.signed("join secrets before " + millis, genesis);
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
