package hushcount.server.http;

import static hushcount.server.http.StagedController.minute;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.Incident;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Events of DE from 01:30 to 03:00 were lost. */
class IncompleteFiguresTest extends WithStagedNode {
    private static final String HOURS = "/v1/series?per=1h&from=2026-03-05T23:00:00Z&to=2026-03-06T04:59:00Z&track=hit";
    private static final String BOTH = "'keys':[{'track':'hit','region':'US'},{'track':'hit','region':'DE'}]";

    @BeforeEach
    void play() {
        node.counters.play(1000, 0, "hit", "DE");
    }

    private void reportTheLoss() {
        node.controller.incidents = List.of(
                new Incident(minute("2026-03-06T01:30:00Z"), minute("2026-03-06T02:59:00Z"), Map.of("region", "DE")));
        node.controller.announce();
    }

    /** A character for each row: I if it is incomplete, and a dash if it is not. */
    private static String marks(JsonNode answer, String column) {
        return answer.required("rows")
                .valueStream()
                .map(row -> row.required(column).asBoolean() ? "I" : "-")
                .collect(Collectors.joining());
    }

    @Test
    void theHoursOfTheLossAreMarkedAndSoIsEveryLaterTotalOfItsDay() throws Exception {
        reportTheLoss();
        assertThat(marks(node.get(HOURS + "&region=DE").json(), "change_incomplete"))
                .isEqualTo("--II--");
        assertThat(marks(node.get(HOURS + "&region=DE").json(), "incomplete")).isEqualTo("--IIII");
        assertThat(marks(node.get(HOURS + "&region=US").json(), "incomplete")).isEqualTo("------");
    }

    @Test
    void anAnswerThatWasCachedBeforeGetsTheMarkAndKeepsItsValues() throws Exception {
        for (String path :
                List.of("/v1/top?region=DE&n=1", "/v1/counts?track=hit&region=DE", "/v1/top?group_by=track&n=1")) {
            node.controller.incidents = List.of();
            node.controller.announce();
            JsonNode before = node.get(path).json();
            reportTheLoss();
            JsonNode after = node.get(path).json();

            assertThat(before.findValues("incomplete")).isEmpty();
            assertThat(after.findValues("incomplete")).map(JsonNode::asBoolean).containsExactly(true);
            assertThat(after.findValues("count")).isEqualTo(before.findValues("count"));
        }
    }

    @Test
    void aSumIsMarkedIfOneOfItsKeysIs() throws Exception {
        reportTheLoss();
        JsonNode answer = node.ask("/v1/counts", "{'since':'1h'," + BOTH + "}").json();
        assertThat(marks(answer, "incomplete")).isEqualTo("-I");
        assertThat(answer.at("/sum/incomplete").asBoolean()).isTrue();
        assertThat(answer.at("/sum/change_incomplete").asBoolean()).isFalse();
    }

    @Test
    void nothingIsSaidToHaveMovedAgainstAPeriodThatLacksEvents() throws Exception {
        reportTheLoss();
        assertThat(node.ask("/v1/movers", "{'since':'1h','against':'2h'," + BOTH + "}")
                        .json()
                        .required("rows"))
                .map(row -> row.required("region").asString() + " " + row.required("incomplete") + " "
                        + row.required("moved").isNull())
                .containsExactlyInAnyOrder("US false false", "DE true true");
    }
}
