package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Follows the recipes of docs/guides/keys.md, with their own settings and commands, under real noise. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RecipesIT {
    private static final Instant NOON = Instant.parse("2026-03-06T12:00:00Z");
    private static final String TRACK = "trk:77";

    /** Each plays the track twice, and every other one skips it once. */
    private static final int LISTENERS = 8000;

    private LocalCluster cluster;
    private String recipes;
    private Cli cli;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        recipes = Files.readString(Cli.ROOT.resolve("docs/guides/keys.md")).split("## Recipes", 2)[1];
        String rollups = matches("(?s)```toml\n(.*?)```", recipes).stream()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 20\ncaps.points = 16\ncaps.per_key = 4\n" + rollups))
                .testClock(NOON)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        cli = Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST));
        List<Map<String, Object>> events = new ArrayList<>();
        for (int listener = 0; listener < LISTENERS; listener++) {
            for (String type : listener % 2 == 0 ? List.of("play", "play") : List.of("play", "skip", "play")) {
                events.add(Map.of(
                        "event_id",
                        events.size(),
                        "user",
                        listener,
                        "track",
                        TRACK,
                        "region",
                        "US",
                        "type",
                        type,
                        "time",
                        NOON));
            }
        }
        Files.write(work.resolve("events.json"), Json.write(events));
        cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST))
                .run("send", "events.json")
                .ok();
        cluster.setClock(NOON.plus(ofMinutes(1)));
        cluster.awaitPublished(NOON);
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void uniqueListenersCountEachListenerOnceAndSaySo() {
        assertThat(recipes).contains("hushcount get track=" + TRACK + "\n");
        Cli.Run table = cli.run("get", "track=" + TRACK);
        assertThat(table.err()).contains("count is of listeners");
        JsonNode row = cli.run("get", "track=" + TRACK, "--format", "json").json();
        assertThat(row.required("count").asDouble())
                .isCloseTo(LISTENERS, within(7 * row.required("stddev").asDouble()));

        assertThat(cli.run("top", "region=US").err()).contains("events of every type");
        assertThat(cli.run("get", "track=" + TRACK, "type=skip").err()).contains("the row's type");
    }

    @Test
    void groupsOfOneTypeAreNotSaidToHoldEveryType() {
        for (String command : List.of("get", "top")) {
            assertThat(cli.run(command, "track=" + TRACK, "type=skip", "--group-by", "track")
                            .err())
                    .contains("events of the type skip.");
        }
    }

    /** One track has all of the events, so nothing tells how many repeats the caps refused of it. SkipRateIT has a rate that is shown. */
    @Test
    void aSkipRateIsWithheldIfTheCapsMayHaveTakenAnyNumberOfEvents() {
        assertThat(recipes)
                .contains("hushcount get track=" + TRACK + " type=skip --over type=play\n")
                .contains("examples/skip_rate.py " + TRACK + "\n");

        assertThat(cli.run("get", "track=" + TRACK, "type=skip", "--over", "type=play")
                        .ok())
                .contains("No ratio", "has no estimate");
        new Cli(Cli.ROOT.resolve("examples/skip_rate.py"), cli.workDir(), cli.environment())
                .run(TRACK)
                .failsWith("The track has no rate");
    }

    @Test
    void listenersHaveNoRatio() {
        assertThat(cli.run("get", "track=" + TRACK, "--over", "track=other").ok())
                .contains("No ratio", "counts of listeners");
    }

    private static List<MatchResult> matches(String pattern, String text) {
        return Pattern.compile(pattern).matcher(text).results().toList();
    }
}
