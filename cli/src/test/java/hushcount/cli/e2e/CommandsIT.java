package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.FixedSecrets;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands of a data engineer, an analyst and an operator, on one node without noise. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ExtendWith(FixedSecrets.class)
class CommandsIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final String ODD_TRACK = "Björk & co=1 +%";
    private static final String SETTINGS = """
            privacy.epsilon = 1e7
            caps.per_key = 2
            [[rollups]]
            key = ["track"]
            share = 0.3
            """;

    private LocalCluster cluster;
    private Path work;
    private Cli producer;
    private Cli analyst;
    private Cli operator;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse(SETTINGS))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start();
        Cli cli = Cli.in(dir).with("HUSHCOUNT_URL", cluster.urls().getFirst().toString());
        producer = cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST));
        analyst = cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST));
        operator = cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void sendAccountsForEveryRecordAndBadOnesSpoilNothing() throws IOException {
        List<Play> crowd = Play.crowd(5000, ODD_TRACK, "IS", START);
        String repeats = Play.ndjson(IntStream.range(0, 3)
                .mapToObj(i -> new Play("r" + i, "fan", "x", "IS", START))
                .toList());
        String late = new Play("l", "u", "x", "IS", START.minus(ofMinutes(301))).json();
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(work.resolve("plays.gz")))) {
            out.write((Play.ndjson(crowd) + "{\"broken\n\n" + late + "\n" + repeats
                            + crowd.getFirst().json())
                    .getBytes(UTF_8));
        }

        String totals = producer.run("send", "plays.gz", "--refused", "refused.ndjson", "--json")
                .exits(3);

        assertThat(Json.MAPPER.readTree(totals)).isEqualTo(Json.MAPPER.readTree("""
                {"read": 5006, "counted": 5002, "duplicate": 1, "late": 1, "early": 0, "capped": 1, "invalid": 1,
                 "skipped": 0, "unanswered": 0}"""));
        List<JsonNode> refused = Files.readAllLines(work.resolve("refused.ndjson")).stream()
                .map(Json.MAPPER::readTree)
                .toList();
        assertThat(refused)
                .extracting(
                        event -> event.get("line") + " " + event.get("status").asString())
                .containsExactly("5001 invalid", "5003 late", "5006 capped");
        assertThat(refused.get(1).get("record").asString()).isEqualTo(late);
    }

    @Test
    @Order(2)
    void sendReadsASpreadsheetOnceItIsToldTheZone() throws IOException {
        String rows = IntStream.range(0, 300)
                .mapToObj(i -> "e;listener" + i + ";\"a;b\";NO;2026-03-06 06:01:30\r\n")
                .collect(Collectors.joining("", "\uFEFFEvent_ID;Listener;Track;Region;Time\r\n", ";;;;\r\n"));
        Files.writeString(work.resolve("sheet.csv"), rows);

        Cli.Run unzoned = producer.run("send", "sheet.csv", "--field", "user=listener");
        Cli.Run rehearsed =
                producer.run("send", "sheet.csv", "--field", "user=listener", "--time-zone", "+01:00", "--dry-run");
        assertThat(rehearsed.ok()).hasLineCount(300).startsWith("""
                {"event_id":"e","user":"listener0","time":"2026-03-06T05:01:30Z","track":"a;b","region":"NO"}
                """);
        unzoned.exits(3);
        assertThat(unzoned.err()).contains("sheet.csv:2: invalid", "--time-zone");
        assertThat(producer.run("send", "sheet.csv", "--field", "user=listener", "--time-zone", "Europe/Oslo")
                        .ok())
                .containsPattern("counted +300");
    }

    @Test
    @Order(3)
    void sendDoesNotHoldBackEventsFromASlowPipe() throws IOException {
        Cli.Run send = producer.start("send", "-");
        send.write(new Play("early", "u", "x", "IS", START.plus(ofMinutes(10))).json() + "\n");
        send.await(() -> send.err().contains("stdin:1: early"));
        assertThat(send.finish().ok()).containsPattern("total +1");
    }

    @Test
    @Order(4)
    void anAnalystReadsCountsAndFollowsReleases() throws IOException {
        Cli.Run export = analyst.start(
                "export",
                "--from",
                START,
                "--to",
                START.plus(ofMinutes(1)),
                "--follow",
                "--format",
                "csv",
                "--out",
                "all");
        operator.run("admin", "clock", "2026-03-06T06:02:00+01:00").ok();
        assertThat(export.finish().ok().lines())
                .containsExactly("all/2026-03-06T0500Z.csv", "all/2026-03-06T0501Z.csv");
        assertThat(work.resolve("all/2026-03-06T0500Z.csv"))
                .content(UTF_8)
                .contains(ODD_TRACK)
                .doesNotContain("a;b");
        assertThat(work.resolve("all/2026-03-06T0501Z.csv")).content(UTF_8).contains(ODD_TRACK, "a;b");

        assertThat(analyst.run("get", "track=" + ODD_TRACK, "--format", "json")
                        .json()
                        .get("count")
                        .asLong())
                .isEqualTo(5000);
        assertThat(analyst.run("get", "track=a;b", "region=NO", "--day", "2026-03-06")
                        .ok()
                        .lines())
                .hasSize(3)
                .last()
                .asString()
                .contains("300");
        assertThat(analyst.run("top", "--since", START, "-n", 1).ok())
                .contains("a;b")
                .doesNotContain(ODD_TRACK);

        Files.writeString(
                work.resolve("label.csv"),
                "\uFEFFAlbum;ISRC\r\nOne;" + ODD_TRACK + "\r\nOne;\"a;b\"\r\nTwo;unplayed\r\nTwo;unplayed\r\n");
        analyst.run("get", "--catalogue", "label.csv", "--field", "track=isrc").failsWith("region", "--key track");
        JsonNode albums = analyst.run((Object[])
                        "get --catalogue label.csv --field track=isrc --key track --group-by album --format json"
                                .split(" "))
                .json();
        assertThat(albums.get("rows"))
                .extracting(row -> row.get("album").asString() + " " + row.get("count") + " " + row.get("keys"))
                .containsExactly("One 5300 2", "Two 0 1");
        assertThat(analyst.run((Object[])
                                "get --catalogue label.csv --field track=isrc --key track --sum --from 2026-03-06 --per 1m --format json"
                                        .split(" "))
                        .json()
                        .get("rows"))
                .extracting(row -> row.get("change").asLong())
                .containsExactly(5000L, 300L);
        JsonNode moves = analyst.run((Object[])
                        "get --catalogue label.csv --field track=isrc --key track --since 1m --against 1m --format json"
                                .split(" "))
                .json()
                .get("rows");
        assertThat(moves)
                .extracting(row -> row.get("track").asString() + " " + row.get("moved"))
                .containsExactly(ODD_TRACK + " true", "a;b true", "unplayed false");
        // Movements are estimates. Under this class's secrets the tallies do not sample the one capped play.
        assertThat(moves).extracting(row -> row.get("movement").asLong()).containsExactly(-5000L, 300L, 0L);
        assertThat(analyst.run("export", "--from", "2026-03-06", "--every", "2m", "--format", "csv", "--out", "ends")
                        .ok()
                        .lines())
                .containsExactly("ends/2026-03-06T0501Z.csv");
        assertThat(work.resolve("ends/2026-03-06T0501Z.csv"))
                .content(UTF_8)
                .startsWith("minute,")
                .contains("\n2026-03-06T05:01:00Z,");
        analyst.run("export", "--out", "top.xlsx").isMisuse(".parquet");
        assertThat(analyst.run("export", "region=NO").json().get("count").asLong())
                .isEqualTo(300);

        analyst.run("export", "--minute", START.plus(ofMinutes(9)), "--out", "none.parquet")
                .failsWith("not published");
        assertThat(work).isDirectoryNotContaining("glob:**none.parquet*");
    }

    @Test
    @Order(5)
    void sendFailsWhenEventsFollowTheGzipData() throws IOException {
        Path file = Files.copy(work.resolve("plays.gz"), work.resolve("appended.gz"));
        Files.writeString(file, new Play("more", "u", "x", "IS", START).json(), StandardOpenOption.APPEND);
        producer.run("send", file, "--dry-run").failsWith("appended.gz", "follows the gzip data");
    }

    @Test
    @Order(5)
    void exportCompressesAFileThatIsNamedSo() throws IOException {
        analyst.run("export", "--out", "latest.csv.gz").ok();
        try (InputStream in = new GZIPInputStream(Files.newInputStream(work.resolve("latest.csv.gz")))) {
            assertThat(new String(in.readAllBytes(), UTF_8))
                    .isEqualTo(analyst.run("export", "--format", "csv").ok());
        }
    }

    @Test
    @Order(5)
    void anAnswerThatCannotBeWrittenFailsItsCommand() {
        new Cli(Path.of("sh"), work, analyst.environment())
                .run("-c", "\"$0\" top --format csv >/dev/full", analyst.launcher())
                .failsWith("standard output");
    }

    @Test
    @Order(5)
    void aReaderThatLeavesEarlyIsNoError() {
        Cli.Run run = new Cli(Path.of("sh"), work, Map.of())
                .run("-c", "for c in status export; do \"$0\" $c --dir cluster | true; done", operator.launcher());
        run.ok();
        assertThat(run.err()).isEmpty();
    }

    @Test
    @Order(5)
    void aReplacementThatCannotFinishAddsNoNode() {
        Cli.in(work)
                .run("admin", "replace", "n1", "127.0.0.1:" + FreePorts.find(1), "--dir", "cluster")
                .failsWith("three nodes");
        assertThat(cluster.api(Role.OPERATOR).status().nodes()).hasSize(1);
    }

    @Test
    @Order(5)
    void eachRoleIsKeptToItsOwnRequests() {
        Api.Response anonymous =
                cluster.api(cluster.nodes().getFirst(), "hc_unknown").get("/v1/releases/latest");
        assertThat(anonymous.status()).isEqualTo(401);
        assertThat(anonymous.headers().firstValue("Hushcount-Test")).contains("true");
        assertThat(cluster.api(Role.INGEST).get("/v1/top").status()).isEqualTo(403);
        assertThat(cluster.api(Role.OPERATOR).get("/v1/top").status()).isEqualTo(200);
        analyst.run("status").failsWith("403", "HUSHCOUNT_TOKEN");
        analyst.run("send", "sheet.csv").failsWith("ingest");
    }

    @Test
    @Order(6)
    void anOperatorManagesTokensAndSettings() throws IOException {
        String secret = operator.run("admin", "token", "create", "grafana", "--role", "analyst")
                .ok()
                .strip();
        Api grafana = cluster.api(cluster.nodes().getFirst(), secret);
        assertThat(grafana.get("/v1/releases/latest").status()).isEqualTo(200);
        assertThat(operator.run("admin", "token", "list").ok()).containsPattern("grafana +analyst");
        operator.run("admin", "token", "revoke", "grafana").ok();
        assertThat(grafana.get("/v1/releases/latest").status()).isEqualTo(401);

        String shown = operator.run("admin", "config", "show").ok();
        assertThat(SettingsToml.parse(shown)).isEqualTo(SettingsToml.parse(SETTINGS));
        Files.writeString(work.resolve("next.toml"), shown.replace("per_key = 2", "per_key = 3"));
        assertThat(operator.run("admin", "config", "apply", "next.toml").ok()).contains("2026-03-07", "per_key = 3");
        operator.run("admin", "clock", START).failsWith("409");

        assertThat(operator.run("admin", "audit").ok())
                .containsSubsequence("create-token grafana", "revoke-token grafana", "apply-config")
                .doesNotContain(secret);
        assertThat(operator.run("admin", "verdicts").ok())
                .containsPattern("ingest .* 5,302")
                .doesNotContain("Incomplete");
        assertThat(operator.run("status").ok()).contains("2026-03-06T05:01:00Z").containsPattern("n1 .* up");
    }

    @Test
    @Order(6)
    void aTokenEndsWhenItExpiresAndOneOperatorsNeverDoes() throws IOException {
        String lasting = operator.run("admin", "token", "create", "season", "--role", "operator", "--expires-in", "90d")
                .ok()
                .strip();
        assertThat(operator.with("HUSHCOUNT_TOKEN", lasting)
                        .run("admin", "token", "list")
                        .ok())
                .containsPattern("season +operator +2\\d{3}-")
                .containsPattern("operator +operator +never");
        operator.run("admin", "token", "revoke", "operator").failsWith("never expires");

        String brief = operator.run("admin", "token", "create", "guest", "--role", "ingest", "--expires-in", "1s")
                .ok()
                .strip();
        Api guest = cluster.api(cluster.nodes().getFirst(), brief);
        assertThat(Eventually.holdsWithin(
                        Cli.PATIENCE, () -> guest.get("/v1/ingest/cluster").status() == 401))
                .isTrue();
        producer.with("HUSHCOUNT_TOKEN", brief).run("send", "plays.gz").failsWith("token");
    }

    @Test
    @Order(6)
    void sendFailsOnARevokedTokenWhileItsPipeIsIdle() throws IOException {
        String secret = operator.run("admin", "token", "create", "pipe", "--role", "ingest")
                .ok()
                .strip();
        try (Cli.Run send = producer.with("HUSHCOUNT_TOKEN", secret).start("send", "-")) {
            String late = new Play("old", "u", "x", "IS", START.minusSeconds(86_400)).json() + "\n";
            send.write(late);
            send.await(() -> send.err().contains("late"));
            operator.run("admin", "token", "revoke", "pipe").ok();
            send.write(late);
            send.await(() -> !send.process().isAlive());
            send.failsWith("token");
        }
    }

    @Test
    @Order(7)
    void aRolledBackDiskWithholdsTheDayUntilTheOperatorAbandonsIt() throws IOException {
        LocalNode node = cluster.nodes().getFirst();
        Path data = node.directory().data();
        Path older = work.resolve("older");
        node.kill();
        new Cli(Path.of("cp"), work, Map.of()).run("-a", data, older).ok();
        node.start();
        cluster.awaitReady();
        cluster.setClock(START.plus(ofMinutes(4)));
        cluster.awaitPublished(START.plus(ofMinutes(3)));
        node.kill();
        Directories.deleteTree(data);
        Directories.move(older, data);
        node.start();
        cluster.awaitReady();

        assertThat(Eventually.holdsWithin(
                        Cli.PATIENCE, () -> cluster.api(Role.OPERATOR).status().withheld() != null))
                .isTrue();
        assertThat(operator.run("admin", "verdicts").ok()).contains("Incomplete: n1 started with an old copy");
        assertThat(operator.run("status").ok()).contains("WITHHELD", "rolled back", "admin abandon-day");
        assertThat(operator.run("admin", "abandon-day").ok()).contains("resumes at 2026-03-07T00:00:00Z");

        Instant midnight = Instant.parse("2026-03-07T00:00:00Z");
        cluster.setClock(midnight.plus(ofMinutes(1)));
        cluster.awaitPublished(midnight);
        assertThat(analyst.run("export", "--from", START.plus(ofMinutes(1)), "--out", "rest")
                        .ok()
                        .lines())
                .containsExactly("rest/2026-03-06T0501Z.ndjson", "rest/2026-03-07T0000Z.ndjson");
    }

    @Test
    @Order(8)
    void aHistoryWithoutIdsCanBeSentAgainInAnotherFormat() throws IOException {
        Files.writeString(
                work.resolve("history.csv"),
                "user,track,region,time\nh,a,IS,@\nh,b,IS,@\n".replace("@", "2026-03-07T00:01:00Z"));
        Files.writeString(work.resolve("later.json"), """
                [{"time": "2026-03-07T01:01:00+01:00", "user": "h", "track": "b", "region": "IS", "skipped": false},
                 {"time": "2026-03-07T01:01:01+01:00", "user": "h", "track": "b", "region": "IS"}]""");
        producer.run("send", "history.csv").failsWith("--ids-from-content");
        producer.run("send", "history.csv", "--field", "user=a", "--field", "user=b")
                .isMisuse("user twice");

        JsonNode totals = producer.run("send", "history.csv", "later.json", "--ids-from-content", "--json")
                .json();

        assertThat(totals.required("counted").asInt()).isEqualTo(3);
        assertThat(totals.required("duplicate").asInt()).isEqualTo(1);
    }
}
