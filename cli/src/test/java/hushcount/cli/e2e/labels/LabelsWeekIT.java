package hushcount.cli.e2e.labels;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.LocalCluster;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A label's export, report and comparison, with its own token. The noise and the caps are real, so each is held against {@code get}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LabelsWeekIT {
    private static final String LABEL = "label=<b>Harbour";
    private static final List<String> FIGURES = List.of(
            "change", "change_low", "change_high", "change_estimate", "change_estimate_low", "change_estimate_high");

    private static final String SETTINGS = """
            privacy.epsilon = 20
            caps = { points = 9, per_key = 3 }
            estimate = { share = 0.2, by = [] }
            rollups = [{ key = ["track"], share = 0.3 }]
            """;

    private static final String CATALOGUE = """
            track,title,artist,album,label,released
            single,Lanterns,Ada,Low Tide,<b>Harbour,2026-01-09
            duet,=1+1,Ada; Bo,Low Tide,<b>Harbour,2026-03-06T05:00Z
            unplayed,Fog,Ada,Low Tide,<b>Harbour,2026-03-06T05:00Z
            attic,Attic,Bo,High Noon,<b>Harbour,2026-03-03
            rivals,Secret,Ada,Midnight,Rival,2026-03-03
            """;

    private LocalCluster cluster;
    private Cli cli;
    private Path work;

    @BeforeAll
    void listenForTwoWeeks(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        work = folder;
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(Instant.parse("2026-02-22T23:58:00Z"))
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        CatalogueUpload.send(
                cluster.api(Role.OPERATOR), Files.writeString(work.resolve("tracks.csv"), CATALOGUE), Map.of());
        Stream.of("02-25T12:00", "03-03T01:00", "03-06T05:10", "03-06T21:00", "03-08T09:00")
                .forEach(this::playAt);
        advanceTo("03-09T06:00");
        cli = Cli.in(work)
                .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
        cli = cli.with(
                "HUSHCOUNT_TOKEN",
                cli.run("admin", "token", "create", "harbour", "--role", "analyst", "--where", LABEL)
                        .ok());
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private Instant advanceTo(String time) {
        Instant now = Instant.parse("2026-" + time + ":00Z");
        cluster.setClock(now);
        cluster.awaitPublished(now.minusSeconds(60));
        return now;
    }

    private void playAt(String time) {
        Instant now = advanceTo(time);
        SplittableRandom random = new SplittableRandom(now.getEpochSecond());
        List<Map<String, Object>> events = new ArrayList<>();
        for (int event = 0; event < 20_000; event++) {
            int user = random.nextInt(8000);
            events.add(Map.of(
                    "event_id",
                    time + event,
                    "user",
                    user,
                    "time",
                    now,
                    "region",
                    user % 3 == 0 ? "DE" : "US",
                    "track",
                    List.of("single", "duet", "attic", "rivals").get(random.nextInt(4))));
        }
        cluster.api(Role.INGEST).query("/v1/events", events).require();
    }

    private Cli.Run run(String command, Object... more) {
        return cli.run(
                Stream.concat(Stream.of(command.split(" ")), Stream.of(more)).toArray());
    }

    private JsonNode week(Object... more) {
        return run("get " + LABEL + " --minute 2026-03-08 --since 7d --format json", more)
                .json();
    }

    private List<JsonNode> duckDb(String file, String group) throws IOException, SQLException {
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement sql = duck.createStatement()) {
            sql.execute(Files.readString(Cli.ROOT.resolve("examples/sums.sql")));
            List<JsonNode> sums = new ArrayList<>();
            try (ResultSet rows = sql.executeQuery("SELECT unnest(hushcount_sum(day)) FROM '%s' AS day GROUP BY %s"
                    .formatted(work.resolve(file), group))) {
                while (rows.next()) {
                    Map<String, Object> sum = new HashMap<>();
                    for (String figure : FIGURES) {
                        sum.put(figure, rows.getObject(figure));
                    }
                    sums.add(Json.MAPPER.valueToTree(sum));
                }
            }
            return sums;
        }
    }

    private static List<String> figuresOf(JsonNode row) {
        return FIGURES.stream().map(name -> row.required(name).toString()).toList();
    }

    private static void assertSame(List<JsonNode> sums, Stream<JsonNode> expected) {
        assertThat(sums)
                .isNotEmpty()
                .map(LabelsWeekIT::figuresOf)
                .containsExactlyInAnyOrderElementsOf(
                        expected.map(LabelsWeekIT::figuresOf).toList());
    }

    @Test
    void aWeeksSumsAndIntervalsInDuckDbAreThoseOfGet() throws Exception {
        String export = "export " + LABEL + " --per 1d --from 2026-03-02 --to 2026-03-08";
        run(export, "--out", "week.parquet").ok();
        run(export, "--key", "track,region", "--out", "regions.parquet").ok();

        assertSame(duckDb("week.parquet", "label"), Stream.of(week("--sum").required("sum")));
        assertSame(
                duckDb("week.parquet", "track"),
                week("--group-by", "track").required("rows").valueStream());
        assertSame(
                duckDb("week.parquet", "album"),
                week("--group-by", "album").required("rows").valueStream());
        assertSame(
                duckDb("regions.parquet", "region"),
                week("--group-by", "region").required("rows").valueStream());
        assertSame(
                duckDb("week.parquet", "minute, track"),
                run("get " + LABEL + " --group-by track --per 1d --from 2026-03-02 --to 2026-03-08 --format json")
                        .json()
                        .required("rows")
                        .valueStream());
        assertSame(
                duckDb("week.parquet", "minute"),
                run("get " + LABEL + " --sum --per 1d --from 2026-03-02 --to 2026-03-08 --format json")
                        .json()
                        .required("rows")
                        .valueStream());
        assertThat(run(export).ok().lines())
                .hasSize(4 * 7)
                .anyMatch(row -> row.contains("Fog"))
                .noneMatch(row -> row.contains("rivals"));
    }

    @Test
    void duckDbRefusesToAddPeriodsThatShareNoise() throws Exception {
        run("export " + LABEL + " --per 6h --from 2026-03-06 --to 2026-03-06 --out hours.parquet")
                .ok();

        assertThat(duckDb("hours.parquet", "minute")).hasSize(4);
        assertThatThrownBy(() -> duckDb("hours.parquet", "album")).hasMessageContaining("share noise");
    }

    @Test
    void aReportHasTheLastWholeWeekAndKeepsNamesAsText() throws IOException {
        List<Path> files = run("report " + LABEL + " --week --out reports")
                .ok()
                .lines()
                .map(work::resolve)
                .toList();

        JsonNode sum = week("--sum").required("sum");
        long total = sum.required(sum.hasNonNull("change_estimate") ? "change_estimate" : "change")
                .asLong();
        List<String> table = Files.readAllLines(files.getLast());
        assertThat(table.get(1)).startsWith("total,<b>Harbour,," + total + ",");
        assertThat(table.stream().skip(2).map(line -> line.substring(0, line.indexOf(','))))
                .containsExactly(("movement" + " day".repeat(7) + " artist artist album album" + " track".repeat(4)
                                + " region region")
                        .split(" "));
        assertThat(table).anyMatch(line -> line.contains("'=1+1")).noneMatch(line -> line.contains("Secret"));
        assertThat(Files.readString(files.getFirst()))
                .contains(
                        "&lt;b>Harbour",
                        "Mon 2 Mar 2026 to Sun 8 Mar 2026",
                        String.format(Locale.ROOT, "<strong>%,d<", total))
                .doesNotContain("<b>", "Secret", "Midnight", "class=\"warning\"");
    }

    @Test
    void theOrderOfItsFieldsChangesNoComparison() {
        String compare = "get --with Bo --per 1d --day 2026-03-06";

        assertThat(run(compare, "region=US", "artist=Ada").ok())
                .isEqualTo(run(compare, "artist=Ada", "region=US").ok());
    }

    @Test
    void aReportSaysWhenItsPeriodIsNotWhole() throws IOException {
        String page = run("report artist=Bo --from 2026-02-20 --to 2026-03-10 --zone America/New_York")
                .ok()
                .lines()
                .toList()
                .getFirst();

        assertThat(Files.readString(work.resolve(page)))
                .contains("is not over", "have no counts")
                .doesNotContain("By artist");
        run("report label=Rival --week").failsWith("The catalogue has no track");
        run("report " + LABEL).isMisuse("--week");
    }

    @Test
    void anAlbumsFirstHoursLeaveOutItsSinglesEarlierPlays() {
        JsonNode rows = run("get --first 24h --per 1w --format json", "album=Low Tide")
                .json()
                .required("rows");

        JsonNode day = run("get --minute 2026-03-07T04:59:00Z --since 24h --format json", "album=Low Tide")
                .json();
        assertThat(rows).hasSize(1);
        assertThat(rows.get(0).get("figure")).isIn(day.get("change_estimate"), day.get("change"));
    }

    @Test
    void totalsFromEachReleaseCoverTheSameTime() {
        Cli.Run totals = run("get --first 7d --format json", "album=Low Tide", "--with", "High Noon");
        JsonNode older = run("get --minute 2026-03-06T00:59:00Z --since 73h --format json", "album=High Noon")
                .json();

        assertThat(totals.json().required("rows"))
                .map(row -> row.required("minutes_since_release").asInt())
                .containsExactly(73 * 60, 73 * 60);
        assertThat(totals.json().at("/rows/1/figure")).isIn(older.get("change_estimate"), older.get("change"));
        assertThat(totals.err()).contains("Low Tide has been out for only");
    }

    @Test
    void firstPlaysAreComparedDaysAfterTheirWatch() {
        JsonNode rows = run("get --first 2h --per 1h --format json", "album=Low Tide", "first_plays_since=release")
                .json()
                .required("rows");

        JsonNode hour = run(
                        "get --minute 2026-03-06T05:59:00Z --format json",
                        "album=Low Tide",
                        "first_plays_since=release")
                .json();
        assertThat(rows).hasSize(2);
        assertThat(rows.get(0).get("figure")).isEqualTo(hour.get("count"));
        assertThat(run("get --first 48h", "album=Low Tide", "first_plays_since=release")
                        .ok())
                .contains("counted_until", "2026-03-06T07:07:00Z");
        assertThat(run("get --first 4h --per 1h", "album=Low Tide", "first_plays_since=release")
                        .ok())
                .containsPattern("3h to 4h +Low Tide +unwatched");
    }

    @Test
    void albumsAreComparedFromTheReleaseOfMostOfTheirTracks() {
        JsonNode rows = run("get --first 2h --per 1h --format json", "album=Low Tide", "--with", "High Noon")
                .json()
                .required("rows");

        assertThat(rows.valueStream()
                        .map(row -> row.get("minutes_since_release") + " "
                                + row.get("name").asString() + " "
                                + row.get("minute").asString()))
                .containsExactly(
                        "60 Low Tide 2026-03-06T05:59:00Z",
                        "60 High Noon 2026-03-03T00:59:00Z",
                        "120 Low Tide 2026-03-06T06:59:00Z",
                        "120 High Noon 2026-03-03T01:59:00Z");
        JsonNode alone = run("get --minute 2026-03-06T05:59:00Z --since 1h --format json", "album=Low Tide")
                .json();
        assertThat(rows.get(0).get("figure")).isIn(alone.get("change_estimate"), alone.get("change"));
        assertThat(run("get artist=Ada --with Bo --per 1d --from 2026-03-06 --to 2026-03-07")
                        .ok()
                        .lines())
                .hasSize(5);
    }
}
