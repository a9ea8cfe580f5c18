package hushcount.server.http.signon;

import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import hushcount.server.admin.Refusal;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The holder of an ID token whose signature was checked. */
public record Person(Registration registration, IDTokenClaimsSet claims) {
    private static final Comparator<Token> WIDEST_FIRST = Comparator.comparing(
                    (Token token) -> token.role() != Role.OPERATOR)
            .thenComparingInt(token -> token.grant().where().size())
            .thenComparing(token -> !token.grant().where().containsKey("label"))
            .thenComparing(token -> token.grant().seesAhead() == null)
            .thenComparing(Token::name);

    /** Whether the catalogue has a name in a column. */
    public interface Names {
        boolean has(String column, String name);
    }

    /** For logs. A person may choose a user name, so it is limited to plain signs, and the provider's own id follows it. */
    public String name() {
        String subject = plain(claims.getSubject().getValue());
        String userName = claims.getStringClaim("preferred_username");
        return userName == null ? subject : plain(userName) + "/" + subject;
    }

    private static String plain(String text) {
        return text.substring(0, Math.min(text.length(), 64)).replaceAll("[^A-Za-z0-9_.@-]", "_");
    }

    /** Most providers make a token valid from the moment of its issue, so their clock may be a minute ahead. */
    public boolean hasBegunAt(long nowMillis) {
        return !(claims.getClaim("nbf") instanceof Number second) || second.longValue() - 60 <= nowMillis / 1000;
    }

    public Instant expires() {
        return claims.getExpirationTime().toInstant();
    }

    /**
     * The widest token of the person's groups, with the scopes of the others added where one scope can express that. So somebody who works
     * for two labels sees both. It expires with the ID token.
     *
     * @throws Refusal if a claim cannot be read, and the person has no token that does without it
     */
    public Optional<Token> tokenAmong(List<Token> tokens, Predicate<Token> works, Names names) {
        List<Token> own = new ArrayList<>();
        List<Refusal> unreadable = new ArrayList<>();
        for (Token token : tokens) {
            if (token.signOn() != null && isIn(token.signOn()) && works.test(token)) {
                try {
                    withClaimedScope(token, names).ifPresent(own::add);
                } catch (Refusal refusal) {
                    unreadable.add(refusal);
                }
            }
        }
        if (own.isEmpty() && !unreadable.isEmpty()) {
            throw unreadable.getFirst();
        }
        own.sort(WIDEST_FIRST);
        return own.stream()
                .map(Token::grant)
                .reduce(Grant::widenedBy)
                .map(grant -> own.getFirst().granted(grant).expiringAt(expires()))
                .filter(works);
    }

    /** The claims that the tokens' groups and scopes are sought in, and that the ID token lacks. */
    public List<String> missingClaims(List<Token> tokens) {
        return registration
                .groupsAmong(tokens)
                .flatMap(SignOn::neededClaims)
                .distinct()
                .filter(claim -> claims.getClaim(claim) == null)
                .toList();
    }

    private boolean isIn(SignOn signOn) {
        Object groups = claims.getClaim(signOn.claim());
        return registration.equals(Registration.of(signOn))
                && (signOn.group() == null
                        || (groups instanceof Collection<?> several
                                ? several.contains(signOn.group())
                                : Objects.equals(groups, signOn.group())));
    }

    /** Empty if a claim is missing or has no value, since a token without that part of its scope would see everything. */
    private Optional<Token> withClaimedScope(Token token, Names names) {
        Map<String, List<String>> where = new TreeMap<>(token.grant().where());
        Objects.requireNonNull(token.signOn())
                .whereFrom()
                .forEach((name, claim) -> where.put(name, valuesOf(claim, name, names)));
        if (where.containsValue(List.of())) {
            return Optional.empty();
        }
        try {
            return Optional.of(token.granted(
                    new Grant(where, token.grant().seesAhead(), token.grant().rate())));
        } catch (IllegalArgumentException e) {
            throw new Refusal(403, "Your claims name too much: " + e.getMessage() + ".");
        }
    }

    /** Sorted, so that the same values are the same reader. */
    private List<String> valuesOf(String claim, String column, Names names) {
        Object given = claims.getClaim(claim);
        // Cognito writes several values as "[Harbour, Quay]". Names may have commas and brackets, so it cannot be
        // split.
        if (given instanceof String text && text.startsWith("[") && text.endsWith("]") && !names.has(column, text)) {
            throw new Refusal(
                    403,
                    "Your claim %s is a text in brackets, and the catalogue has no such %s. The provider must send several values as a list."
                            .formatted(claim, column));
        }
        List<?> all = (given instanceof Collection<?> several ? several.stream() : Stream.ofNullable(given)).toList();
        List<?> values = all.stream()
                .filter(value -> value instanceof String || value instanceof Long)
                .toList();
        if (values.isEmpty() && !all.isEmpty()) {
            throw new Refusal(401, "Your claim " + claim + " must be a text, a whole number or a list of those.");
        }
        return values.stream()
                .map(String::valueOf)
                .filter(value -> !value.isBlank())
                .distinct()
                .sorted()
                .toList();
    }
}
