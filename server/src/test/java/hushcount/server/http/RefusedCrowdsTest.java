package hushcount.server.http;

import static hushcount.server.http.StagedController.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.RuleVersions;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Two tracks have the same count, and the caps refuse a crowd on one of them. */
class RefusedCrowdsTest extends WithStagedNode {
    private static final String BOTH = "'keys':[{'track':'looped','region':'US'},{'track':'plain','region':'US'}]";

    private void stage(Parameters parameters) throws Exception {
        restart(parameters, true);
        node.counters.play(100, 0, "looped", "US");
        node.counters.play(100, 0, "plain", "US");
        node.counters.burst(LATEST - 90, 2000, RefusedListeners.keyOf(KeyCodec.encode(0, List.of("looped", "US"))));
    }

    private JsonNode row(String track) throws Exception {
        return node.get("/v1/counts?since=1h&region=US&track=" + track).json();
    }

    @Test
    void itsTotalAndItsLaterHoursHaveNoUpperEndInLookUpsOrCharts() throws Exception {
        stage(Parameters.DEFAULT);
        List<JsonNode> top = node.get("/v1/risers?since=1h")
                .json()
                .required("rows")
                .valueStream()
                .toList();

        for (JsonNode row : List.of(row("looped"), row("plain"), rowOf(top, "looped"), rowOf(top, "plain"))) {
            boolean isLooped = row.required("track").asString().equals("looped");
            assertThat(row.required("estimate_high").isNull()).isEqualTo(isLooped);
            assertThat(row.required("change_estimate_high").isNull()).isEqualTo(isLooped);
        }
    }

    @Test
    void norHaveSumsRatiosAndMovementsThatRestOnIt() throws Exception {
        stage(Parameters.DEFAULT);
        List<JsonNode> movers = node.ask("/v1/movers", "{'since':'1h'," + BOTH + "}")
                .json()
                .required("rows")
                .valueStream()
                .toList();

        assertThat(node.ask("/v1/counts", "{'group_by':['region']," + BOTH + "}")
                        .json()
                        .at("/rows/0/saturated")
                        .asBoolean())
                .isTrue();
        assertThat(node.get("/v1/ratio?track=plain&region=US&over.track=looped")
                        .json()
                        .required("ratio_high")
                        .isNull())
                .isTrue();
        assertThat(rowOf(movers, "looped").required("movement").isNull()).isTrue();
        assertThat(rowOf(movers, "plain").required("movement").isNull()).isFalse();
    }

    @Test
    void aDayOfTheSixthEstimatorKeepsWhatItPublished() throws Exception {
        stage(Parameters.DEFAULT.withVersions(new RuleVersions(3, 6)));

        assertThat(row("looped").required("estimate_high").isNull()).isFalse();
    }

    private static JsonNode rowOf(List<JsonNode> rows, String track) {
        return rows.stream()
                .filter(row -> row.required("track").asString().equals(track))
                .findFirst()
                .orElseThrow();
    }
}
