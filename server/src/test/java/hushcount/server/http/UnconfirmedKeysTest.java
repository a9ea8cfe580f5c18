package hushcount.server.http;

import static hushcount.server.http.StagedController.minute;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Known keys that nobody played, listed at 00:31 as if by their noise, beside two that were played. */
class UnconfirmedKeysTest extends WithStagedNode {
    private static final int FIRST_TEST = minute("2026-03-06T00:31:00Z");
    private static final int UNPLAYED = 200;

    @BeforeEach
    void startWithKnownKeys() throws Exception {
        restart(Parameters.DEFAULT, true);
        planKnownKeys(RuleVersions.NEWEST);
        node.counters.play(1000, 0, "hit", "US");
        // Its count is 11 standard deviations at the first test, and under 5 in the noisiest minutes after it.
        playOnce("faded", FIRST_TEST, 640);
        IntStream.range(0, UNPLAYED).forEach(track -> playOnce("unplayed" + track, FIRST_TEST, 0));
    }

    private void planKnownKeys(RuleVersions versions) {
        node.controller.plans.replaceAll(
                plan -> new DayPlan(plan.day(), Calibration.of(Parameters.DEFAULT, versions), plan.secret(), "known"));
        node.controller.announce();
    }

    private void playOnce(String track, int listedFrom, long events) {
        node.counters.play(0, 0, track, "US");
        node.counters.burst(listedFrom, events, KeyCodec.encode(0, List.of(track, "US")));
        node.counters.listFrom(listedFrom, track, "US");
    }

    private List<JsonNode> rows(String path) throws Exception {
        return node.get(path).json().required("rows").valueStream().toList();
    }

    private List<String> tracks(String path) throws Exception {
        return rows(path).stream().map(row -> row.required("track").asString()).toList();
    }

    private static boolean isUnconfirmed(JsonNode row) {
        return row.required("unconfirmed").asBoolean();
    }

    @Test
    void aDownloadMarksExactlyTheUnplayedKeys() throws Exception {
        assertThat(rows("/v1/releases/2026-03-06T05:00:00Z/counts?format=json"))
                .hasSize(UNPLAYED + 2)
                .allMatch(row ->
                        isUnconfirmed(row) == row.required("track").asString().startsWith("unplayed"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "top?n=10",
                "top?n=10000",
                "top?group_by=track",
                "risers?since=1h&n=2",
                "risers?since=1h&group_by=track",
                "risers?since=6h",
                "risers?since=6h&group_by=track"
            })
    void rankingsLeaveThemOut(String ranking) throws Exception {
        assertThat(tracks("/v1/" + ranking)).containsExactly("hit", "faded");
    }

    @Test
    void aGroupsSumLeavesThemOut() throws Exception {
        assertThat(rows("/v1/top?group_by=region").getFirst().required("keys").asInt())
                .isEqualTo(2);
    }

    @Test
    void aSeriesHasTheMarkFromTheListingUntilRealEventsCome() throws Exception {
        int release = minute("2026-03-06T02:10:00Z");
        node.counters.burst(release, 5000, KeyCodec.encode(0, List.of("unplayed0", "US")));
        assertThat(rows("/v1/series?day=2026-03-06&track=unplayed0&region=US")).allSatisfy(row -> {
            int minute = minute(row.required("minute").asString());
            assertThat(isUnconfirmed(row)).isEqualTo(minute >= FIRST_TEST && minute < release);
        });
        assertThat(tracks("/v1/top?minute=2026-03-06T02:10:00Z")).containsExactly("hit", "unplayed0", "faded");
    }

    @Test
    void aKeyStaysConfirmedWhenTheNoiseGrows() throws Exception {
        List<JsonNode> rows = rows("/v1/series?day=2026-03-06&track=faded&region=US");
        assertThat(rows).noneMatch(UnconfirmedKeysTest::isUnconfirmed);
        assertThat(rows.subList(32, rows.size()))
                .anyMatch(row -> row.required("count").asLong()
                        < 5 * row.required("stddev").asDouble());
    }

    @Test
    void daysOfEarlierVersionsAreRankedAsTheyWerePublished() throws Exception {
        planKnownKeys(new RuleVersions(3, 3));
        assertThat(rows("/v1/top")).hasSize(10).noneMatch(row -> row.has("unconfirmed"));
    }
}
