package hushcount.server.http.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jwt.JWT;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.Request;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import hushcount.server.admin.Refusal;
import hushcount.server.identity.SignOn;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One OpenID Connect provider, as its discovery document describes it. A provider that cannot be reached gives 503, and never 401. */
public final class Provider {
    private static final int TIMEOUT_MILLIS = 5000;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int MOST_KEY_SET_BYTES = 1 << 20;

    /** People who have signed in go on reading for so long while the provider is down, or until their ID token expires. */
    private static final Duration KEYS_OUTLAST_OUTAGE = Duration.ofHours(1);

    /** The tokens are null while a person has not yet answered a device's request */
    public record Redemption(@Nullable OIDCTokens tokens, boolean slowDown) {}

    private final ClientID client;
    private final OIDCProviderMetadata metadata;
    private final IDTokenValidator validator;

    Provider(Registration registration) {
        Issuer issuer = new Issuer(registration.issuer());
        client = new ClientID(registration.client());
        try {
            metadata = OIDCProviderMetadata.resolve(issuer, TIMEOUT_MILLIS, TIMEOUT_MILLIS);
            if (!Stream.of(
                            metadata.getJWKSetURI(),
                            metadata.getAuthorizationEndpointURI(),
                            metadata.getTokenEndpointURI(),
                            metadata.getDeviceAuthorizationEndpointURI())
                    .filter(Objects::nonNull)
                    .allMatch(SignOn::isConfidential)) {
                throw new IOException("it names an address that is not https://");
            }
            var keys = JWKSourceBuilder.create(
                            metadata.getJWKSetURI().toURL(),
                            new DefaultResourceRetriever(TIMEOUT_MILLIS, TIMEOUT_MILLIS, MOST_KEY_SET_BYTES))
                    .refreshAheadCache(false)
                    .outageTolerant(KEYS_OUTLAST_OUTAGE.toMillis())
                    .build();
            validator = new IDTokenValidator(
                    issuer,
                    client,
                    new JWSVerificationKeySelector<>(Set.copyOf(JWSAlgorithm.Family.SIGNATURE), keys),
                    null);
        } catch (GeneralException | IOException e) {
            throw unreachable(issuer, e);
        }
        // The caller judges expiry by the time that most nodes' clocks show, so this machine's clock must not.
        validator.setMaxClockSkew(Integer.MAX_VALUE);
    }

    /** Where to send a browser, and what that browser must keep to finish. The node keeps nothing, so any other can go on. */
    public Map<String, String> start(URI returnTo, List<String> scopes) {
        CodeVerifier verifier = new CodeVerifier();
        AuthenticationRequest request = new AuthenticationRequest.Builder(
                        ResponseType.CODE, scopeWith(scopes), client, returnTo)
                .endpointURI(metadata.getAuthorizationEndpointURI())
                .state(new State())
                .nonce(new Nonce())
                .codeChallenge(verifier, CodeChallengeMethod.S256)
                .build();
        return Map.of(
                "url", request.toURI().toString(),
                "state", request.getState().getValue(),
                "nonce", request.getNonce().getValue(),
                "code_verifier", verifier.getValue());
    }

    /** The provider's answer of RFC 8628, for a command without a browser. */
    public Map<String, Object> startDevice(List<String> scopes) {
        URI endpoint = metadata.getDeviceAuthorizationEndpointURI();
        if (endpoint == null) {
            throw new Refusal(400, "The provider does not offer the device authorization grant.");
        }
        // RFC 8628 has no PKCE, but Keycloak demands it here too of a client that must use it. Others ignore it.
        CodeVerifier verifier = new CodeVerifier();
        DeviceAuthorizationRequest request = new DeviceAuthorizationRequest.Builder(client)
                .endpointURI(endpoint)
                .scope(scopeWith(scopes))
                .customParameter(
                        "code_challenge",
                        CodeChallenge.compute(CodeChallengeMethod.S256, verifier)
                                .getValue())
                .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue())
                .build();
        try {
            DeviceAuthorizationResponse response = DeviceAuthorizationResponse.parse(requireNoOutage(send(request)));
            if (!response.indicatesSuccess()) {
                throw refused(response.toErrorResponse().getErrorObject());
            }
            Map<String, Object> answer = response.toSuccessResponse().toJSONObject();
            answer.replaceAll((_, value) -> value instanceof Number ? value : value.toString());
            answer.put("code_verifier", verifier.getValue());
            return answer;
        } catch (IOException | ParseException e) {
            throw unreachable(metadata.getIssuer(), e);
        }
    }

    private static Scope scopeWith(List<String> more) {
        Scope scope = new Scope("openid", "profile");
        more.forEach(scope::add);
        return scope;
    }

    public Redemption redeem(AuthorizationGrant grant, @Nullable String codeVerifier) {
        TokenRequest.Builder request = new TokenRequest.Builder(metadata.getTokenEndpointURI(), client, grant);
        if (codeVerifier != null) {
            request.customParameter("code_verifier", codeVerifier);
        }
        try {
            HTTPResponse answer = send(request.build());
            // Auth0 says slow_down with this status, and a rate limiter in front of any provider means the same.
            if (grant instanceof DeviceCodeGrant && answer.getStatusCode() == TOO_MANY_REQUESTS) {
                return new Redemption(null, true);
            }
            TokenResponse response = OIDCTokenResponseParser.parse(requireNoOutage(answer));
            if (response.indicatesSuccess()) {
                OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
                if (tokens.getIDToken() == null) {
                    throw new Refusal(401, "The provider gave no ID token. Sign in again.");
                }
                return new Redemption(tokens, false);
            }
            ErrorObject error = response.toErrorResponse().getErrorObject();
            if (String.valueOf(error.getCode()).matches("authorization_pending|slow_down")) {
                return new Redemption(null, "slow_down".equals(error.getCode()));
            }
            throw refused(error);
        } catch (IOException | ParseException e) {
            throw unreachable(metadata.getIssuer(), e);
        }
    }

    /** Checks the signature, the issuer, the audience and any nonce, but not the expiry. */
    IDTokenClaimsSet claimsOf(JWT idToken, @Nullable String nonce) {
        try {
            IDTokenClaimsSet claims = validator.validate(idToken, Nonce.parse(nonce));
            // The library takes any token that has this client among its audiences.
            String holder = claims.getStringClaim(IDTokenClaimsSet.AZP_CLAIM_NAME);
            if (holder != null && !holder.equals(client.getValue())) {
                throw new BadJOSEException("it was issued to another client");
            }
            return claims;
        } catch (KeySourceException e) {
            throw unreachable(metadata.getIssuer(), e);
        } catch (BadJOSEException | JOSEException e) {
            throw new Refusal(401, "The ID token is not valid: " + e.getMessage() + ".");
        }
    }

    private static HTTPResponse send(Request request) throws IOException {
        HTTPRequest http = request.toHTTPRequest();
        http.setConnectTimeout(TIMEOUT_MILLIS);
        http.setReadTimeout(TIMEOUT_MILLIS);
        http.setFollowRedirects(false);
        return http.send();
    }

    private static HTTPResponse requireNoOutage(HTTPResponse response) throws IOException {
        if (response.getStatusCode() >= TOO_MANY_REQUESTS) {
            throw new IOException("it answered with status " + response.getStatusCode());
        }
        return response;
    }

    private static Refusal refused(ErrorObject error) {
        return new Refusal(401, "The provider refused: " + Objects.toString(error.getDescription(), error.getCode()));
    }

    private static Refusal unreachable(Issuer issuer, Exception cause) {
        return new Refusal(
                503, "This node cannot use the sign-on provider " + issuer + " just now: " + cause.getMessage());
    }
}
