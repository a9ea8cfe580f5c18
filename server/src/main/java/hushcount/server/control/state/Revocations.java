package hushcount.server.control.state;

import hushcount.server.identity.Grant;
import hushcount.server.identity.Token;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The secrets of all tokens that were ever revoked. The set only grows, and a restore merges it by union. The state holds a
 * fingerprint of each, and the log carries only new ones. Releases before 5.0.0 listed whole tokens in the policy, which the next change converts.
 */
public final class Revocations {
    /** 64 bits. A collision only refuses a new token. */
    private static final int FINGERPRINT_DIGITS = 16;

    private final ControllerState state;
    private final Set<String> listed;

    public Revocations(ControllerState state) {
        this.state = state;
        listed = fingerprintsOf(
                inForce(state.policy().revokedTokens(), state.topology().tokens()));
    }

    /** Release 4 let a revoked secret serve for another token. Such a token is left working. */
    public static List<Token> inForce(List<Token> revoked, List<Token> working) {
        Map<String, Token> bySecret = working.stream().collect(Collectors.toMap(Token::sha256, Token::setApart));
        return revoked.stream()
                .filter(token -> !bySecret.containsKey(token.sha256())
                        || token.setApart().equals(bySecret.get(token.sha256())))
                .toList();
    }

    public boolean contains(Token token) {
        String fingerprint = fingerprint(token);
        return state.revoked().contains(fingerprint) || listed.contains(fingerprint);
    }

    public Set<String> fingerprints() {
        return Stream.concat(state.revoked().stream(), listed.stream()).collect(Collectors.toSet());
    }

    /** The state that knows of these too. Taking them out of the topology is left to the caller. */
    public ControllerState add(List<Token> tokens, Collection<String> fingerprints) {
        Set<String> more = new TreeSet<>(fingerprints);
        more.addAll(listed);
        more.addAll(fingerprintsOf(tokens));
        return state.policy().revokedTokens().isEmpty() && state.revoked().containsAll(more)
                ? state
                : state.withRevoked(more).with(state.policy().withRevokedTokens(List.of()));
    }

    /** As {@link #add}, but a working token to which release 4 gave the secret of one of {@code tokens} is left working. */
    public ControllerState addRestored(List<Token> tokens, Collection<String> fingerprints) {
        Set<Token> named =
                tokens.stream().map(token -> shortened(token).setApart()).collect(Collectors.toSet());
        List<Token> others = state.topology().tokens().stream()
                .filter(token -> !named.contains(shortened(token).setApart()))
                .toList();
        return add(inForce(tokens, others), fingerprints);
    }

    private static Token shortened(Token token) {
        return token.granted(Grant.USUAL).forGroup(null);
    }

    private static Set<String> fingerprintsOf(List<Token> tokens) {
        return tokens.stream().map(Revocations::fingerprint).collect(Collectors.toSet());
    }

    /** Hashed again, since a program may make up the hashes of its groups' tokens, and those may begin alike. */
    public static String fingerprint(Token token) {
        return Token.hash(token.sha256()).substring(0, FINGERPRINT_DIGITS);
    }
}
