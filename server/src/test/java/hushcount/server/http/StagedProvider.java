package hushcount.server.http;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A provider that signs whatever a test asks for. The browser tests use a real one. */
final class StagedProvider implements AutoCloseable {
    final String issuer;
    final AtomicInteger requests = new AtomicInteger();

    private final HttpServer server;
    private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();

    StagedProvider() throws IOException, JOSEException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        issuer = "http://127.0.0.1:" + server.getAddress().getPort();
        serve(
                "/.well-known/openid-configuration",
                Map.of(
                        "issuer", issuer,
                        "subject_types_supported", List.of("public"),
                        "jwks_uri", issuer + "/keys",
                        "authorization_endpoint", issuer + "/authorize",
                        "token_endpoint", issuer + "/token",
                        "device_authorization_endpoint", issuer + "/device"));
        serve("/keys", new JWKSet(key).toJSONObject());
        serve("/device", Map.of("device_code", "d", "user_code", "U", "verification_uri", issuer, "expires_in", 60));
        server.start();
    }

    void serve(String path, Object answer) {
        serve(path, 200, answer);
    }

    void serve(String path, int status, Object answer) {
        server.createContext(path, exchange -> {
            requests.incrementAndGet();
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(Json.write(answer));
            exchange.close();
        });
    }

    /** The cluster's token for a group, with the group's name as its name and as its secret. */
    Token tokenFor(String group, Role role, String... scopes) {
        return Token.of(group, role, group)
                .forGroup(new SignOn(issuer, "hushcount", SignOn.USUAL_CLAIM, group, List.of(scopes), Map.of()));
    }

    /** For everybody, or a group's members, with the regions that the claim "markets" has. */
    Token tokenByClaim(@Nullable String group) {
        return Token.of("markets", Role.ANALYST, "markets")
                .forGroup(new SignOn(
                        issuer, "hushcount", SignOn.USUAL_CLAIM, group, List.of(), Map.of("region", "markets")));
    }

    JWTClaimsSet.Builder memberOf(String... groups) {
        long now = Instant.now().getEpochSecond();
        return new JWTClaimsSet.Builder()
                .issuer(issuer)
                .audience("hushcount")
                .subject("s1")
                .claim("iat", now)
                .claim("exp", now + 86_400)
                .claim("groups", List.of(groups));
    }

    String sign(JWTClaimsSet.Builder claims) throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
        token.sign(new ECDSASigner(key));
        return token.serialize();
    }

    void goDown() {
        server.stop(0);
    }

    @Override
    public void close() {
        goDown();
    }
}
