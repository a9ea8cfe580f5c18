package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.nimbusds.jwt.PlainJWT;
import hushcount.server.admin.Refusal;
import hushcount.server.http.signon.Providers;
import hushcount.server.http.signon.Registration;
import hushcount.server.identity.Grant;
import hushcount.server.identity.Role;
import hushcount.server.identity.SignOn;
import hushcount.server.identity.Token;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignOnTest extends WithStagedNode {
    private StagedProvider provider;

    @BeforeEach
    void addGroups() throws Exception {
        provider = new StagedProvider();
        node.controller.tokens.addAll(List.of(
                provider.tokenFor("america", Role.ANALYST).granted(only("region", "US")),
                provider.tokenFor("germany", Role.ANALYST).granted(only("region", "DE")),
                provider.tokenFor("hits", Role.ANALYST).granted(only("track", "hit")),
                provider.tokenFor("on-call", Role.OPERATOR)));
        node.controller.announce();
    }

    @AfterEach
    void stopProvider() {
        provider.close();
    }

    private static Grant only(String name, String value) {
        return new Grant(Map.of(name, List.of(value)), null, null);
    }

    private int status(String token, String path) throws Exception {
        return node.send(node.request(token, path)).status();
    }

    private int statusIn(String region, String token) throws Exception {
        return status(token, "/v1/counts?track=hit&region=" + region);
    }

    @Test
    void aMemberGetsTheRoleAndScopeOfTheGroupsToken() throws Exception {
        String analyst = provider.sign(provider.memberOf("america", "canteen"));

        assertThat(statusIn("US", analyst)).isEqualTo(200);
        assertThat(statusIn("DE", analyst)).isEqualTo(404);
        assertThat(status(analyst, "/v1/status")).isEqualTo(403);
        assertThat(status(provider.sign(provider.memberOf("america", "on-call")), "/v1/status"))
                .isEqualTo(200);
    }

    @Test
    void scopesByOneNameAddUpAndOthersShowNothingThatNoGroupMaySee() throws Exception {
        String token = provider.sign(provider.memberOf("america", "germany", "hits"));

        assertThat(statusIn("US", token)).isEqualTo(200);
        assertThat(statusIn("DE", token)).isEqualTo(200);
        assertThat(status(token, "/v1/counts?track=b-side&region=FR")).isEqualTo(404);
    }

    @Test
    void somebodyAtTwoLabelsSeesBothAlsoIfSheIsInAnArtistsGroup() throws Exception {
        node.controller.tokens.addAll(List.of(
                provider.tokenFor("ada", Role.ANALYST).granted(only("artist", "Ada")),
                provider.tokenFor("harbour", Role.ANALYST).granted(only("label", "Harbour")),
                provider.tokenFor("rival", Role.ANALYST).granted(only("label", "Rival"))));
        node.controller.announce();
        String token = provider.sign(provider.memberOf("ada", "harbour", "rival"));

        assertThat(node.send(node.request(token, "/v1/catalogue"))
                        .json()
                        .get("where")
                        .toString())
                .contains("Harbour", "Rival");
    }

    /** The claims are drawn from texts, lists and other JSON. Whatever they hold, only a region that they name is readable. */
    @Test
    void oneRuleGivesEachPersonTheScopeOfHerClaimAndNothingWithoutIt() throws Exception {
        node.controller.tokens.add(provider.tokenByClaim(null));
        node.controller.announce();
        List<Object> values = List.of("US", "DE", "", " ", "*", "US,DE", 7, true, Map.of("US", "DE"), List.of());
        Random random = new Random(1);
        for (int person = 0; person < 40; person++) {
            List<Object> drawn = random.ints(random.nextInt(3), 0, values.size())
                    .mapToObj(values::get)
                    .toList();
            Object claim = drawn.size() < 2 && random.nextBoolean()
                    ? drawn.stream().findFirst().orElse(null)
                    : drawn;
            String token = provider.sign(provider.memberOf().claim("markets", claim));
            for (String region : List.of("US", "DE")) {
                assertThat(statusIn(region, token))
                        .as("%s for %s", region, claim)
                        .isIn(drawn.contains(region) ? List.of(200) : List.of(401, 404));
            }
        }
        assertThat(status(provider.sign(provider.memberOf()), "/v1/top")).isEqualTo(401);
        assertThat(status("markets", "/v1/top")).as("the token's own secret").isEqualTo(401);
    }

    @Test
    void aClaimThatCannotBeReadIsRefusedWithTheReasonAndSpoilsNoOtherToken() throws Exception {
        node.controller.tokens.add(provider.tokenByClaim(null));
        node.controller.announce();
        Map<Object, String> reasons = Map.of(
                IntStream.range(0, 300).mapToObj(n -> "market " + n).toList(),
                "name too much",
                "[US, DE]",
                "in brackets",
                Map.of("US", true),
                "must be a text");
        for (Map.Entry<Object, String> claim : reasons.entrySet()) {
            String alone = provider.sign(provider.memberOf().claim("markets", claim.getKey()));
            String member = provider.sign(provider.memberOf("america").claim("markets", claim.getKey()));

            assertThat(node.send(node.request(alone, "/v1/top"))
                            .json()
                            .path("detail")
                            .asString(""))
                    .contains(claim.getValue());
            assertThat(statusIn("US", member)).isEqualTo(200);
        }
    }

    @Test
    void aLabelWhoseNameIsInBracketsCanBeClaimed() throws Exception {
        node.controller.tokens.add(Token.of("labels", Role.ANALYST, "labels")
                .forGroup(new SignOn(
                        provider.issuer, "hushcount", SignOn.USUAL_CLAIM, null, List.of(), Map.of("label", "labels"))));
        node.controller.announce();
        node.post("operator", "/v1/catalogue", "text/csv", "track,label\nhit,[Quay]\n");

        assertThat(statusIn("US", provider.sign(provider.memberOf().claim("labels", "[Quay]"))))
                .isEqualTo(200);
        assertThat(statusIn("US", provider.sign(provider.memberOf().claim("labels", "[Harbour]"))))
                .isEqualTo(403);
    }

    @Test
    void aRuleByClaimMayAlsoNeedAGroupAndGivesEachScopeItsOwnRate() throws Exception {
        node.controller.tokens.add(provider.tokenByClaim("partners"));
        node.controller.announce();
        TokenLimits limits = new TokenLimits(() -> 0, () -> 1, new Random(1), new AskedByDay());
        Token slow = provider.tokenByClaim(null).granted(only("region", "US").atRate(1));
        IntStream.range(0, 5).forEach(_ -> limits.admitRead(slow));

        assertThat(statusIn("US", provider.sign(provider.memberOf("partners").claim("markets", "US"))))
                .isEqualTo(200);
        assertThat(statusIn("US", provider.sign(provider.memberOf().claim("markets", "US"))))
                .isEqualTo(401);
        assertThatThrownBy(() -> limits.admitRead(slow)).isInstanceOf(TokenLimits.Exceeded.class);
        limits.admitRead(slow.granted(only("region", "DE").atRate(1)));
    }

    @Test
    void aSecondGroupNarrowsNothing() throws Exception {
        Grant hitInGermany = new Grant(Map.of("track", List.of("hit"), "region", List.of("DE")), null, null);
        Grant hitInAmerica = new Grant(Map.of("track", List.of("hit"), "region", List.of("US")), null, null);
        Grant otherInAmerica = new Grant(Map.of("track", List.of("b-side"), "region", List.of("US")), null, null);
        Grant all = new Grant(Map.of("track", List.of("hit", "b-side"), "region", List.of("DE", "US")), null, null);
        node.controller.tokens.add(provider.tokenFor("berlin", Role.ANALYST).granted(hitInGermany));
        node.controller.tokens.add(provider.tokenFor("boston", Role.ANALYST).granted(hitInAmerica));

        assertThat(statusIn("US", provider.sign(provider.memberOf("berlin", "boston"))))
                .isEqualTo(200);
        assertThat(hitInGermany.widenedBy(all)).isEqualTo(all);
        assertThat(hitInGermany.widenedBy(otherInAmerica)).isEqualTo(hitInGermany);
    }

    @Test
    void aSignOnAsksForTheScopesOfItsProvidersTokens() throws Exception {
        node.controller.tokens.add(provider.tokenFor("dex", Role.ANALYST, "groups", "offline_access"));
        node.controller.announce();

        assertThat(step("start", "").json().get("url").asString())
                .contains("scope=openid+profile+groups+offline_access");
    }

    @Test
    void aRefusalNamesTheClaimThatTheProviderLeftOut() throws Exception {
        String token = provider.sign(provider.memberOf().claim("groups", null).claim("nonce", "mine"));
        provider.serve("/token", Map.of("access_token", "a", "token_type", "Bearer", "id_token", token));

        assertThat(finish("nonce=mine").json().get("detail").asString()).contains("no claim named groups");
    }

    @ParameterizedTest
    @CsvSource({"400,slow_down", "429,slow_down", "429,too_many_requests"})
    void aDeviceIsToldToSlowDown(int status, String error) throws Exception {
        provider.serve("/token", status, Map.of("error", error));

        assertThat(step("finish-device", "device_code=d")
                        .json()
                        .path("slow_down")
                        .asBoolean(false))
                .isTrue();
    }

    @Test
    void unfinishedCallsToOneProviderLeaveRoomForAnother() throws Exception {
        try (StagedProvider other = new StagedProvider()) {
            Providers providers = new Providers();

            assertThat(withAllPermitsTaken(
                            providers,
                            () -> providers.call(new Registration(other.issuer, "hushcount"), _ -> "reached")))
                    .isEqualTo("reached");
        }
    }

    /** Nests calls to the usual provider until one is refused, and does the work while all the others are under way. */
    private String withAllPermitsTaken(Providers providers, Supplier<String> work) {
        try {
            return providers.call(
                    new Registration(provider.issuer, "hushcount"), _ -> withAllPermitsTaken(providers, work));
        } catch (Refusal busy) {
            return assertDoesNotThrow(work::get);
        }
    }

    @Test
    void onlyAnUnexpiredIdTokenOfThatProviderForThisClientIsTaken() throws Exception {
        try (StagedProvider other = new StagedProvider()) {
            for (String token : List.of(
                    "america",
                    provider.sign(provider.memberOf("canteen")),
                    provider.sign(provider.memberOf("america").audience("payroll")),
                    provider.sign(provider.memberOf("america")
                            .audience(List.of("payroll", "hushcount"))
                            .claim("azp", "payroll")),
                    provider.sign(provider.memberOf("america")
                            .claim("exp", Instant.now().getEpochSecond() - 60)),
                    provider.sign(provider.memberOf("america").claim("exp", null)),
                    provider.sign(provider.memberOf("america")
                            .claim("nbf", Instant.now().getEpochSecond() + 80_000)),
                    new PlainJWT(provider.memberOf("america").build()).serialize(),
                    other.sign(provider.memberOf("america")),
                    other.sign(other.memberOf("america")))) {
                assertThat(statusIn("US", token)).as(token).isEqualTo(401);
            }
            assertThat(other.requests).hasValue(0);
        }
    }

    @Test
    void aLabelsOwnProviderCannotPutPeopleIntoAnothersGroups() throws Exception {
        try (StagedProvider labels = new StagedProvider()) {
            node.controller.tokens.add(labels.tokenFor("france", Role.ANALYST).granted(only("region", "FR")));
            String token = labels.sign(labels.memberOf("france", "america", "on-call"));

            assertThat(statusIn("FR", token)).isEqualTo(200);
            assertThat(statusIn("US", token)).isEqualTo(404);
            assertThat(status(token, "/v1/status")).isEqualTo(403);
        }
    }

    @Test
    void revokingAGroupsTokenShutsOutThoseWhoHaveSignedIn() throws Exception {
        String token = provider.sign(provider.memberOf("america"));
        assertThat(statusIn("US", token)).isEqualTo(200);

        node.controller.tokens.removeIf(one -> one.name().equals("america"));
        node.controller.announce();

        assertThat(statusIn("US", token)).isEqualTo(401);
    }

    @Test
    void aProviderThatGoesDownShutsNobodyOut() throws Exception {
        assertThat(statusIn("US", provider.sign(provider.memberOf("america")))).isEqualTo(200);

        provider.goDown();

        assertThat(statusIn("DE", provider.sign(provider.memberOf("germany")))).isEqualTo(200);
    }

    @Test
    void aNodeThatHasNeverReachedTheProviderAsksForAnotherTry() throws Exception {
        provider.goDown();

        assertThat(statusIn("US", provider.sign(provider.memberOf("america")))).isEqualTo(503);
        assertThat(statusIn("US", "analyst")).isEqualTo(200);
    }

    @Test
    void aCodeGivesATokenOnlyToTheBrowserThatAskedForIt() throws Exception {
        String token = provider.sign(provider.memberOf("america").claim("nonce", "mine"));
        provider.serve("/token", Map.of("access_token", "a", "token_type", "Bearer", "id_token", token));

        assertThat(finish("nonce=mine").json().get("token").asString()).isEqualTo(token);
        assertThat(finish("nonce=another").status()).isEqualTo(401);
        assertThat(finish("").status()).isEqualTo(400);
        assertThat(finish("nonce=mine&issuer=" + provider.issuer + "/other").status())
                .isEqualTo(404);
    }

    private StagedNode.Answer finish(String more) throws Exception {
        return step("finish", more);
    }

    private StagedNode.Answer step(String name, String more) throws Exception {
        return node.send(node.request(null, "/v1/sign-on/" + name)
                .header(
                        "Hushcount-Sign-On",
                        "code=c&redirect_uri=" + node.url + "&code_verifier=" + "v".repeat(43) + "&" + more)
                .POST(BodyPublishers.noBody()));
    }

    @Test
    void aProviderBeyondLoopbackNeedsTls() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new SignOn("http://id.example", "c", "groups", "g", List.of(), Map.of()))
                .withMessageContaining("https://");
    }
}
