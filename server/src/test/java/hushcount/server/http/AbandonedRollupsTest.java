package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.KeySpec;
import hushcount.privacy.Publishing;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RollupRule;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The first day was abandoned at 23:19, before its hourly rollup had a release. */
class AbandonedRollupsTest extends WithStagedNode {
    @Test
    void aPeriodLeavesOutWhatTheRollupNeverPublished() throws Exception {
        KeySpec hourly = new KeySpec(
                List.of("region"),
                0.2,
                new RollupCaps(100, 4, Repeats.EXACT),
                new RollupRule(List.of(), Map.of(), Publishing.HOURLY));
        restart(StagedNode.parameters(List.of("track", "region"), List.of(hourly)), true);
        node.counters.play(1000, 1, "US");
        node.controller.endOfFirstDay = StagedController.FIRST + 19;
        node.controller.announce();

        JsonNode row = node.get("/v1/counts?region=US&since=6h").json();

        assertThat(row.required("change")).isEqualTo(row.required("count"));
        assertThat(row.required("missing_minutes").asInt()).isEqualTo(60);
        assertThat(node.get("/v1/risers?key=region&since=6h").json().at("/rows/0/change"))
                .isEqualTo(row.required("change"));
        assertThat(node.get("/v1/series?region=US&from=2026-03-05&per=1h")
                        .json()
                        .required("rows"))
                .hasSize(5);
    }
}
