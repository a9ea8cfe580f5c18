package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.read.Answer;
import hushcount.cli.read.postgres.PostgresServer;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Under real noise, what PostgreSQL holds is what the cluster answers. It also checks the guide's week and skip rate, and GuideTest its other queries. */
class PostgresIT {
    private static final String ANSWER = "figure, low, high, quality";

    private LocalCluster cluster;
    private PostgresServer database;
    private Cli cli;
    private Instant now = Instant.parse("2026-03-05T23:30:00Z");
    private int listeners;

    /** At a tenth of this epsilon, the tallies' noise withholds the ratio in about one run of eight. */
    @Test
    void theTablesFollowTheClusterThroughFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws Exception {
        try (PostgresServer server = new PostgresServer();
                LocalCluster started = LocalCluster.builder(work.resolve("cluster"))
                        .nodes(1)
                        .settings(SettingsToml.parse("""
                                privacy.epsilon = 200
                                estimate = { share = 0.5, by = [] }
                                caps = { points = 8, per_key = 2 }
                                rollups = [
                                  { key = ["track", "type"], share = 0.3 },
                                  { key = ["region"], share = 0.1, publish = "daily", points = 8, per_key = 1 },
                                ]
                                """))
                        .testClock(now)
                        .javaOptions(LocalCluster.QUICK_START)
                        .start()) {
            database = server;
            cluster = started;
            cli = Cli.in(work)
                    .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                    .with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST))
                    .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
            store("Rival");
            followThroughFaults();
            readsEqualTheClusters();
            theGuidesQueriesRun();
            rollupsGoToTheirOwnSchemas();
            mistakesAreRefused();
        }
    }

    private void followThroughFaults() throws IOException {
        Object[] follow = {"export", "--to", database.url("public"), "--label", "Harbour", "--follow"};
        listen();
        advanceTo("05T23:31");
        try (Cli.Run first = cli.start(follow);
                Cli.Run second = cli.start(follow)) {
            second.await(() -> (first.out() + second.out()).contains("23:30"));
            advanceTo("06T00:10");
            listen();
            first.process().destroyForcibly();
            LocalNode node = cluster.nodes().getFirst();
            node.kill();
            database.stop();
            database.start();
            node.start();
            cluster.awaitReady();
            advanceTo("07T00:01");
            second.await(() -> second.out().contains("07T00:00"));
            assertThat(rows("SELECT title FROM catalogue")).doesNotContain("Secret");

            listen();
            advanceTo("07T00:03");
            second.await(() -> second.out().contains("07T00:02"));
            assertThat(rows("SELECT track, title FROM catalogue WHERE artist <> 'Ada'"))
                    .containsExactlyInAnyOrder("hit|Robert'); DROP TABLE catalogue;--", "moved|Moved", "secret|Secret");
            assertThat((first.out() + second.out()).lines()).doesNotHaveDuplicates();
        }
        store("Harbour");
        operator()
                .run(
                        "admin",
                        "incident",
                        "add",
                        "region=DE",
                        "--from=2026-03-05T23:40:00Z",
                        "--to=2026-03-05T23:50:00Z")
                .ok();
        cli.run("export", "--to", database.url("public")).ok();
    }

    private void readsEqualTheClusters() {
        assertThat(rows("SELECT count(*) FROM hushcount_periods")).containsExactly("27");
        assertThat(rows("SELECT track, region, " + ANSWER + " FROM latest"))
                .hasSizeGreaterThanOrEqualTo(6)
                .containsExactlyInAnyOrderElementsOf(listed("latest/counts"));
        assertThat(rows("SELECT track, region, " + ANSWER + " FROM hourly WHERE hour = '2026-03-06 00:00Z'"))
                .hasSizeGreaterThanOrEqualTo(6)
                .containsExactlyInAnyOrderElementsOf(listed("2026-03-06T00:59:00Z/counts?since=1h"));
        assertThat(rows("SELECT track, region, " + ANSWER + " FROM daily WHERE day = '2026-03-05'"))
                .anyMatch(row -> row.endsWith("incomplete"))
                .containsExactlyInAnyOrderElementsOf(listed("2026-03-05/counts?since=1d"));

        JsonNode inTheUs = analyst()
                .query("/v1/counts", Map.of("keys", List.of(key("hit", "US"), key("moved", "US"), key("secret", "US"))))
                .require()
                .required("sum");
        assertThat(rows("SELECT (hushcount_sum(parts)).* FROM latest WHERE region = 'US'")
                        .getFirst())
                .startsWith(lineOf(((ObjectNode) inTheUs).put("listed_only", true), false));
    }

    private static Map<String, String> key(String track, String region) {
        return Map.of("track", track, "region", region);
    }

    private void theGuidesQueriesRun() throws IOException {
        List<String> blocks = Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Cli.ROOT.resolve("docs/guides/postgresql.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        cli.run("export", "--to", database.url("by_type"), "--key=type,track", "--label=Harbour", "--from=2026-03-05")
                .ok();
        List<List<String>> answers = blocks.stream().map(this::rows).toList();

        List<String> week = cli.run(
                        "get",
                        "label=Harbour",
                        "--since=7d",
                        "--minute=2026-03-06",
                        "--group-by=region",
                        "--format=ndjson")
                .ok()
                .lines()
                .map(line -> lineOf(Json.MAPPER.readTree(line), false, "region"))
                .toList();
        assertThat(week).hasSize(2);
        assertThat(answers.getFirst().stream().map(row -> row.replaceFirst("\\|[0-9]+\\|[0-9nul]+$", "")))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(week.stream(), Stream.of("null|null|null|null|unknown"))
                                .toList());
        assertThat(answers.getFirst().getFirst()).endsWith("|2|1410");
        assertThat(rows(blocks.getFirst().replace("hushcount_in(parts, region)", "parts")))
                .as("as 6.0.0's guide has it")
                .hasSize(3)
                .allMatch(row -> row.split("\\|", -1)[3].equals("null"));
        assertThat(answers.get(1))
                .hasSize(3)
                .allMatch(row -> row.contains("|null|null|null|") && row.contains("lacks"));
        JsonNode ratio = analyst()
                .read("/v1/ratio?track=hit&type=skip&over.type=play&since=1d&minute=2026-03-06")
                .require();
        assertThat(rows(blocks.get(1).replace("2026-03-02", "2026-03-06")))
                .filteredOn(row -> row.startsWith("Robert"))
                .singleElement()
                .satisfies(row -> assertIsRatio(row.substring(row.indexOf('|') + 1), ratio));
        assertThat(database.rows("harbour", "public", blocks.getFirst())).isEqualTo(answers.getFirst());
        assertThat(database.rows("harbour", "public", "SELECT DISTINCT track FROM latest"))
                .contains("hit", "moved")
                .doesNotContain("secret");
    }

    private void rollupsGoToTheirOwnSchemas() {
        JsonNode ratio = analyst()
                .read("/v1/ratio?track=hit&type=skip&over.type=play&since=1d&minute=2026-03-06")
                .require();
        assertIsRatio(database.rows("hushcount", "by_type", """
                        SELECT (hushcount_ratio(hushcount_sum(hushcount_in(parts, 'skip')),
                                                hushcount_sum(hushcount_in(parts, 'play')))).*
                        FROM label_daily WHERE track = 'hit' AND day = '2026-03-06'""").getFirst(), ratio);

        cli.run("export", "--to", database.url("regions"), "--key=region", "--from=2026-03-06")
                .ok();
        assertThat(database.rows("hushcount", "regions", "SELECT 1 FROM hourly"))
                .isEmpty();
        for (String view : List.of("latest", "daily")) {
            assertThat(database.rows("hushcount", "regions", "SELECT region, " + ANSWER + " FROM " + view))
                    .hasSize(2)
                    .containsExactlyInAnyOrderElementsOf(analyst()
                            .read("/v1/releases/2026-03-06/counts?key=region")
                            .text()
                            .lines()
                            .map(line -> lineOf(Json.MAPPER.readTree(line), true, "region"))
                            .toList());
        }
    }

    private static void assertIsRatio(String row, JsonNode ratio) {
        assertThat(Stream.of(row.split("\\|", -1)).limit(3).map(Double::valueOf))
                .containsExactlyElementsOf(Stream.of("ratio", "ratio_low", "ratio_high")
                        .map(name -> ratio.required(name).asDouble())
                        .toList());
    }

    private void mistakesAreRefused() {
        cli.run("export", "--to", database.url("public"), "--key=track,type").failsWith("Name another schema");
        cli.run("export", "--to", database.url("watch"), "--key=track,released").failsWith("other than the watch list");
        cli.run("export", "--to", database.url("public"), "region=US").isMisuse("takes only");
        Cli.Run wrong = cli.run("export", "--to", "jdbc:postgresql://127.0.0.1:port/counts?password=hunter2");
        wrong.isMisuse("--to must be");
        assertThat(wrong.err()).doesNotContain("hunter2");
    }

    private List<String> rows(String sql) {
        return database.rows("hushcount", "public", sql);
    }

    private Api analyst() {
        return cluster.api(Role.ANALYST);
    }

    private Cli operator() {
        return cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
    }

    private List<String> listed(String download) {
        return analyst()
                .read("/v1/releases/" + download)
                .text()
                .lines()
                .map(line -> lineOf(Json.MAPPER.readTree(line), false, "track", "region"))
                .toList();
    }

    private static String lineOf(JsonNode row, boolean ofListeners, String... fields) {
        Object[] key = Stream.of(fields).map(field -> row.get(field).asString()).toArray();
        return Arrays.stream(Answer.of(row, ofListeners).cellsAfter(Answer.Extras.NONE, key))
                .map(String::valueOf)
                .collect(Collectors.joining("|"));
    }

    private void store(String labelOfMoved) throws IOException {
        Path file = Files.writeString(cli.workDir().resolve("catalogue.csv"), """
            track,title,artist,label,released
            hit,"Robert'); DROP TABLE catalogue;--",Ada; Bo,Harbour,1999
            unplayed,Quiet,Ada,Harbour,1999
            moved,Moved,Cy,%s,1999
            secret,Secret,Cy,Rival,2026-03-07T00:02Z
            """.formatted(labelOfMoved));
        CatalogueUpload.send(cluster.api(Role.OPERATOR), file, Map.of("_field", "track"));
    }

    private void advanceTo(String dayAndTime) {
        now = Instant.parse("2026-03-" + dayAndTime + ":00Z");
        cluster.setClock(now);
        cluster.awaitPublished(now.minusSeconds(60));
    }

    /** So many that noise cannot keep a played key from being listed. */
    private void listen() {
        List<Map<String, Object>> events = new ArrayList<>();
        for (int end = listeners + 4000; listeners < end; listeners++) {
            for (String track : List.of("hit", "moved", "secret")) {
                events.add(Map.of(
                        "event_id",
                        track + listeners,
                        "user",
                        listeners,
                        "track",
                        track,
                        "region",
                        listeners % 2 == 0 ? "US" : "DE",
                        "type",
                        listeners % 3 == 0 ? "skip" : "play",
                        "time",
                        now));
            }
        }
        cluster.api(Role.INGEST).query("/v1/events", events).require();
    }
}
