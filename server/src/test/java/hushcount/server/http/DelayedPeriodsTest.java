package hushcount.server.http;

import static hushcount.server.http.StagedController.FIRST;
import static hushcount.server.http.StagedController.LATEST;
import static hushcount.server.http.StagedController.minute;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.Delays;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tallies;
import hushcount.server.settings.Lateness;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The delays' keys as ledgers would fill them, under the real noise. The US and DE are large, and LI is tiny. */
class DelayedPeriodsTest extends WithStagedNode {
    private static final String US = "US";
    private static final String HOURS = "/v1/series?per=1h&from=2026-03-05T23:00:00Z&to=2026-03-06T04:59:00Z&track=hit";
    private static final String HOUR_OF_TWO = "minute=2026-03-06T02:59:00Z&since=1h";

    @BeforeEach
    void startWithGroups() throws Exception {
        restart(Parameters.DEFAULT, true);
        for (String region : List.of(US, "DE", "LI")) {
            node.counters.play(1000, 0, "hit", region);
        }
        feed("DE", 20_000, 0, 0);
        feed("LI", 1, 0, 0);
    }

    /** Samples so many events a minute in a region. Those from one minute on are held until another. */
    private void feed(String region, long perMinute, int heldFrom, int delivered) {
        arrive(region, perMinute, heldFrom, delivered);
        classify(region, perMinute, heldFrom, delivered);
    }

    private void arrive(String region, long perMinute, int heldFrom, int delivered) {
        for (int own = FIRST; own <= LATEST; own++) {
            for (List<String> group : List.of(List.<String>of(), List.of(region))) {
                sample(own >= heldFrom && own < delivered ? delivered : own, perMinute, group);
            }
        }
    }

    private void classify(String region, long perMinute, int heldFrom, int delivered) {
        for (int own = heldFrom; own <= delivered - Delays.SMALLEST_MINUTES; own++) {
            for (List<String> group : List.of(List.<String>of(), List.of(region))) {
                node.counters.burst(delivered, perMinute, Delays.classKey(group, Delays.classOf(own, delivered)));
            }
        }
    }

    private void sample(int minute, long events, List<String> group) {
        node.counters.burst(minute, events, Delays.sampleKey(group));
        node.counters.burst(
                minute, events, Tallies.keys(Parameters.DEFAULT, 0, group).getFirst());
    }

    private void holdTheUs(String from, String until) {
        feed(US, 20_000, minute(from), minute(until));
    }

    private List<JsonNode> rows(String path) throws Exception {
        return node.get(path).json().required("rows").valueStream().toList();
    }

    /** A character for each row: D if it is delayed, a dash if it is not, and a question mark if that is unknown. */
    private static String marks(List<JsonNode> rows) {
        return rows.stream()
                .map(row -> row.required("delayed"))
                .map(mark -> mark.isNull() ? "?" : mark.asBoolean() ? "D" : "-")
                .collect(Collectors.joining());
    }

    @Test
    void bothHoursOfAnOutageAreMarkedInItsRegionAndInThoseTooSmallToTell() throws Exception {
        holdTheUs("2026-03-06T01:15:00Z", "2026-03-06T02:05:00Z");
        assertThat(marks(rows(HOURS + "&region=US"))).isEqualTo("--DD--");
        assertThat(marks(rows(HOURS + "&region=LI"))).isEqualTo("--DD--");
        assertThat(marks(rows(HOURS + "&region=DE"))).isEqualTo("------");
    }

    @Test
    void aBacklogOfHoursMarksEveryHourThatItLeftAndTheOneThatItEntered() throws Exception {
        node.controller.lateness = Lateness.DAY;
        node.controller.announce();
        holdTheUs("2026-03-06T01:00:00Z", "2026-03-06T03:50:00Z");
        List<JsonNode> hours = rows(HOURS + "&region=US");
        // Long delays are placed only to within half their length, so the hour before the outage is marked too.
        assertThat(marks(hours)).isEqualTo("-DDDD-");
        assertThat(marks(rows(HOURS + "&region=DE"))).isEqualTo("------");
        assertThat(hours.getFirst().required("delayed_as_of").asString()).isEqualTo("2026-03-06T00:59:00Z");
        assertThat(hours.get(1).required("delayed_as_of").asString()).isEqualTo("2026-03-06T05:00:00Z");
    }

    @Test
    void aBacklogThatComesHoursLaterMarksItsQuarterOfAnHour() throws Exception {
        node.controller.lateness = Lateness.DAY;
        node.controller.announce();
        feed(US, 20_000, 0, 0);
        int own = minute("2026-03-06T00:05:00Z");
        int counted = minute("2026-03-06T04:50:00Z");
        for (List<String> group : List.of(List.<String>of(), List.of(US))) {
            sample(counted, 60_000, group);
            node.counters.burst(counted, 60_000, Delays.classKey(group, Delays.classOf(own, counted)));
        }
        String quarter = "/v1/series?per=15m&from=2026-03-06T00:00:00Z&to=2026-03-06T00:14:00Z&track=hit";

        assertThat(marks(rows(quarter + "&region=US"))).isEqualTo("D");
        assertThat(marks(rows(quarter + "&region=DE"))).isEqualTo("-");
    }

    @Test
    void aPeriodThatHoldsTheWholeOutageIsNotMarked() throws Exception {
        holdTheUs("2026-03-06T01:05:00Z", "2026-03-06T01:55:00Z");
        assertThat(marks(rows(HOURS + "&region=US"))).isEqualTo("------");
        assertThat(marks(rows("/v1/series?per=15m&from=2026-03-06T00:45:00Z&to=2026-03-06T02:14:00Z&" + HIT)))
                .isEqualTo("-DDDD-");
    }

    @Test
    void aRegionsOutageIsSeenThoughItIsLittleOfEveryonesEvents() throws Exception {
        feed(US, 600, minute("2026-03-06T01:15:00Z"), minute("2026-03-06T02:05:00Z"));
        assertThat(marks(rows(HOURS + "&region=US"))).isEqualTo("--DD--");
        assertThat(marks(rows(HOURS + "&region=LI"))).isEqualTo("------");
    }

    @Test
    void aDelayAcrossMidnightMarksTheDayBeforeOnceItsEventsHaveCome() throws Exception {
        holdTheUs("2026-03-05T23:30:00Z", "2026-03-06T00:20:00Z");
        String lastHour = "/v1/counts?minute=2026-03-05T23:59:00Z&since=1h&" + HIT;
        JsonNode before = readWhenPublished("2026-03-06T00:19:00Z", lastHour);
        JsonNode after = readWhenPublished("2026-03-06T00:20:00Z", lastHour);
        JsonNode atLast = readWhenPublished("2026-03-06T05:00:00Z", lastHour);

        assertThat(marks(List.of(before, after, atLast))).isEqualTo("-DD");
        assertThat(List.of(before, after, atLast))
                .extracting(row -> row.required("delayed_as_of").asString())
                .containsExactly("2026-03-06T00:19:00Z", "2026-03-06T00:20:00Z", "2026-03-06T00:59:00Z");
        assertThat(atLast.required("change")).isEqualTo(before.required("change"));
        assertThat(marks(rows(HOURS + "&region=US"))).isEqualTo("DD----");
        assertThat(marks(List.of(node.get("/v1/counts?minute=2026-03-06T00:59:00Z&since=2h&" + HIT)
                        .json())))
                .isEqualTo("-");
    }

    private JsonNode readWhenPublished(String latest, String path) throws Exception {
        node.controller.published = minute(latest);
        node.controller.announce();
        return node.get(path).json();
    }

    @Test
    void everyReadOfAPeriodHasTheMark() throws Exception {
        holdTheUs("2026-03-06T01:15:00Z", "2026-03-06T02:05:00Z");
        assertThat(marks(rows("/v1/risers?region=US&" + HOUR_OF_TWO))).isEqualTo("D");
        assertThat(marks(rows("/v1/risers?region=DE&" + HOUR_OF_TWO))).isEqualTo("-");
        assertThat(marks(rows("/v1/risers?group_by=track&" + HOUR_OF_TWO))).isEqualTo("D");
        assertThat(marks(rows("/v1/risers?region=US&minute=2026-03-06T01:59:00Z&since=3h")))
                .isEqualTo("D");
        assertThat(marks(rows("/v1/releases/2026-03-06T02:59:00Z/counts?format=json&since=1h")))
                .isEqualTo("-DD");
        assertThat(node.get("/v1/releases/2026-03-06T02:59:00Z/counts?since=4h").refusal())
                .matches("400 .*the day before.*");
        JsonNode sum = node.ask(
                        "/v1/counts",
                        "{'minute':'2026-03-06T02:59:00Z','since':'1h','keys':[{'track':'hit','region':'DE'},{'track':'hit','region':'US'}]}")
                .json();
        assertThat(marks(List.of(sum.at("/rows/0"), sum.at("/rows/1"), sum.required("sum"))))
                .isEqualTo("-DD");
        assertThat(node.get("/v1/counts?format=csv&" + HOUR_OF_TWO + "&" + HIT).text())
                .containsSubsequence("delayed,delayed_as_of", "true,2026-03-06T03:59:00Z");
    }

    @Test
    void aMarkedPeriodHasNotMovedAndKeepsItsFigures() throws Exception {
        node.counters.surge(minute("2026-03-06T02:00:00Z"), 2000, "hit", US);
        node.counters.surge(minute("2026-03-06T02:00:00Z"), 1000, "hit", "DE");
        String question =
                "{'minute':'2026-03-06T02:59:00Z','since':'1h','keys':[{'track':'hit','region':'US'},{'track':'hit','region':'DE'}]}";
        arrive(US, 20_000, minute("2026-03-06T01:15:00Z"), minute("2026-03-06T02:05:00Z"));
        JsonNode onTime = node.ask("/v1/movers", question).json().at("/rows/0");
        classify(US, 20_000, minute("2026-03-06T01:15:00Z"), minute("2026-03-06T02:05:00Z"));
        List<JsonNode> rows = node.ask("/v1/movers", question)
                .json()
                .required("rows")
                .valueStream()
                .toList();

        assertThat(onTime.required("moved").asBoolean()).isTrue();
        assertThat(rows)
                .extracting(row -> row.required("region").asString() + " " + row.required("moved"))
                .containsExactly("DE true", "US null");
        assertThat(marks(rows)).isEqualTo("-D");
        assertThat(rows.getLast().required("movement")).isEqualTo(onTime.required("movement"));
    }

    /** They take several runs of groups, and no other region's noise marks it. */
    @Test
    void amongManyRegionsOnlyTheDelayedOneIsMarked() throws Exception {
        feed("R700", 600, minute("2026-03-06T01:15:00Z"), minute("2026-03-06T02:05:00Z"));
        String keys = IntStream.range(0, 2000)
                .mapToObj(key -> "{'track':'%d','region':'R%d'}".formatted(key, key % 1000))
                .collect(Collectors.joining(","));
        assertThat(node.ask("/v1/counts", "{'minute':'2026-03-06T02:59:00Z','since':'1h','keys':[" + keys + "]}")
                        .json()
                        .required("rows")
                        .valueStream()
                        .filter(row -> row.required("delayed").asBoolean())
                        .map(row -> row.required("track").asString()))
                .containsExactly("700", "1700");
    }

    @Test
    void aDayThatHasLostAShardIsNotAskedForItsDelays() throws Exception {
        node.controller.givenUpOfSecondDay = List.of(0);
        node.controller.announce();
        List<JsonNode> hours = rows(HOURS + "&region=US");
        assertThat(marks(hours)).isEqualTo("-?????");
        assertThat(hours.getFirst().required("delayed_as_of").asString()).isEqualTo("2026-03-05T23:59:00Z");
    }

    @Test
    void daysOfEarlierVersionsKeepTheirColumns() throws Exception {
        DayPlan first = node.controller.plans.getFirst();
        node.controller.plans.set(
                0,
                new DayPlan(first.day(), Calibration.of(Parameters.DEFAULT, new RuleVersions(3, 3)), first.secret()));
        node.controller.announce();
        holdTheUs("2026-03-05T23:30:00Z", "2026-03-06T00:20:00Z");

        assertThat(node.get("/v1/counts?since=30m&minute=" + Minutes.format(FIRST + 59) + "&" + HIT)
                        .text())
                .contains("missing_minutes")
                .doesNotContain("delayed", "unconfirmed");
        assertThat(marks(rows(HOURS + "&region=US"))).isEqualTo("?D----");
    }
}
