package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.Role;
import hushcount.server.identity.Token;
import java.time.Duration;
import java.time.Instant;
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
        node.controller.setOwnClockAhead(Duration.ofDays(1));
        assertThat(ask("brief", "/metrics").status()).isEqualTo(200);
    }

    @Test
    void aWarningLeavesANodeReady() throws Exception {
        assertThat(node.get("/readyz").json().has("warnings")).isFalse();
        node.problems.add("memory_nearly_full");
        assertThat(node.get("/readyz").json().path("warnings").path(0).asString())
                .isEqualTo("memory_nearly_full");
    }

    private StagedNode.Answer ask(String token, String path) throws Exception {
        return node.send(node.request(token, path));
    }
}
