package hushcount.server.http;

import static hushcount.server.http.StagedController.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** 1.0.0 and 2.0.0 read a late day from its midnight once an earlier day had been restored. */
class OlderDaysTest extends WithStagedNode {
    private static final int MIDNIGHT = Minutes.firstOf(Minutes.day(FIRST));
    private static final String MINUTE = Minutes.format(FIRST + 20);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDayKeepsItsFiguresOnceItsFirstMinuteIsKnown(int version) throws Exception {
        restart(Parameters.DEFAULT.withVersions(new RuleVersions(version, version)), true);
        node.counters.play(1000, 0, "hit", "US");
        node.controller.firstOfSchedule = MIDNIGHT - 1;
        List<JsonNode> answered = figuresIfItBeganAt(MIDNIGHT);

        assertThat(figuresIfItBeganAt(FIRST)).isEqualTo(answered);
        assertThat(node.get("/v1/counts?minute=" + Minutes.format(FIRST - 1) + "&" + HIT)
                        .status())
                .isEqualTo(404);
        JsonNode change =
                node.get("/v1/counts?since=1h&minute=" + MINUTE + "&" + HIT).json();
        assertThat(change.required("change_since").asString()).isEqualTo(Minutes.format(FIRST - 1));
        assertThat(change.required("missing_minutes").asInt()).isEqualTo(39);
    }

    private List<JsonNode> figuresIfItBeganAt(int minute) throws Exception {
        node.controller.firstOfOrigin = minute;
        node.controller.announce();
        String range = "from=" + Minutes.format(FIRST) + "&to=" + Minutes.format(FIRST + 59) + "&" + HIT;
        List<JsonNode> figures = new ArrayList<>();
        for (String read : List.of(
                "series?" + range,
                "series?per=15m&" + range,
                "top?minute=" + MINUTE,
                "risers?since=1h&minute=" + MINUTE)) {
            assertThat(node.get("/v1/" + read).json().required("rows"))
                    .isNotEmpty()
                    .allSatisfy(
                            row -> figures.add(((ObjectNode) row).without(List.of("change_since", "missing_minutes"))));
        }
        return figures;
    }
}
