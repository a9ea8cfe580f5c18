package hushcount.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Parameters;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The numbers in analysts' answers, at the default settings and under the real noise. */
class PublishedNumbersTest extends WithStagedNode {
    private static final int KEYS = 20_000;
    private static final int PLAYS_A_MINUTE = 7;
    private static final int MINUTES_TODAY = 301;

    @BeforeEach
    void useTheDefaults() throws Exception {
        restart(Parameters.DEFAULT, true);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 2026-03-06T04:59:00Z, 1",
        "1, 2026-03-05T23:10:00Z, 350",
        "5, 2026-03-06T01:00:00Z, 240",
    })
    void intervalsOfCountsSumsAndChangesCoverTheTruth(int keysInSum, String since, int minutesSince) throws Exception {
        IntStream.range(0, KEYS).forEach(track -> node.counters.play(PLAYS_A_MINUTE, 0, "t" + track, "US"));
        boolean sums = keysInSum > 1;
        String keys = IntStream.range(0, KEYS)
                .mapToObj(track ->
                        "{'track':'t%d','region':'US'%s}".formatted(track, sums ? ",'album':" + track / keysInSum : ""))
                .collect(Collectors.joining(","));
        JsonNode rows = node.lookUp(
                        "{'since':'%s',%s'keys':[%s]}".formatted(since, sums ? "'group_by':['album']," : "", keys))
                .json()
                .required("rows");

        double fourErrors = 4 * Math.sqrt(0.95 * 0.05 * keysInSum / KEYS);
        long aMinute = (long) PLAYS_A_MINUTE * keysInSum;
        assertThat(List.of(
                        coverage(rows, "", aMinute * MINUTES_TODAY), coverage(rows, "change_", aMinute * minutesSince)))
                .allSatisfy(share -> assertThat(share).isCloseTo(0.95, within(fourErrors)));
    }

    /** A fraction's low bits could give the exact count away. A standard deviation is the same for every count. */
    @Test
    void everyNumberThatDependsOnACountIsAnInteger() throws Exception {
        node.counters.play(1000, 0, "hit", "US");
        String since = "2026-03-06T04:00:00Z";
        JsonNode grouped = node.lookUp(
                        "{'since':'%s','group_by':['region'],'keys':[{'track':'hit','region':'US'}]}".formatted(since))
                .json();
        List<JsonNode> rows = List.of(
                node.get("/v1/counts?since=" + since + "&" + HIT).json(),
                grouped.required("sum"),
                grouped.at("/rows/0"),
                node.get("/v1/series?" + HIT).json().at("/rows/100"),
                node.get("/v1/top").json().at("/rows/0"),
                node.get("/v1/risers?since=" + since).json().at("/rows/0"),
                node.get("/v1/releases/latest/counts").lines().getFirst());
        for (JsonNode row : rows) {
            assertThat(row.propertyNames())
                    .contains("count", "estimate", "estimate_low", "estimate_high", "refused_percent");
            assertThat(row.properties())
                    .filteredOn(member -> member.getValue().isFloatingPointNumber())
                    .allMatch(member -> member.getKey().endsWith("stddev"));
        }
    }

    private static double coverage(JsonNode rows, String prefix, long truth) {
        long covering = rows.valueStream()
                .filter(row -> row.required(prefix + "low").asLong() <= truth
                        && truth <= row.required(prefix + "high").asLong())
                .count();
        return (double) covering / rows.size();
    }
}
