package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.client.HushcountClient;
import hushcount.fixtures.FixedSecrets;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Caps refuse half of one region's events, none of another's and nearly all of a third's. Estimates must restore the first two, and give no number for the third. */
@ExtendWith(FixedSecrets.class)
class EstimatesIT {
    private static final Instant START = Instant.parse("2026-03-06T05:10:00Z");
    private static final Instant LATER = START.plusSeconds(20 * 60);
    private static final int LISTENERS = 12_000;
    private static final int HEAVY_LISTENERS = 250;
    private static final int HEAVY_PLAYS = 1000;
    private static final String SETTINGS = """
            privacy.epsilon = 2000
            privacy.lookups = "listed"
            caps.points = 2
            caps.repeats = "squared"
            estimate.share = 0.5
            """;

    @Test
    void everyKindOfReadGivesTheSameEstimateOfTheRawCount(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            try (HushcountClient client = cluster.client().connect()) {
                assertThat(new Tally().send(client, plays("US", 4))).containsOnly("counted", "capped");
                assertThat(new Tally().send(client, plays("SE", 2))).containsOnly("counted");
                assertThat(new Tally().send(client, heavyPlays())).containsOnly("counted", "capped");
            }
            cluster.setClock(LATER.plusSeconds(60));
            cluster.awaitPublished(LATER);
            Api analyst = cluster.api(Role.ANALYST);

            // The first minute's anchor lies before the cluster began; the later one's does not.
            for (Instant minute : List.of(START, LATER)) {
                JsonNode row = analyst.read("/v1/counts?track=t0&region=US&minute=" + minute)
                        .require();
                assertThat(row.required("count").asLong()).isCloseTo(LISTENERS / 2, withinPercentage(5));
                assertThat(row.required("estimate").asLong()).isCloseTo(LISTENERS, withinPercentage(10));
                assertThat((long) LISTENERS)
                        .isBetween(
                                row.required("estimate_low").asLong(),
                                row.required("estimate_high").asLong());
                assertThat(row.required("refused_percent").asLong()).isBetween(46L, 54L);
                assertThat(row.required("saturated").asBoolean()).isFalse();
                assertThat(Stream.of(
                                rows(analyst, "/v1/top?region=US&minute=" + minute),
                                rows(analyst, "/v1/series?day=2026-03-06&track=t0&region=US")
                                        .filter(each -> each.required("minute")
                                                .asString()
                                                .equals(minute.toString())),
                                ExactCountsIT.listing(analyst, minute).lines().map(Json.MAPPER::readTree)))
                        .allSatisfy(rows -> assertThat(rows.filter(each -> each.required("track")
                                                        .asString()
                                                        .equals("t0")
                                                && each.required("region")
                                                        .asString()
                                                        .equals("US"))
                                        .map(each -> each.required("estimate")))
                                .containsExactly(row.required("estimate")));
            }
            JsonNode sweden = analyst.query(
                            "/v1/counts",
                            Map.of(
                                    "minute",
                                    LATER,
                                    "keys",
                                    Stream.of("t0", "t1", "unplayed")
                                            .map(track -> Map.of("track", track, "region", "SE"))
                                            .toList()))
                    .require();
            assertThat(sweden.at("/sum/estimate").asLong()).isCloseTo(2 * LISTENERS, withinPercentage(3));
            assertThat(sweden.at("/rows/2/estimate").isNull()).isTrue();

            JsonNode heavy = analyst.read("/v1/counts?track=loop&region=BR").require();
            assertThat(heavy.required("saturated").asBoolean()).isTrue();
            assertThat(Stream.of("estimate", "estimate_high", "refused_percent"))
                    .allMatch(column -> heavy.required(column).isNull());
            assertThat(heavy.required("estimate_low")).isEqualTo(heavy.required("low"));
            List<Map<String, String>> withHeavy =
                    List.of(Map.of("track", "t0", "region", "SE"), Map.of("track", "loop", "region", "BR"));
            JsonNode sum = analyst.query("/v1/counts", Map.of("keys", withHeavy))
                    .require()
                    .required("sum");
            assertThat(sum.required("saturated").asBoolean()).isTrue();
            assertThat(sum.required("estimate").isNull()).isTrue();
        }
    }

    private static Stream<JsonNode> rows(Api analyst, String path) {
        return analyst.read(path).require().required("rows").valueStream();
    }

    /** Far more than the first tier of the tallies follows. */
    private static List<Play> heavyPlays() {
        return IntStream.range(0, HEAVY_LISTENERS * HEAVY_PLAYS)
                .mapToObj(i -> new Play("e" + i, "BR" + i / HEAVY_PLAYS, "loop", "BR", START))
                .toList();
    }

    /** Each listener plays every track once, beginning with a track of their own. */
    private static List<Play> plays(String region, int tracks) {
        return IntStream.range(0, LISTENERS * tracks)
                .mapToObj(i -> new Play("e" + i, region + i / tracks, "t" + (i + i / tracks) % tracks, region, START))
                .toList();
    }
}
