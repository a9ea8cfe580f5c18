package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A bearer token as the cluster keeps it: only its hash.
 *
 * @param expires by the real time that most clocks show, also in a test cluster; null for never
 * @param grant the usual one if it is left out
 * @param signOn if given, the token is for the members of that group, and no secret opens it
 */
public record Token(
        String name,
        Role role,
        String sha256,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant expires,
        Grant grant,

        @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("sign_on") @Nullable
        SignOn signOn) {
    private static final int LONGEST_NAME = 63;
    private static final SecureRandom RANDOM = new SecureRandom();

    public Token {
        if (name == null || role == null || sha256 == null) {
            throw new IllegalArgumentException("a token needs a name, a role and a sha256");
        }
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}")) {
            throw new IllegalArgumentException("a token's name is up to 63 letters, digits and the signs _ . @ -");
        }
        if (!sha256.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("a token's sha256 is 64 lower-case hex digits");
        }
        grant = Objects.requireNonNullElse(grant, Grant.USUAL);
        if (role != Role.ANALYST && !grant.equals(Grant.USUAL)) {
            throw new IllegalArgumentException("only an analyst's token can have a grant");
        }
        if (signOn != null && role != Role.ANALYST && role != Role.OPERATOR) {
            throw new IllegalArgumentException("only an analyst's or an operator's token can be for a group");
        }
        if (signOn != null && role != Role.ANALYST && !signOn.whereFrom().isEmpty()) {
            throw new IllegalArgumentException("only an analyst's token can have a scope");
        }
    }

    /** Whether each person's claims give it a scope. Releases before 6.0.0 cannot read such a token. */
    private boolean takesScopeFromClaims() {
        return signOn != null && !signOn.whereFrom().isEmpty();
    }

    /** Whose limits its reads count against. The labels that one token serves must not use up each other's. */
    public String reader() {
        return takesScopeFromClaims() ? name + " " + grant.where() : name;
    }

    public static String newSecret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return "hc_" + HexFormat.of().formatHex(bytes);
    }

    public static Token of(String name, Role role, String secret) {
        return new Token(name, role, hash(secret), null, Grant.USUAL, null);
    }

    public Token expiringAt(@Nullable Instant time) {
        return new Token(name, role, sha256, time, grant, signOn);
    }

    public Token granted(Grant own) {
        return new Token(name, role, sha256, expires, own, signOn);
    }

    public Token forGroup(@Nullable SignOn group) {
        return new Token(name, role, sha256, expires, grant, group);
    }

    /** Under a name that ends in a part of its hash, for when its own is taken. A second call changes nothing more. */
    public Token setApart() {
        String mark = "." + sha256.substring(0, 8);
        String stem = name.substring(0, Math.min(name.length(), LONGEST_NAME - mark.length()));
        return name.endsWith(mark) ? this : new Token(stem + mark, role, sha256, expires, grant, signOn);
    }

    public boolean worksAt(long nowMillis) {
        return expires == null || Instant.ofEpochMilli(nowMillis).isBefore(expires);
    }

    /** A cluster always keeps one, or nobody could make the next token. A group's does not do, since its provider may go away. */
    public boolean operatesForEver() {
        return role == Role.OPERATOR && expires == null && signOn == null;
    }

    /** Whether no cluster can have both. */
    public boolean clashesWith(Token other) {
        return name.equals(other.name) || sha256.equals(other.sha256);
    }

    public static Optional<Token> find(List<Token> tokens, String secret) {
        String hash = hash(secret);
        return tokens.stream()
                .filter(token -> token.signOn == null && token.sha256.equals(hash))
                .findFirst();
    }

    public static String hash(String secret) {
        return Sha256.of(StandardCharsets.UTF_8.encode(secret));
    }
}
