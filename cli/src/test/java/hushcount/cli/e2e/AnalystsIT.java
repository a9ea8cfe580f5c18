package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.server.identity.Ceiling;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An analyst's everyday commands, on one noise-free node that counts through two midnights: UTC's and New York's. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AnalystsIT {
    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            rollups = [{key = ["track"], share = 0.1}, {key = ["track", "type"], share = 0.1}]
            """;
    private static final String CATALOGUE = """
            track,title,artist,album,label,released
            t1,Déjà Vu,Beyoncé,B’Day,Harbour,2006
            t2,Don’t Stop,Ada,Low Tide,Rival,2026-03-05
            t3,Secret,Ada,High Tide,Rival,2026-03-12
            """;
    private static final List<Instant> TIMES = Stream.of("05T23:58", "06T04:59", "06T05:00", "06T05:01")
            .map(time -> Instant.parse("2026-03-" + time + ":00Z"))
            .toList();

    private LocalCluster cluster;
    private Path work;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .ceiling(new Ceiling(1e7, 1e-9))
                .testClock(TIMES.getFirst())
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        run("admin catalogue store", Files.writeString(dir.resolve("tracks.csv"), CATALOGUE))
                .ok();
        for (int step = 0; step < 3; step++) {
            Instant time = TIMES.get(step);
            String events = "event_id,user,time,track,region,type\n" + plays(100 << step, time, "t1,US,play")
                    + plays(30, time, "t1,DE,skip") + plays(50, time, "t2,US,play") + plays(40, time, "t3,US,play");
            run("send", Files.writeString(dir.resolve("events.csv"), events)).ok();
            cluster.setClock(TIMES.get(step + 1));
        }
        cluster.awaitPublished(TIMES.get(2));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void daysAreLocalOnesFromALocalMidnightOrInAZone() {
        for (String days : List.of(
                "--from 2026-03-05T00:00:00-05:00",
                "--from 2026-03-05 --zone America/New_York",
                "--from 2026-03-05 --to 2026-03-06 --zone=-05:00 --sum")) {
            assertThat(rows("get track=t1 region=US --per 1d " + days, "period_start", "change"))
                    .containsExactly("2026-03-05T00:00:00-05:00 300", "2026-03-06T00:00:00-05:00 400");
        }
        assertThat(rows("get track=t1 region=US --per 1d --from 2026-03-05", "change"))
                .containsExactly("100", "600");
        assertThat(rows("top -n 1 --since 2026-03-06 --zone America/New_York", "change"))
                .containsExactly("400");
        run("get track=t1 --per 1d --zone Mars").isMisuse("not a zone");
        run("get track=t1 --per 1d --from yesterday").isMisuse("not a time");
    }

    @Test
    void aSearchTakesAnArtistAndATitleAsTheyAreTyped() {
        assertThat(run("top --key track --search", "beyonce deja vu").ok())
                .contains("Déjà Vu")
                .doesNotContain("Stop");
        assertThat(run("top --key track --search", "don't stop").ok())
                .contains("Don’t Stop")
                .doesNotContain("Vu");
    }

    @Test
    void aCommandWaitsForItsTokensRate() {
        String token =
                run("admin token create slow --role analyst --rate 1/s").ok().strip();

        as(token, "export --from 2026-03-06T04:53:00Z --to 2026-03-06T05:00:00Z --out slow")
                .ok();

        assertThat(work.resolve("slow").toFile().list()).hasSize(8);
        run("admin token create feed --role ingest --rate 1/s").isMisuse("analyst");
    }

    @Test
    void aLabelsTokenReadsItsOwnTracksAndItsReadsAreLogged() throws IOException {
        String token = run("admin token create harbour --role analyst --where label=Harbour")
                .ok()
                .strip();

        assertThat(as(token, "top").ok()).contains("Déjà Vu").doesNotContain("t2", "t3");
        assertThat(as(token, "export --key track --format csv").ok().lines()).hasSize(2);
        as(token, "get label=Rival --group-by album").failsWith("The catalogue has no track with label");
        as(token, "get track=t2").failsWith("no key with track t2");

        assertThat(run("admin token list").ok()).containsPattern("harbour +analyst +never +--where label=Harbour");
        assertThat(run("admin audit").ok()).contains("harbour for role analyst with --where label=Harbour");
        assertThat(Files.readString(
                        cluster.nodes().getFirst().directory().root().resolve("node.log")))
                .contains("ReadLog: harbour 200 GET /v1/top", "ReadLog: harbour 404 GET /v1/counts?track=t2")
                .doesNotContain(token);
    }

    @Test
    void anUnreleasedAlbumIsSeenOnlyByThoseWhoSeeAhead() {
        String token = run("admin token create planner --role analyst --see-ahead")
                .ok()
                .strip();

        assertThat(rows("get label=Rival --group-by album", "album")).containsExactly("Low Tide");
        assertThat(run("top --search secret").ok()).doesNotContain("t3");
        assertThat(as(token, "top --search secret").ok()).contains("High Tide");
    }

    @Test
    void noOperatorRaisesTheBudgetAboveTheCeiling() throws IOException {
        for (String higher : List.of("privacy.epsilon = 2e7", "privacy.delta = 1e-8")) {
            run("admin config apply", Files.writeString(work.resolve("higher.toml"), higher))
                    .failsWith("above the ceiling");
        }
        run("admin config apply", Files.writeString(work.resolve("same.toml"), SETTINGS))
                .ok();
        assertThat(cluster.api(Role.ANALYST)
                        .read("/v1/privacy/budget")
                        .require()
                        .at("/ceiling/delta")
                        .asDouble())
                .isEqualTo(1e-9);

        Cli.in(work).run("init", "--hosts", "127.0.0.1", "--max-epsilon", 1).isMisuse("above the ceiling");
        Cli.in(work)
                .run("init", "--hosts", "127.0.0.1", "--max-epsilon", 3, "--dir", "capped")
                .ok();
        assertThat(Json.MAPPER
                        .readTree(work.resolve("capped/nodes/n1/node.json"))
                        .at("/genesis/ceiling/epsilon")
                        .asDouble())
                .isEqualTo(3);
    }

    @Test
    void anAlbumBreaksDownByRegionAndByType() {
        assertThat(rows("get label=Harbour --group-by region", "region", "count"))
                .containsExactly("DE 60", "US 600");
        assertThat(rows("get track=t2 --group-by type --since 1d", "type", "change"))
                .containsExactly("play 150", "skip 0");
        assertThat(rows("get label=Harbour --group-by album,type --per 1w", "type", "change"))
                .containsExactly("play 700", "skip 90");
        assertThat(run("get label=Harbour --group-by region").ok()).containsPattern("US +[0-9]+ +[0-9]+ (to|or) ");
        run("get label=Harbour --group-by region,type").failsWith("match no key");
    }

    @Test
    void aTableOfGroupsHasTheLargestFirst() {
        assertThat(run("get label=Harbour --group-by region").ok()).containsSubsequence("US", "DE");
    }

    @Test
    void aWrongNameGetsAHintFromListedKeysOrTheCatalogue() {
        assertThat(run("get label=Harbour type=plays").err()).contains("Did you mean type=play?");
        assertThat(run("get label=Harbour region=us --group-by album --per 1h").err())
                .contains("Did you mean region=US?");
        assertThat(run("top region=IS").err()).contains("Listed keys have US, DE.");
        assertThat(run("report label=Harbour type=plays --from 2026-03-06").err())
                .contains("Did you mean type=play?");
        assertThat(run("get", "track=Déjà Vu").err()).contains("is a title, and track= takes an id: t1.");
        assertThat(run("get track=t2 type=skip").err()).doesNotContain("No listed key");
        assertThat(run("get track=Secret").err()).as("under the embargo").doesNotContain("t3", "is a title");
    }

    @Test
    void theSkipRateOfATitleNamesItsId() {
        Map<String, String> environment = Map.of(
                "HUSHCOUNT_URL", cluster.urls().getFirst().toString(), "HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));

        new Cli(Cli.ROOT.resolve("examples/skip_rate.py"), work, environment)
                .run("Secret")
                .failsWith("is a title. Give its id: t3");
    }

    @Test
    void aRefusalSaysWhatToDoInTheAnalystsOwnTerms() throws IOException {
        assertThat(run("get label=Harbour type=play --group-by region").err())
                .contains("Leave out type or region.")
                .doesNotContain("keys[", "HTTP");
        run("get region=US").failsWith("Add track.");
        run("top --key track type=play").failsWith("Ask for the key track,type");
        assertThat(run("top --key album").err()).contains("--group-by album").doesNotContain("operator");
        assertThat(run("get --catalogue", Files.writeString(work.resolve("ids.csv"), "track\nt1\n"))
                        .err())
                .containsOnlyOnce("Or read a rollup");
        assertThat(run("report label=Harbour type=play --from 2026-03-06").err())
                .contains("does not count by type and region together")
                .doesNotContain("match no key");
    }

    @Test
    void aSenderOfLateOrEarlyEventsIsToldTheClockAndTheLimit() throws IOException {
        Instant now = TIMES.getLast();
        Path file = Files.writeString(
                work.resolve("untimely.csv"),
                "event_id,user,time,track,region,type\n" + plays(2, now.minusSeconds(86_400), "t1,US,play")
                        + plays(1, now.plusSeconds(7200), "t1,US,play"));
        Cli.Run send = run("send", file);

        send.exits(1);
        assertThat(send.err())
                .contains(
                        "over 1 in 100 events were late",
                        "2 events were late. The cluster's clock shows " + now,
                        "at most 5h1m behind it",
                        "1 event was early",
                        "hushcount admin clock");
        assertThat(run("send --dry-run", file).err()).contains("Some would be late", "Some would be early");
    }

    private static String plays(int listeners, Instant time, String key) {
        return IntStream.range(0, listeners)
                .mapToObj(user -> "1,%s%s%d,%s,%s\n".formatted(time, key.replace(',', '.'), user, time, key))
                .collect(Collectors.joining());
    }

    private List<String> rows(String command, String... columns) {
        return run(command + " --format json")
                .json()
                .required("rows")
                .valueStream()
                .map(row -> Stream.of(columns)
                        .map(name -> row.required(name).asString())
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private Cli.Run run(String command, Object... more) {
        return Cli.in(work)
                .run(Stream.of(command.split(" "), more, new Object[] {"--dir", cluster.directory()})
                        .flatMap(Stream::of)
                        .toArray());
    }

    private Cli.Run as(String token, String command) {
        return Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", token)
                .run((Object[]) command.split(" "));
    }
}
