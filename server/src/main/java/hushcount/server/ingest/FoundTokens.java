package hushcount.server.ingest;

import hushcount.server.identity.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tokens of producers' secrets. Every request is checked, and hashing its secret each time took a hundredth of a core. */
final class FoundTokens {
    /** Holds only secrets that fit a token, which bounds it. */
    private final Map<String, Token> bySecret = new HashMap<>();

    private List<Token> searched = List.of();

    @SuppressWarnings("ReferenceEquality") // The list stays the same one for as long as the topology does.
    synchronized Optional<Token> find(List<Token> tokens, String secret) {
        if (tokens != searched) {
            searched = tokens;
            bySecret.clear();
        }
        return Optional.ofNullable(
                bySecret.computeIfAbsent(secret, _ -> Token.find(tokens, secret).orElse(null)));
    }
}
