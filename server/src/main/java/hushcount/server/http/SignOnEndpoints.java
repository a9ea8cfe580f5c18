package hushcount.server.http;

import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.RefreshTokenGrant;
import com.nimbusds.oauth2.sdk.device.DeviceCode;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.token.RefreshToken;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import hushcount.server.admin.Refusal;
import hushcount.server.http.signon.Person;
import hushcount.server.http.signon.Provider;
import hushcount.server.http.signon.Providers;
import hushcount.server.http.signon.Registration;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Releases;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/**
 * The steps by which the dashboard and {@code hushcount login} get an ID token. They need no token. So their parameters come in a header:
 * a stranger could hold a thread with a slow body, and proxies write queries to their logs.
 */
final class SignOnEndpoints {
    private static final String PARAMETERS = "Hushcount-Sign-On";

    private final Releases releases;
    private final Providers providers;

    SignOnEndpoints(Releases releases, Providers providers) {
        this.releases = releases;
        this.providers = providers;
    }

    List<Route> routes() {
        return List.of(
                Route.get("/v1/sign-on", null, exchange -> exchange.reply().json(Map.of("providers", registrations()))),
                new Route("POST", "/v1/sign-on/{step}", null, this::answer));
    }

    private List<Registration> registrations() {
        return Registration.of(releases.view().topology().tokens());
    }

    private void answer(Exchange exchange) {
        String header =
                Objects.requireNonNullElse(exchange.request().getHeaders().get(PARAMETERS), "");
        Map<String, String> given = new HashMap<>();
        try {
            UrlEncoded.decodeUtf8To(header, 0, header.length(), given::put, false, false, false);
            exchange.reply().json(take(exchange.segment(), given));
        } catch (IllegalArgumentException e) {
            throw new Refusal(400, "The header " + PARAMETERS + " is not right: " + e.getMessage());
        }
    }

    private Map<String, ?> take(String step, Map<String, String> given) {
        Registration registration = chosenBy(given);
        List<String> scopes =
                registration.scopesAmong(releases.view().topology().tokens());
        return switch (step) {
            case "start" ->
                providers.call(
                        registration, provider -> provider.start(URI.create(required(given, "redirect_uri")), scopes));
            case "finish" ->
                redeem(
                        registration,
                        new AuthorizationCodeGrant(
                                new AuthorizationCode(required(given, "code")),
                                URI.create(required(given, "redirect_uri"))),
                        required(given, "code_verifier"),
                        required(given, "nonce"));
            case "renew" ->
                redeem(
                        registration,
                        new RefreshTokenGrant(new RefreshToken(required(given, "refresh_token"))),
                        null,
                        null);
            case "start-device" -> providers.call(registration, provider -> provider.startDevice(scopes));
            case "finish-device" ->
                redeem(
                        registration,
                        new DeviceCodeGrant(new DeviceCode(required(given, "device_code"))),
                        required(given, "code_verifier"),
                        null);
            default -> throw new Refusal(404, "The steps are start, finish, renew, start-device and finish-device.");
        };
    }

    private Registration chosenBy(Map<String, String> given) {
        List<Registration> fitting = registrations().stream()
                .filter(one -> one.issuer().equals(given.getOrDefault("issuer", one.issuer())))
                .filter(one -> one.client().equals(given.getOrDefault("client", one.client())))
                .toList();
        if (fitting.isEmpty()) {
            throw new Refusal(
                    404,
                    "No token of this cluster is for a group at " + (given.containsKey("issuer") ? "that" : "any")
                            + " sign-on provider.");
        }
        if (fitting.size() > 1) {
            throw new Refusal(
                    400,
                    "Choose an issuer and a client among "
                            + fitting.stream()
                                    .map(one -> one.issuer() + " " + one.client())
                                    .toList() + ".");
        }
        return fitting.getFirst();
    }

    private static String required(Map<String, String> given, String name) {
        String value = given.getOrDefault(name, "");
        if (value.isBlank()) {
            throw new IllegalArgumentException("it lacks " + name + ".");
        }
        return value;
    }

    private Map<String, Object> redeem(
            Registration registration,
            AuthorizationGrant grant,
            @Nullable String codeVerifier,
            @Nullable String nonce) {
        Provider.Redemption redemption = providers.call(registration, provider -> provider.redeem(grant, codeVerifier));
        OIDCTokens tokens = redemption.tokens();
        if (tokens == null) {
            return Map.of("pending", true, "slow_down", redemption.slowDown());
        }
        Person person = providers.check(registration, tokens.getIDToken(), nonce);
        List<Token> all = releases.view().topology().tokens();
        if (person.tokenAmong(all, _ -> true, (_, _) -> true).isEmpty()) {
            List<String> missing = person.missingClaims(all);
            throw new Refusal(
                    403,
                    "You have signed in, but none of your groups has access to this cluster. Ask its operator."
                            + (missing.isEmpty()
                                    ? ""
                                    : " The provider sent no claim named " + String.join(" or ", missing)
                                            + ", as happens if you are in no group or in too many, or if a scope is lacking."));
        }
        Map<String, Object> answer = new HashMap<>();
        answer.put("token", tokens.getIDTokenString());
        answer.put(
                "expires_in",
                Duration.between(person.claims().getIssueTime().toInstant(), person.expires())
                        .toSeconds());
        if (tokens.getRefreshToken() != null) {
            answer.put("refresh_token", tokens.getRefreshToken().getValue());
        }
        return answer;
    }
}
