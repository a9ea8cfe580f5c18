package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The cluster runs from 18:00 on 5 March to just after midnight in New York, and its counts start again at 19:00 there. */
class LocalDaysTest extends WithStagedNode {
    private long countAt(String minute) throws Exception {
        return node.get("/v1/counts?minute=" + minute + "&" + HIT)
                .json()
                .required("count")
                .asLong();
    }

    @Test
    void aLocalDayAddsUpItsPartsOfTwoUtcDaysHoweverItIsAskedFor() throws Exception {
        long lastOfDay = countAt("2026-03-06T04:59:00Z");
        String fifth = "2026-03-05T00:00:00-05:00 " + (countAt("2026-03-05T23:59:00Z") + lastOfDay);
        String sixth = "2026-03-06T00:00:00-05:00 " + (countAt("latest") - lastOfDay);
        String keys = "'keys':[{'track':'hit','region':'US'}]";

        for (StagedNode.Answer answer : List.of(
                node.get("/v1/series?per=1d&from=2026-03-05T00:00:00-05:00&" + HIT),
                node.get("/v1/series?per=1d&from=2026-03-05&zone=America/New_York&" + HIT),
                node.get("/v1/series?per=1d&from=2026-03-05T05:00:00Z&to=2026-03-06&zone=-05:00&" + HIT),
                node.ask("/v1/series", "{'per':'1d','from':'2026-03-05T00:00:00-05:00'," + keys + "}"),
                node.ask(
                        "/v1/series",
                        "{'per':'1d','from':'2026-03-05','zone':'EST5EDT','group_by':[]," + keys + "}"))) {
            assertThat(periods(answer)).containsExactly(fifth, sixth);
        }
        assertThat(periods(node.get("/v1/series?per=1d&day=2026-03-05&zone=America/New_York&" + HIT)))
                .containsExactly(fifth);
        assertThat(periods(node.get("/v1/series?per=1d&zone=America/New_York&" + HIT)))
                .containsExactly(sixth);

        String day = "since=2026-03-05&minute=2026-03-05&zone=America/New_York&";
        assertThat(List.of(
                        node.get("/v1/counts?" + day + HIT).json(),
                        node.get("/v1/risers?" + day + HIT).json().at("/rows/0"),
                        node.lookUp("{'since':'2026-03-05','minute':'2026-03-05','zone':'America/New_York'," + keys
                                        + "}")
                                .json()
                                .required("sum")))
                .allSatisfy(row -> assertThat(fifth).endsWith(" " + row.required("change")));
    }

    @Test
    void anOffsetWhosePlusWasNotEncodedCountsAndUtcRowsStayAsTheyWere() throws Exception {
        assertThat(periods(node.get("/v1/series?per=1d&from=2026-03-06T00:00:00+09:00&" + HIT)))
                .containsExactly("2026-03-06T00:00:00+09:00 " + (countAt("2026-03-05") + countAt("latest")));
        JsonNode inUtc = node.get("/v1/series?per=1d&from=2026-03-05&" + HIT).json();
        assertThat(inUtc.findValues("period_start")).isEmpty();
        assertThat(node.get("/v1/series?per=1d&from=2026-03-05T00:00:00-05:00&zone=UTC&" + HIT)
                        .json())
                .isEqualTo(inUtc);
        assertThat(node.get("/v1/series?per=1d&zone=New+York&" + HIT).refusal()).startsWith("400 zone must be");
    }

    private static List<String> periods(StagedNode.Answer answer) {
        return answer.json()
                .required("rows")
                .valueStream()
                .map(row -> row.required("period_start").asString() + " " + row.required("change"))
                .toList();
    }
}
