package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster began on 5 March, so 4 March and the days before it can still be imported. */
class ImportableDaysTest extends WithStagedNode {
    private static final String MINUTE = "minute=2026-03-06T04:00:00Z&";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/v1/counts?minute=2026-03-04&" + HIT,
                "/v1/counts?since=7d&" + MINUTE + HIT,
                "/v1/counts?since=2026-03-04T12:00:00Z&" + MINUTE + HIT,
                "/v1/ratio?since=7d&over.region=DE&" + MINUTE + HIT,
                "/v1/risers?" + MINUTE + "since=7d",
                "/v1/releases/2026-03-06T04:00:00Z/counts?since=7d",
                "/v1/series?from=2026-03-04&to=2026-03-05&step=1h&" + HIT,
                "/v1/series?from=2026-03-05&to=2026-03-05&per=1w&" + HIT,
                "/v1/releases/stream?from=2026-03-04&to=2026-03-05",
                "/v1/privacy?day=2026-03-04",
                "/v1/privacy/budget?from=2026-03-04&to=2026-03-05",
                "/v1/privacy/budget?to=2026-03-05"
            })
    void aNodeThatIsCutOffSaysNothingOfThem(String read) throws Exception {
        node.controller.reachable = false;
        assertThat(node.get(read).status()).isEqualTo(503);
    }

    @Test
    void aNodeThatIsCutOffStillAddsUpTheClustersOwnDays() throws Exception {
        node.controller.reachable = false;
        assertThat(node.get("/v1/counts?since=5h&" + MINUTE + HIT).status()).isEqualTo(200);
        assertThat(node.get("/v1/series?from=2026-03-05&to=2026-03-05&per=1d&" + HIT)
                        .status())
                .isEqualTo(200);
    }

    @Test
    void aStreamDoesNotPassThemUntilTheyArePastTheRetention() throws Exception {
        String read = "/v1/releases/stream?from=2026-03-01&to=2026-03-05";
        assertThat(node.get(read).refusal()).matches("404 2026-03-04 .* can still be imported.* from 2026-03-05 on.");

        node.controller.firstRetainedDay = Minutes.day(StagedController.FIRST);
        assertThat(node.get(read).text().lines()).hasSize(60);
    }
}
