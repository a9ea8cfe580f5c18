package hushcount.server.http;

import static hushcount.server.http.StagedController.FIRST;
import static hushcount.server.http.StagedController.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A change covers the period that was asked for, or says what it leaves out. */
class PeriodsTest extends WithStagedNode {
    private static final int TODAY = 301;
    private static final int FOUR_WEEKS = 28 * Minutes.PER_DAY;

    private long countAt(int minute) throws Exception {
        return node.get("/v1/counts?minute=" + Minutes.format(minute) + "&" + HIT)
                .json()
                .required("count")
                .asLong();
    }

    private void assertEveryReadGives(String since, long change, int start, int missingMinutes) throws Exception {
        String body = "{'since':'%s','group_by':[],'keys':[{'track':'hit','region':'US'}]}".formatted(since);
        JsonNode sums = node.lookUp(body).json();
        assertThat(List.of(
                        node.get("/v1/risers?since=" + since).json().at("/rows/0"),
                        node.get("/v1/counts?since=" + since + "&" + HIT).json(),
                        sums.required("sum"),
                        sums.at("/rows/0")))
                .allSatisfy(row -> {
                    assertThat(row.required("change").asLong()).isEqualTo(change);
                    assertThat(row.required("change_since").asString()).isEqualTo(Minutes.format(start));
                    assertThat(row.required("missing_minutes").asInt()).isEqualTo(missingMinutes);
                });
        assertThat(node.get("/v1/risers?format=csv&since=" + since).text())
                .contains(",change_since,missing_minutes,", "," + Minutes.format(start) + "," + missingMinutes + ",");
    }

    @Test
    void theTopRiserAcrossMidnightMayLeadOnNeitherDay() throws Exception {
        int midnight = StagedController.minute("2026-03-06T00:00:00Z");
        for (int track = 0; track < 250; track++) {
            node.counters.play(0, 0, "today" + track, "SE");
            node.counters.surge(midnight, 10_000, "today" + track, "SE");
            node.counters.play(10_000, 0, "yesterday" + track, "SE");
            node.counters.surge(midnight, -10_000, "yesterday" + track, "SE");
        }
        node.counters.play(8000, 0, "steady", "SE");

        for (int n : List.of(1, 100)) {
            assertThat(node.get("/v1/risers?region=SE&minute=2026-03-06T00:29:00Z&since=1h&n=" + n)
                            .json()
                            .at("/rows/0/track")
                            .asString())
                    .isEqualTo("steady");
        }
    }

    @Test
    void aLengthThatReachesBeforeTheClusterCoversAllOfItsDays() throws Exception {
        assertEveryReadGives("28d", countAt(FIRST + 59) + countAt(LATEST), FIRST - 1, FOUR_WEEKS - 60 - TODAY);
        assertEveryReadGives("1h", countAt(LATEST) - countAt(LATEST - 60), LATEST - 60, 0);
        assertThat(node.get("/v1/risers?since=999999d").status()).isEqualTo(200);
        assertThat(node.get("/v1/risers?since=2026-03-01T00:00:00Z").refusal()).matches("404 .*before the cluster.*");
    }

    @Test
    void aLengthThatReachesPastTheRetentionCoversWhatIsKept() throws Exception {
        node.controller.firstRetainedDay = Minutes.day(LATEST);
        assertEveryReadGives("28d", countAt(LATEST), LATEST - TODAY, FOUR_WEEKS - TODAY);
        assertThat(node.get("/v1/risers?since=" + Minutes.format(FIRST)).status())
                .isEqualTo(410);
    }

    @Test
    void aTotalAcrossAnAbandonedDayIsGivenWithItsGap() throws Exception {
        node.controller.endOfFirstDay = FIRST + 19;
        node.controller.announce();
        long acrossTheGap = countAt(FIRST + 19) - countAt(FIRST + 9) + countAt(LATEST);
        assertEveryReadGives(Minutes.format(FIRST + 9), acrossTheGap, FIRST + 9, 40);
        assertEveryReadGives(Minutes.format(FIRST + 29), countAt(LATEST), LATEST - TODAY, 30);
        assertThat(node.get("/v1/series?per=1d&from=2026-03-05T00:00:00Z&" + HIT)
                        .json()
                        .required("rows"))
                .extracting(row -> row.required("missing_minutes").asInt())
                .containsExactly(Minutes.PER_DAY - 20, Minutes.PER_DAY - TODAY);
    }

    @Test
    void weeksAndMonthsAddUpTheirDays() throws Exception {
        long both = countAt(FIRST + 59) + countAt(LATEST);
        for (Map.Entry<String, Integer> days :
                Map.of("7d", 7, "1w", 7, "1mo", 31).entrySet()) {
            JsonNode rows = node.get("/v1/series?from=2026-03-04&per=" + days.getKey() + "&" + HIT)
                    .json()
                    .required("rows");
            assertThat(rows).hasSize(1);
            assertThat(rows.at("/0/change").asLong()).isEqualTo(both);
            assertThat(rows.at("/0/missing_minutes").asInt()).isEqualTo(days.getValue() * Minutes.PER_DAY - 60 - TODAY);
        }
        // From a Friday, a week of 7d ends on Thursday 5 March, and one of 1w on Sunday.
        assertThat(node.get("/v1/series?from=2026-02-27&per=7d&" + HIT).json().required("rows"))
                .extracting(row -> row.required("change").asLong())
                .containsExactly(countAt(FIRST + 59), countAt(LATEST));
        assertThat(node.get("/v1/series?from=2026-02-27&per=1w&" + HIT).json().required("rows"))
                .hasSize(1);
        assertThat(List.of("36h", "999999mo", "999999w"))
                .allSatisfy(per -> assertThat(
                                node.get("/v1/series?per=" + per + "&" + HIT).status())
                        .isEqualTo(400));
    }

    @Test
    void aDateMeansItsWholeDay() throws Exception {
        assertEveryReadGives("2026-03-06", countAt(LATEST), LATEST - TODAY, 0);
        assertThat(node.get("/v1/counts?minute=2026-03-05&" + HIT)
                        .json()
                        .required("count")
                        .asLong())
                .isEqualTo(countAt(FIRST + 59));
        assertThat(node.get("/v1/series?from=2026-03-05&to=2026-03-05&" + HIT).json())
                .isEqualTo(node.get("/v1/series?day=2026-03-05&" + HIT).json());
        assertThat(node.get("/v1/counts?since=2026-03-07&" + HIT).status()).isEqualTo(400);
    }

    @Test
    void aSeriesOfManyKeysHasTheRowsAndSumsOfLookUps() throws Exception {
        String keys =
                "'keys':[{'track':'hit','region':'US'},{'track':'hit','region':'DE'},{'track':'b-side','region':'US'}]";
        JsonNode rows = node.ask("/v1/series", "{'from':'2026-03-05','per':'1h',%s}".formatted(keys))
                .json()
                .required("rows");
        assertThat(rows.valueStream()
                        .filter(row -> row.required("region").asString().equals("DE")))
                .hasSize(7)
                .containsExactlyElementsOf(node.get("/v1/series?from=2026-03-05&per=1h&track=hit&region=DE")
                        .json()
                        .required("rows"));

        JsonNode byRegion = node.ask("/v1/series", "{'per':'1h','group_by':['region'],%s}".formatted(keys))
                .json()
                .required("rows");
        assertThat(byRegion).hasSize(2 * 6);
        assertThat(byRegion.valueStream().skip(2).limit(2).map(row ->
                        (JsonNode) row.asObject().without("minute")))
                .containsExactlyElementsOf(
                        node.lookUp("{'minute':'2026-03-06T01:59:00Z','since':'1h','group_by':['region'],%s}"
                                        .formatted(keys))
                                .json()
                                .required("rows"));
        assertThat(node.ask("/v1/series", "{'keys':[" + "{},".repeat(999) + "{}]}")
                        .status())
                .isEqualTo(413);
    }
}
