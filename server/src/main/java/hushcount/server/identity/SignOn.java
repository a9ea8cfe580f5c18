package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The people who may use a token without knowing a secret: those whom an OpenID Connect provider names as members of a group, or to
 * whom it gives a scope in a claim.
 *
 * @param issuer the provider's address, exactly as its ID tokens give it
 * @param client the id under which the cluster is registered there, as a public client
 * @param claim the member of an ID token that lists the person's groups
 * @param group null for everybody who has the claims of {@code whereFrom}
 * @param whereFrom for a name of the token's scope, such as {@code label}, the claim that has a person's own values
 * @param scopes what a sign-on asks for beyond {@code openid} and {@code profile}
 */
public record SignOn(
        String issuer,
        String client,
        String claim,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String group,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> scopes,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonProperty("where_from")
        Map<String, String> whereFrom) {
    public static final String USUAL_CLAIM = "groups";
    private static final int LONGEST_TEXT = 256;

    public SignOn {
        claim = Objects.requireNonNullElse(claim, USUAL_CLAIM);
        whereFrom = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(whereFrom, Map.of())));
        Stream<String> admitting =
                group == null && !whereFrom.isEmpty() ? Stream.empty() : Stream.of(Objects.toString(group, ""));
        if (Stream.of(Stream.of(issuer, client, claim), admitting, whereFrom.values().stream())
                .flatMap(texts -> texts)
                .anyMatch(text -> text == null || text.isBlank() || text.length() > LONGEST_TEXT)) {
            throw new IllegalArgumentException(
                    "a sign-on needs an issuer, a client, and a group or a scope from a claim, each of up to 256 characters");
        }
        scopes = Objects.requireNonNullElse(scopes, List.of());
        if (scopes.stream().anyMatch(scope -> scope == null || !scope.matches("\\p{Graph}+"))
                || String.join(" ", scopes).length() > LONGEST_TEXT) {
            throw new IllegalArgumentException(
                    "a sign-on's scopes are words without spaces, of up to 256 characters together");
        }
        if (!isConfidential(URI.create(issuer))) {
            throw new IllegalArgumentException("an issuer's address starts with https://, unless it is on loopback");
        }
    }

    /** The claims that a person must have. */
    public Stream<String> neededClaims() {
        return Stream.concat(group == null ? Stream.empty() : Stream.of(claim), whereFrom.values().stream());
    }

    /** Whether nobody on the network can read or change what is exchanged with this address. */
    public static boolean isConfidential(URI address) {
        String host = address.getHost();
        return host != null
                && ("https".equals(address.getScheme())
                        || ("http".equals(address.getScheme()) && NodeAddress.isLoopback(host)));
    }

    /** As the options that would create it. */
    @Override
    public String toString() {
        List<String> options = new ArrayList<>();
        whereFrom.forEach((name, from) -> options.add("--where " + name + "=@" + from));
        options.addAll(group == null ? List.of() : List.of("--group", group));
        options.addAll(List.of("--issuer", issuer, "--client", client));
        options.addAll(claim.equals(USUAL_CLAIM) ? List.of() : List.of("--claim", claim));
        options.addAll(scopes.isEmpty() ? List.of() : List.of("--oidc-scope", String.join(",", scopes)));
        return String.join(" ", options);
    }
}
