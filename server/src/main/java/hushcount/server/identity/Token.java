package hushcount.server.identity;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** A bearer token as the cluster keeps it: only its hash. */
public record Token(String name, Role role, String sha256) {
    private static final SecureRandom RANDOM = new SecureRandom();

    public Token {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.@-]{0,62}")) {
            throw new IllegalArgumentException("a token's name is up to 63 letters, digits and the signs _ . @ -");
        }
        if (!sha256.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("a token's sha256 is 64 lower-case hex digits");
        }
    }

    public static String newSecret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return "hc_" + HexFormat.of().formatHex(bytes);
    }

    public static Token of(String name, Role role, String secret) {
        return new Token(name, role, hash(secret));
    }

    /** Whether no cluster can have both. */
    public boolean clashesWith(Token other) {
        return name.equals(other.name) || sha256.equals(other.sha256);
    }

    public static Optional<Token> find(List<Token> tokens, String secret) {
        String hash = hash(secret);
        return tokens.stream().filter(token -> token.sha256().equals(hash)).findFirst();
    }

    public static String hash(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
