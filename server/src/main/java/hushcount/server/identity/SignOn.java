package hushcount.server.identity;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The people who may use a token without knowing a secret: those whom an OpenID Connect provider names as members of a group.
 *
 * @param issuer the provider's address, exactly as its ID tokens give it
 * @param client the id under which the cluster is registered there, as a public client
 * @param claim the member of an ID token that lists the person's groups
 * @param scopes what a sign-on asks for beyond {@code openid} and {@code profile}
 */
public record SignOn(
        String issuer,
        String client,
        String claim,
        String group,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> scopes) {
    public static final String USUAL_CLAIM = "groups";
    private static final int LONGEST_TEXT = 256;

    public SignOn {
        claim = Objects.requireNonNullElse(claim, USUAL_CLAIM);
        if (Stream.of(issuer, client, claim, group)
                .anyMatch(text -> text == null || text.isBlank() || text.length() > LONGEST_TEXT)) {
            throw new IllegalArgumentException(
                    "a sign-on needs an issuer, a client and a group, each of up to 256 characters");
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
        return "--group %s --issuer %s --client %s%s"
                        .formatted(group, issuer, client, claim.equals(USUAL_CLAIM) ? "" : " --claim " + claim)
                + (scopes.isEmpty() ? "" : " --oidc-scope " + String.join(",", scopes));
    }
}
