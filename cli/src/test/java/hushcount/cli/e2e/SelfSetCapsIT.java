package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Listeners with 600 events a day, at the default caps and without noise. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class SelfSetCapsIT {
    private static final Instant FIRST_DAY = Instant.parse("2026-03-05T00:00:00Z");
    private static final String EXACT = "privacy.epsilon = 1e7";
    private static final int LISTENERS = 120;
    private static final int EVENTS_IN_HOUR = 25;

    @TempDir
    Path work;

    /** Everyone plays the same tracks, which no other time has. */
    private static List<Play> plays(Instant time, int tracks) {
        return IntStream.range(0, LISTENERS * tracks)
                .mapToObj(i -> new Play(time + "/" + i, "u" + i % LISTENERS, time + "/" + i / LISTENERS, "US", time))
                .toList();
    }

    @Test
    void aReplayThinsNobodyOnItsFirstDayAndLearnsItsSecondDaysCaps() throws IOException {
        Files.writeString(
                work.resolve("plays"),
                Play.ndjson(IntStream.range(0, 48)
                        .boxed()
                        .flatMap(hour -> plays(FIRST_DAY.plus(ofHours(hour)), EVENTS_IN_HOUR).stream())
                        .toList()));
        Files.writeString(work.resolve("exact.toml"), EXACT);

        Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", FixedSecrets.javaOption())
                .run("replay", "plays", "--out", "out", "--config", "exact.toml", "--test", "--every", "1d")
                .ok();

        JsonNode days = Json.MAPPER.readTree(work.resolve("out/replay.json")).required("days");
        assertThat(days.at("/0/caps/points").asInt()).isEqualTo(240);
        assertThat(days.at("/1/caps/points").asInt()).isBetween(600, 1000);
        assertThat(countedShare("2026-03-05", "08")).isEqualTo(1);
        assertThat(countedShare("2026-03-05", "10")).isZero();
        assertThat(countedShare("2026-03-06", "22")).isEqualTo(1);
    }

    private double countedShare(String day, String hour) throws IOException {
        return Files.readAllLines(work.resolve("out/" + day + "T2359Z.ndjson")).stream()
                        .map(Json.MAPPER::readTree)
                        .filter(row -> row.required("track").asString().startsWith(day + "T" + hour))
                        .mapToDouble(row -> row.required("count").asDouble())
                        .sum()
                / (LISTENERS * EVENTS_IN_HOUR);
    }

    @Test
    void aClusterSaysThatItsCapsDoNotFitAndKeepsTheNextOnesAcrossEmptyDays() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(EXACT))
                .testClock(FIRST_DAY.plus(ofHours(20)))
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            Cli cli =
                    Cli.in(work).with("HUSHCOUNT_URL", cluster.urls().getFirst().toString());
            Cli operator = cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
            Instant evening = FIRST_DAY.plus(ofHours(20));
            Files.writeString(work.resolve("plays"), Play.ndjson(plays(evening, 900)));
            cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST))
                    .run("send", "plays")
                    .ok();
            cluster.setClock(evening.plusSeconds(60));
            cluster.awaitPublished(evening);
            assertThat(operator.run("status").out()).contains("The caps do not fit: 240 points");

            Instant later = FIRST_DAY.plus(ofDays(3));
            cluster.setClock(later.plusSeconds(60));
            cluster.awaitPublished(later);

            JsonNode caps =
                    cluster.api(Role.ANALYST).read("/v1/privacy").require().required("caps");
            assertThat(caps.required("points").asInt()).isBetween(600, 1000);
            assertThat(caps.required("self_set").asBoolean()).isTrue();
            assertThat(operator.run("status").ok()).doesNotContain("caps");
        }
    }
}
