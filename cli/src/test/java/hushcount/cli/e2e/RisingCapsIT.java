package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.plan.Population;
import hushcount.cli.plan.Trial;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.privacy.adaptive.CapChooser;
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

/** A first day without a hint, on which heavy traffic begins in the evening. Each listener plays more than the first caps allow. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class RisingCapsIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-05T00:00:00Z");
    private static final String SETTINGS = "privacy.epsilon = 200";
    private static final int START = 22 * 60 + 20;
    private static final int END = START + 10;
    private static final int LISTENERS = 1100;
    private static final int EVENTS_A_MINUTE = 28;

    @TempDir
    Path work;

    private static Instant at(int minute) {
        return MIDNIGHT.plus(ofMinutes(minute));
    }

    /** Everyone plays the same tracks, which no other minute has. */
    private void writePlays(int from, int to) throws IOException {
        List<Play> plays = IntStream.range(from * EVENTS_A_MINUTE, to * EVENTS_A_MINUTE)
                .boxed()
                .flatMap(track -> IntStream.range(0, LISTENERS)
                        .mapToObj(user ->
                                new Play("e" + track, "u" + user, "t" + track, "US", at(track / EVENTS_A_MINUTE))))
                .toList();
        Files.writeString(work.resolve("plays"), Play.ndjson(plays));
    }

    private static void assertRisesAsInTheBenchmark(JsonNode privacy) {
        record Alike(int listeners, int groups, Population.Reader reader) implements Population {
            @Override
            public int groupOf(long key) {
                return 0;
            }
        }
        Population population = new Alike(
                LISTENERS,
                1,
                (_, diary) -> IntStream.range(START * EVENTS_A_MINUTE, END * EVENTS_A_MINUTE)
                        .forEach(track -> diary.add(track / EVENTS_A_MINUTE, track)));
        List<String> simulated = Trial.withRises(
                        CapChooser.firstDay(SettingsToml.parse(SETTINGS).privacy()), population, 1, 1)
                .rises()
                .stream()
                .map(rise -> at(rise.minute()) + " " + 240 * rise.factor())
                .toList();
        assertThat(privacy.required("rises")
                        .valueStream()
                        .map(rise -> rise.required("from").asString() + " " + rise.required("points")))
                .hasSize(2)
                .isEqualTo(simulated);
    }

    @Test
    void aReplayRisesWhenTheBenchmarkDoesAndCountsEveryEvent() throws IOException {
        writePlays(START, END);
        Files.writeString(work.resolve("settings.toml"), SETTINGS);

        JsonNode totals = Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", FixedSecrets.javaOption())
                .run(
                        "replay",
                        "plays",
                        "--out",
                        "out",
                        "--config",
                        "settings.toml",
                        "--test",
                        "--every",
                        "1d",
                        "--json")
                .json();

        assertThat(totals.required("counted").asInt()).isEqualTo(LISTENERS * EVENTS_A_MINUTE * (END - START));
        assertRisesAsInTheBenchmark(
                Json.MAPPER.readTree(work.resolve("out/replay.json")).at("/days/0"));
    }

    @Test
    void aClustersRisesOutlastRestartsAndChangeNoPublishedValue() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(3)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(at(START - 5))
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            play(cluster, START, START + 1);
            JsonNode beforeAnyRise = row(cluster, START, START);
            play(cluster, START + 1, START + 4);
            JsonNode betweenRises = row(cluster, START, START + 3);
            cluster.nodes().forEach(LocalNode::kill);
            cluster.nodes().forEach(LocalNode::start);
            cluster.awaitReady();
            cluster.awaitSettled();
            play(cluster, START + 4, END);

            assertRisesAsInTheBenchmark(
                    cluster.api(Role.ANALYST).read("/v1/privacy").require());
            JsonNode last = row(cluster, END - 1, END - 1);
            double stddev = last.required("stddev").asDouble();
            assertThat(stddev)
                    .isGreaterThan(4 * beforeAnyRise.required("stddev").asDouble());
            assertThat(last.required("count").asDouble()).isCloseTo(LISTENERS, within(6 * stddev));
            assertThat(noiseOfUnplayedKeys(cluster, END - 1) / stddev).isBetween(0.6, 1.5);

            cluster.setClock(at(1441));
            cluster.awaitPublished(at(1440));
            assertThat(row(cluster, START, START)).isEqualTo(beforeAnyRise);
            assertThat(row(cluster, START, START + 3)).isEqualTo(betweenRises);
            assertThat(row(cluster, END - 1, END - 1)).isEqualTo(last);
        }
    }

    private void play(LocalCluster cluster, int from, int to) throws IOException {
        Cli producer = Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST));
        for (int minute = from; minute < to; minute++) {
            writePlays(minute, minute + 1);
            producer.run("send", "plays").ok();
            cluster.setClock(at(minute + 1));
            cluster.awaitPublished(at(minute));
        }
    }

    private static double noiseOfUnplayedKeys(LocalCluster cluster, int minute) {
        return Math.sqrt(IntStream.range(0, 100)
                .mapToDouble(unplayed -> Math.pow(
                        row(cluster, unplayed, minute).required("count").asDouble(), 2))
                .average()
                .orElseThrow());
    }

    /** Of the first track of one minute, at the end of another. */
    private static JsonNode row(LocalCluster cluster, int played, int minute) {
        return cluster.api(Role.ANALYST)
                .read("/v1/counts?track=t" + played * EVENTS_A_MINUTE + "&region=US&minute=" + at(minute))
                .require();
    }
}
