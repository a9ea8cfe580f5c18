package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Rollups from the catalogue and the watch list, on three nodes without noise. Fans play an album at 05:00 on two days. It comes out
 * on the second, on which every node is killed, all events are sent again, and the catalogue is replaced.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CatalogueRollupsIT {
    private static final int FANS = 120;

    /** Refusals are only sampled. Beside so many counted events, no sample makes the day unlike that of the kept shares. */
    private static final int OTHER_LISTENERS = 4000;

    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            caps = { points = 3, per_key = 1 }
            watch.points = 2
            rollups = [
              { key = ["track"], share = 0.1 },
              { key = ["artist", "region"], from_catalogue = true, share = 0.1, points = 100, per_key = 8 },
              { key = ["artist"], from_catalogue = true, publish = "daily", share = 0.1, points = 100, per_key = 4, kept_under = { points = 100, per_key = 4, events = 4840 }, kept = [{ count = 500, share = 0.8, stddev = 0.04 }] },
              { key = ["label"], from_catalogue = true, publish = "daily", share = 0.1, points = 100, per_key = 8, kept_under = { points = 100, per_key = 8, events = 9700 }, kept = [{ count = 500, share = 0.8, stddev = 0.04 }] },
              { key = ["album"], from_catalogue = true, where = { type = "save" }, publish = "hourly", share = 0.1, points = 9, per_key = 3 },
            ]
            """;

    private static final String CATALOGUE = """
            track,title,artist,artist_id,album,album_id,label,released
            single,Lanterns,Ada,a1,Low Tide,x1,Harbour,2026-02-01
            duet,Velvet,Ada; Bo,a1; b1,Low Tide,x1,Harbour,2026-03-07T06:00:00+01:00
            third,Ember,Ada,a1,Low Tide,x1,Harbour,2026-03-07T05:00:00Z
            fourth,Fog,Ada,a1,Low Tide,x1,Harbour,2026-03-07T05:00:00Z
            rivals,Other,Bo,b2,Low Tide,x2,Rival,2026-03-07T05:00:00Z
            later,Secret,Cy,c1,Midnight,x3,Rival,2026-03-07T20:00:00Z
            """;

    private LocalCluster cluster;
    private Api analyst;
    private Api harbour;
    private Cli cli;

    @BeforeAll
    void listen(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws IOException {
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(at("05T22:58"))
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        analyst = cluster.api(Role.ANALYST);
        cli = Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
        store(Files.writeString(work.resolve("tracks.csv"), CATALOGUE));
        harbour = cluster.api(
                cluster.nodes().getFirst(),
                cli.run("admin", "token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour")
                        .ok()
                        .strip());
        playAt("06T05:00", "06T05:00");
        Object others = IntStream.range(0, OTHER_LISTENERS)
                .mapToObj(other -> Map.of(
                        "event_id",
                        "1",
                        "user",
                        "other" + other,
                        "track",
                        "other",
                        "region",
                        "US",
                        "type",
                        "play",
                        "time",
                        at("06T05:00")))
                .toList();
        cluster.api(Role.INGEST).query("/v1/events", others).require();
        advanceTo("07T04:00");
        store(Files.writeString(
                work.resolve("newer.csv"),
                CATALOGUE + "unknown,Late,Ada,a1,Low Tide,x1,Harbour,2026-03-07T05:00:00Z\n"));
        playAt("07T05:00", "07T05:00");
        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().forEach(LocalNode::start);
        cluster.awaitReady();
        playAt("07T05:01", "07T05:00");
        advanceTo("07T08:30");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private static Instant at(String dayAndTime) {
        return Instant.parse("2026-03-" + dayAndTime + ":00Z");
    }

    private void store(Path catalogue) throws IOException {
        CatalogueUpload.send(cluster.api(Role.OPERATOR), catalogue, Map.of());
    }

    private void advanceTo(String time) {
        cluster.setClock(at(time));
        cluster.awaitPublished(at(time).minusSeconds(60));
    }

    private void playAt(String now, String time) {
        advanceTo(now);
        cluster.api(Role.INGEST).query("/v1/events", events(time)).require();
    }

    /** The main key takes each fan's first three events, and refuses the rest. */
    private static List<Map<String, Object>> events(String time) {
        List<Map<String, Object>> events = new ArrayList<>();
        for (int fan = 0; fan < FANS; fan++) {
            for (String play : List.of(
                    "single play",
                    "duet play",
                    "unknown play",
                    "third play",
                    "third save",
                    "fourth play",
                    "rivals play")) {
                events.add(Map.of(
                        "event_id",
                        time + events.size(),
                        "user",
                        fan,
                        "track",
                        play.split(" ", 2)[0],
                        "region",
                        "US",
                        "type",
                        play.split(" ", 2)[1],
                        "time",
                        at(time)));
            }
        }
        return events;
    }

    private long count(String key) {
        return analyst.read("/v1/counts?" + key).require().required("count").asLong();
    }

    private static List<String> rows(JsonNode answer, String field) {
        return answer.required("rows")
                .valueStream()
                .map(row -> describe(row, field))
                .toList();
    }

    private static String describe(JsonNode row, String field) {
        return row.required(field).asString() + " " + row.required("count").asLong();
    }

    @Test
    void aDuetCountsForBothArtistsByTheCatalogueThatWasFrozenWithTheDay() {
        assertThat(count("artist=Ada&region=US")).isEqualTo(2 * FANS);
        assertThat(count("artist_id=b1&region=US")).isEqualTo(FANS);
        assertThat(count("artist_id=b2&region=US")).isZero();
        assertThat(analyst.read("/v1/counts?artist=Ada&region=US").require().has("estimate"))
                .isTrue();
    }

    @Test
    void aSumThatWouldHaveADuetTwiceIsNull() {
        assertThat(sumOfArtists("a1", "b1").isNull()).isTrue();
        assertThat(sumOfArtists("a1", "b2").asLong()).isEqualTo(5 * FANS);
        assertThat(analyst.read("/v1/top?key=artist,region&group_by=region").body())
                .contains("group_by must name artist");
    }

    private JsonNode sumOfArtists(String... ids) {
        Object keys = Stream.of(ids).map(id -> Map.of("artist_id", id)).toList();
        return analyst.query("/v1/counts", Map.of("keys", keys))
                .require()
                .required("sum")
                .required("count");
    }

    @Test
    void aDailyRollupCountsPastTheMainCapsAndKeepsNamesakesApart() {
        JsonNode top = cli.run("top", "--key", "artist", "--format", "json").json();

        assertThat(top.required("minute").asString()).isEqualTo("2026-03-06T23:59:00Z");
        assertThat(rows(top, "artist_id")).containsExactly("a1 480", "b1 120", "b2 120");
        assertThat(cli.run("get", "label=Harbour", "--since", "1d").ok()).contains("600");
        assertThat(analyst.read("/v1/counts?artist=Bo").body()).contains("artist_id=b1", "artist_id=b2");
    }

    @Test
    void aDailyRollupWithKeptSharesHasEstimatesInEveryRead() {
        JsonNode ranked =
                analyst.read("/v1/top?key=artist").require().required("rows").required(0);
        JsonNode period = cli.run("get", "artist=Ada", "--since", "1d", "--format", "json")
                .json();

        assertThat(Stream.of("count", "estimate_low", "estimate", "estimate_high", "refused_percent")
                        .map(column -> ranked.required(column).asInt()))
                .containsExactly(480, 546, 600, 40 * FANS, 20);
        assertThat(period.findValue("change_estimate").asInt()).isEqualTo(600);
        assertThat(analyst.read("/v1/counts?artist=Ada")
                        .require()
                        .required("estimate")
                        .asInt())
                .isEqualTo(600);
        assertThat(analyst.read("/v1/releases/2026-03-06T23:59:00Z/counts?key=artist")
                        .text())
                .contains("\"estimate\":600");
    }

    @Test
    void keptSharesOfADayWithTwiceTheEventsGiveNoEstimateJustAsNoneDo() {
        assertThat(List.of("label=Harbour", "album_id=x1&album=Low%20Tide&type=save"))
                .allSatisfy(key -> assertThat(analyst.read("/v1/counts?" + key)
                                .require()
                                .required("estimate")
                                .isNull())
                        .isTrue());
    }

    @Test
    void betweenItsReleasesARollupShowsNothingAndItsTracksStandIn() {
        assertThat(analyst.read("/v1/top?key=artist&minute=2026-03-07T06:00:00Z")
                        .body())
                .contains("is published daily");
        assertThat(analyst.read("/v1/releases/2026-03-07T06:00:00Z/counts?key=album,type")
                        .text())
                .isEmpty();
        assertThat(analyst.read("/v1/counts?album_id=x1&type=save&minute=2026-03-07T05:30:00Z")
                        .body())
                .contains("is published hourly", "2026-03-07T05:59:00Z");
        assertThat(analyst.read("/v1/counts?artist=Ada&minute=2026-03-07T06:00:00Z")
                        .require()
                        .required("keys")
                        .asInt())
                .isEqualTo(5);
    }

    @Test
    void anHourlyRollupCountsWhatPassesItsFilterOnceThoughItWasRefusedAndSentAgain() {
        JsonNode saves = analyst.read("/v1/counts?album_id=x1&type=save").require();

        assertThat(describe(saves, "minute")).isEqualTo("2026-03-07T07:59:00Z 120");
        assertThat(saves.required("estimate").isNull()).isTrue();
        assertThat(analyst.read("/v1/counts?album_id=x1&type=play").body()).contains("has a filter on type");
        assertThat(analyst.read("/v1/counts?album_id=x1&type=save&since=7d").body())
                .contains("a day without the rollup");
        assertThat(analyst.read("/v1/series?album_id=x1&type=save&per=1h")
                        .require()
                        .required("rows"))
                .map(row -> row.required("change").asInt())
                .containsExactly(0, 0, 0, 0, 0, FANS, 0, 0);
    }

    @Test
    void theWatchListCountsFirstPlaysFromItsOwnPoints() {
        assertThat(rows(analyst.read("/v1/top?first_plays_since=release").require(), "title"))
                .containsExactlyInAnyOrder("Velvet 120", "Ember 120");
        assertThat(count("track=third&first_plays_since=release&minute=2026-03-07T05:00:00Z"))
                .isEqualTo(FANS);
        assertThat(count("track=third&first_plays_since=2026-03-07T05:00:00Z")).isEqualTo(FANS);
        assertThat(count("track=fourth&first_plays_since=release")).isZero();
        assertThat(cli.run("get", "album_id=x1", "first_plays_since=release").ok())
                .contains("240");
    }

    @Test
    void everyReadOfTheWatchListSaysUpToWhenItCounted() {
        for (String read : List.of(
                "counts?track=third&",
                "counts?album_id=x1&",
                "top?",
                "risers?since=2h&",
                "releases/latest/counts?",
                "series?album_id=x1&step=1h&")) {
            assertThat(analyst.read("/v1/" + read + "first_plays_since=release&format=csv")
                            .text())
                    .as(read)
                    .contains("counted_until", "2026-03-07T07:07:00Z");
        }
        assertThat(analyst.read("/v1/series?track=third&first_plays_since=release&per=1h&from=2026-03-07T04:00:00Z")
                        .require()
                        .required("rows"))
                .map(row -> row.required("watched_minutes") + " " + row.required("counted_until"))
                .containsExactly(
                        "0 null",
                        "60 \"2026-03-07T05:59:00Z\"",
                        "60 \"2026-03-07T06:59:00Z\"",
                        "8 \"2026-03-07T07:07:00Z\"",
                        "0 \"2026-03-07T07:07:00Z\"");
        assertThat(cli.run("get", "album_id=x1", "first_plays_since=release", "--group-by", "title")
                        .err())
                .contains("Counted until 2026-03-07T07:07:00Z");
    }

    @Test
    void aPeriodAfterTheWatchIsNeitherZeroNorAFall() {
        assertThat(cli.run("get", "track=third", "first_plays_since=release", "--since", "1h")
                        .ok())
                .contains("unwatched")
                .doesNotContain("0 to 0");
        assertThat(cli.run("get", "track=third", "first_plays_since=release", "--since", "2h", "--against", "2h")
                        .ok())
                .contains("unwatched")
                .doesNotContain("fell");
    }

    @Test
    void aReportOfTheWatchListSaysUpToWhenItCounted() throws IOException {
        List<Path> files = cli.run("report", "album_id=x1", "first_plays_since=release", "--from", "2026-03-07")
                .ok()
                .lines()
                .map(cli.workDir()::resolve)
                .toList();

        assertThat(Files.readString(files.getFirst()))
                .contains("Counted until 2026-03-07T07:07:00Z", "Daily listeners, added up");
        assertThat(Files.readAllLines(files.getLast()).get(1)).endsWith(",2026-03-07T07:07:00Z,128");
    }

    @Test
    void anAnswerFromAnEarlierReleaseNamesItsRollupAndItsEnd() {
        assertThat(cli.run("get", "label=Harbour").err())
                .contains("ends with the UTC day 2026-03-06", "daily rollup", "2026-03-07T08:29:00Z");
        assertThat(cli.run("get", "album_id=x1", "type=save", "--per", "1h", "--format", "csv")
                        .err())
                .contains("ends with 2026-03-07T07:59:00Z", "hourly rollup");
        assertThat(cli.run("get", "label=Harbour", "--since", "3h").err()).doesNotContain("ends with");
    }

    @Test
    void aTrackThatWasNotWatchedIsRefusedAndNotReadAsUnplayed() {
        for (String track : List.of("single", "unknown", "later")) {
            assertThat(analyst.read("/v1/counts?first_plays_since=release&track=" + track)
                            .body())
                    .contains("No such track has been watched");
        }
    }

    @Test
    void aLabelsTokenReadsOnlyItsOwnRows() {
        assertThat(rows(harbour.read("/v1/top?key=artist").require(), "artist_id"))
                .isEmpty();
        assertThat(rows(harbour.read("/v1/top?key=label").require(), "label")).containsExactly("Harbour 600");
        assertThat(harbour.read("/v1/counts?artist=Bo").require().required("count"))
                .as("her track at the label, without her namesake's")
                .isEqualTo(harbour.read("/v1/counts?track=duet").require().required("count"));
        for (String rivals : List.of(
                "label=Rival",
                "artist_id=b2",
                "artist=Bo&artist_id=b2",
                "track=rivals&first_plays_since=release",
                "track=rivals&first_plays_since=2026-03-07T05:00Z")) {
            assertThat(harbour.read("/v1/counts?" + rivals).status()).as(rivals).isEqualTo(404);
        }
    }

    @Test
    void aDayThatWasPlannedWithoutACatalogueGivesTheirSharesToTheMainKey() {
        assertThat(Stream.of("05", "06", "07")
                        .map(day -> analyst.read("/v1/privacy?day=2026-03-" + day)
                                .require()
                                .required("share")
                                .asDouble()))
                .containsExactly(0.9, 0.5, 0.4);
    }

    @Test
    void replayHasTheCatalogueOnItsFirstDayAndWritesEachRollupsOwnReleases() throws IOException {
        Files.write(cli.workDir().resolve("events.json"), Json.write(events("07T05:00")));
        Files.writeString(cli.workDir().resolve("settings.toml"), SETTINGS);

        cli.run(
                        "replay",
                        "events.json",
                        "--config",
                        "settings.toml",
                        "--catalogue",
                        "tracks.csv",
                        "--every",
                        "30m",
                        "--test",
                        "--out",
                        "out")
                .ok();

        Path out = cli.workDir().resolve("out");
        assertThat(out.resolve("by-album,type,album_id").toFile().list()).hasSize(24);
        assertThat(out.resolve("by-label").toFile().list()).containsExactly("2026-03-07T2359Z.ndjson");
        assertThat(rowsIn(out.resolve("by-label/2026-03-07T2359Z.ndjson"), "label"))
                .containsExactlyInAnyOrder("Harbour 600", "Rival 120");
        assertThat(rowsIn(out.resolve("by-track,first_plays_since/2026-03-07T0529Z.ndjson"), "track"))
                .containsExactlyInAnyOrder("duet 120", "third 120");
    }

    private static List<String> rowsIn(Path file, String field) throws IOException {
        return Files.readAllLines(file).stream()
                .map(line -> describe(Json.MAPPER.readTree(line), field))
                .toList();
    }
}
