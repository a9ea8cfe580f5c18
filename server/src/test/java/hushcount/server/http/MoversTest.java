package hushcount.server.http;

import static hushcount.server.http.StagedController.LATEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A label's 5,000 tracks under the real noise. The first hundred surge in the last period. */
class MoversTest extends WithStagedNode {
    private static final int TRACKS = 5000;
    private static final int SURGING = 100;
    private static final int SURGE = 6000;

    private List<JsonNode> movers(int minutes, String options, boolean albums) throws Exception {
        IntStream.range(0, TRACKS).forEach(track -> node.counters.play(2, 0, "" + track, "US"));
        IntStream.range(0, SURGING)
                .forEach(track -> node.counters.surge(LATEST - minutes + 1, SURGE / minutes, "" + track, "US"));
        String keys = IntStream.range(0, TRACKS)
                .mapToObj(track ->
                        "{'track':'%d','region':'US'%s}".formatted(track, albums ? ",'album':" + track / 10 : ""))
                .collect(Collectors.joining(","));
        return node.ask("/v1/movers", "{'since':'%dm',%s'keys':[%s]}".formatted(minutes, options, keys))
                .json()
                .required("rows")
                .valueStream()
                .toList();
    }

    private static boolean surged(JsonNode row) {
        return Integer.parseInt(row.required("track").asString()) < SURGING;
    }

    /** Periods that meet, that lie apart in one day, and that lie in two. */
    @ParameterizedTest
    @CsvSource({"5, 5m", "120, 2h", "30, 100m", "20, 2026-03-05T23:40:00Z"})
    void theTracksThatMovedComeFirstAndFewOthersAreChosen(int minutes, String against) throws Exception {
        List<JsonNode> rows = movers(minutes, "'against':'" + against + "',", false);
        assertThat(rows.subList(0, SURGING))
                .allMatch(row -> surged(row) && row.required("moved").asBoolean());
        assertThat(rows.stream()
                        .filter(row -> !surged(row) && row.required("moved").asBoolean()))
                .hasSizeLessThan(14);
        long covering = rows.stream()
                .filter(row -> row.required("movement_low").asLong() <= (surged(row) ? SURGE : 0)
                        && row.required("movement_high").asLong() >= (surged(row) ? SURGE : 0))
                .count();
        assertThat((double) covering / TRACKS).isCloseTo(0.95, within(0.012));
    }

    @Test
    void groupsMoveByTheirEstimates() throws Exception {
        restart(Parameters.DEFAULT, true);
        List<JsonNode> rows = movers(60, "'group_by':['album'],", true);
        assertThat(rows).hasSize(TRACKS / 10);
        assertThat(rows.subList(0, SURGING / 10))
                .allMatch(row -> Integer.parseInt(row.required("album").asString()) < SURGING / 10)
                .allMatch(row -> row.required("moved").asBoolean());
    }

    @Test
    void aMoverWithoutAnEstimateSaysThatItIsSaturated() throws Exception {
        restart(Parameters.DEFAULT, true);
        node.counters.play(100, 0, "1", "US");
        String question = "{'since':'60m','keys':[{'track':'1','region':'US'}]}";
        assertThat(node.ask("/v1/movers", question)
                        .json()
                        .at("/rows/0/saturated")
                        .toString())
                .isEqualTo("false");

        node.counters.play(0, Tallies.ALL_COUNTED);
        node.counters.play(0, Tallies.GROUP_COUNTED, "US");
        JsonNode row = node.ask("/v1/movers", question).json().at("/rows/0");
        assertThat(row.required("movement").isNull()).isTrue();
        assertThat(row.required("saturated").asBoolean()).isTrue();
    }

    @Test
    void periodsThatOverlapOrHaveGapsAreRefused() throws Exception {
        assertThat(node.ask("/v1/movers", "{'keys':[]}").refusal()).matches("400 .*need since.*");
        assertThat(node.ask("/v1/movers", "{'keys':[],'since':'2h','against':'1h'}")
                        .refusal())
                .matches("400 .*overlap.*");
        assertThat(node.ask("/v1/movers", "{'keys':[],'since':'4h'}").refusal()).matches("404 .*119 minutes without.*");
        assertThat(node.ask("/v1/movers", "{'keys':[],'since':'999999w'}").refusal())
                .matches("404 .*earlier period.*");
    }
}
