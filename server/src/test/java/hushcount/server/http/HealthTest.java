package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.Impairment;
import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import hushcount.server.view.RealTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HealthTest extends WithStagedNode {
    @Test
    void aNodeWithoutAViewGivesItsMetricsAndItsOwnAccountAndNothingElse() throws Exception {
        node.controller.joined = false;
        node.problems.add("its disk is full");
        assertThat(ask("monitor", "/metrics").status()).isEqualTo(200);
        assertThat(ask("operator", "/v1/status").refusal()).matches("503 .*since its start.*its disk is full.*: n1.");

        assertThat(ask("analyst", "/metrics").status()).isEqualTo(403);
        assertThat(ask("stranger", "/v1/status").refusal()).startsWith("503").doesNotContain("disk");
        assertThat(ask("operator", "/v1/verdicts").status()).isEqualTo(503);
    }

    @Test
    void aNodeThatIsCutOffNamesWhatItFinds() throws Exception {
        node.controller.reachable = false;
        node.problems.add("its clock is wrong");
        assertThat(ask("operator", "/v1/status").refusal())
                .matches("503 .*cannot reach.*its clock is wrong.*seen here is 2026-03-06T05:00:00Z.");
    }

    @Test
    void aNodeThatIsCutOffForAMinuteTakesTokensOnlyForItsOwnAccount() throws Exception {
        String read = "/v1/counts?track=hit&region=US&minute=2026-03-06T04:59:00Z";
        assertThat(ask("analyst", read).status()).isEqualTo(200);
        node.controller.reachable = false;
        node.controller.setAge(Duration.ofSeconds(59));
        assertThat(ask("analyst", read).status()).isEqualTo(200);

        node.controller.setAge(Duration.ofSeconds(60));
        assertThat(ask("analyst", read).refusal()).matches("503 .*cannot check the token.*");
        assertThat(ask("monitor", "/metrics").status()).isEqualTo(200);
        assertThat(ask("operator", "/v1/status").refusal()).contains("cannot reach");

        node.controller.reachable = true;
        assertThat(ask("analyst", read).status()).isEqualTo(200);
    }

    @Test
    void aTokenExpiresByTheAgreedTimeAndNotByOneWrongClock() throws Exception {
        Instant anHourAgo = Instant.now().minus(Duration.ofHours(1));
        node.controller.tokens.add(Token.of("brief", Role.MONITOR, "brief").expiringAt(anHourAgo));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(401);
        node.controller.setRealTime(RealTime.at(anHourAgo.toEpochMilli() - 1));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(200);
    }

    @Test
    void aTokenIsNeitherHonouredNorCalledBadWhileTheClocksLeaveItsExpiryOpen() throws Exception {
        long end = 1_000_000;
        node.controller.tokens.add(Token.of("brief", Role.MONITOR, "brief").expiringAt(Instant.ofEpochMilli(end)));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(401);
        for (RealTime open : List.of(RealTime.UNKNOWN, new RealTime(0, end))) {
            node.controller.setRealTime(open);
            assertThat(ask("brief", "/metrics").refusal()).matches("503 .*whether the token has expired.*");
            assertThat(ask("monitor", "/metrics").status()).isEqualTo(200);
        }
        node.controller.setRealTime(new RealTime(0, end - 1));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(200);
        node.controller.setRealTime(new RealTime(end, 2 * end));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(401);
    }

    @Test
    void theClockHeaderHasTheAgreedTimeAndNeverTheNodesOwn() throws Exception {
        node.controller.onTestClock = false;
        node.controller.setRealTime(new RealTime(0, 1000));
        assertThat(ask("analyst", "/v1/releases/latest").header("Hushcount-Clock"))
                .isEqualTo("1970-01-01T00:00:01Z");
        node.controller.setRealTime(RealTime.UNKNOWN);
        assertThat(ask("analyst", "/v1/releases/latest").status()).isEqualTo(503);
    }

    @Test
    void aNodeThatHasHeardNoPeerGivesItsMetricsToATokenWithAnExpiry() throws Exception {
        node.controller.joined = false;
        node.controller.setRealTime(RealTime.UNKNOWN);
        node.controller.tokens.add(
                Token.of("long", Role.MONITOR, "long").expiringAt(Instant.now().plus(Duration.ofDays(1))));
        node.controller.tokens.add(Token.of("over", Role.MONITOR, "over").expiringAt(Instant.EPOCH));
        assertThat(ask("long", "/metrics").status()).isEqualTo(200);
        assertThat(ask("over", "/metrics").status()).isEqualTo(503);
    }

    @Test
    void aWarningLeavesANodeReady() throws Exception {
        assertThat(node.get("/readyz").json().has("warnings")).isFalse();
        node.problems.add("memory_nearly_full");
        assertThat(node.get("/readyz").json().path("warnings").path(0).asString())
                .isEqualTo("memory_nearly_full");
    }

    @Test
    void onlyTheStrictCheckFailsForAnImpairment() throws Exception {
        assertThat(node.get("/readyz?sound=true").status()).isEqualTo(200);
        node.impairments = Set.of(Impairment.FULL_DISK);
        assertThat(node.get("/readyz?sound=true").status()).isEqualTo(503);
        assertThat(node.get("/readyz").status()).isEqualTo(200);
    }

    @Test
    void aNodeWithAStoppedLedgerIsReadyOnlyIfNoPeerIsSound() throws Exception {
        node.hasStoppedLedger = true;
        node.impairments = Set.of(Impairment.LEDGER_COPY);
        assertThat(node.get("/readyz").status()).isEqualTo(503);
        node.impairments = Set.of();
        assertThat(node.get("/readyz").status()).isEqualTo(200);
    }

    private StagedNode.Answer ask(String token, String path) throws Exception {
        return node.send(node.request(token, path));
    }
}
