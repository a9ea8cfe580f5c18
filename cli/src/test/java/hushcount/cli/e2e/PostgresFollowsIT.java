package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.read.postgres.PostgresServer;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Two exports follow a real node through random changes and faults. Their tables must then equal those of fresh exports. */
@Lengthy
class PostgresFollowsIT {
    private static final List<String> TRACKS = List.of("own", "moved", "sold");
    private static final List<String> REGIONS = List.of("US", "DE");
    private static final Instant START = Instant.parse("2026-03-05T12:00:00Z");

    private final List<Follower> followers = new ArrayList<>();
    private final List<String> daysToImport = new ArrayList<>(List.of("2026-03-03", "2026-03-04"));
    private final List<List<String>> incidents = new ArrayList<>();
    private Random random;
    private LocalCluster cluster;
    private PostgresServer database;
    private Cli operator;
    private Instant now = START;
    private int listeners;

    private final class Follower {
        final String schema;
        final Cli cli;
        final String key;
        Cli.Run run;

        Follower(String schema, String key, String grant) {
            this.schema = schema;
            this.key = key;
            String token = operator.run("admin", "token", "create", schema, "--role=analyst", grant)
                    .ok();
            cli = operator.with("HUSHCOUNT_TOKEN", token.strip());
            start();
        }

        void start() {
            run = cli.start(
                    "export",
                    "--to",
                    database.url(schema),
                    "--key",
                    key,
                    "--label=Harbour",
                    "--from=2026-03-03",
                    "--follow");
        }

        boolean hasTables() {
            assertThat(run.process().isAlive()).as(run.err()).isTrue();
            return !rows("public", "SELECT 1 WHERE to_regclass('" + schema + ".hushcount_export') IS NOT NULL")
                    .isEmpty();
        }

        boolean hasCaughtUp() {
            return hasTables()
                    && !rows(
                                    schema,
                                    "SELECT 1 FROM hushcount_export WHERE last_minute >= '" + now.minusSeconds(60)
                                            + "'")
                            .isEmpty();
        }
    }

    private static String settings(String types) {
        return """
                privacy.epsilon = 1e7
                retention.days = 3
                caps = { points = 8, per_key = 2 }
                rollups = [{ key = ["track", "type"], share = 0.3, where = { type = [%s] } }]
                """.formatted(types);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void theTablesEqualAFreshExports(long seed, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws Exception {
        random = new Random(seed);
        try (PostgresServer server = new PostgresServer();
                LocalCluster started = LocalCluster.builder(work.resolve("cluster"))
                        .nodes(1)
                        .settings(SettingsToml.parse(settings("'play', 'skip'")))
                        .testClock(now)
                        .javaOptions(LocalCluster.QUICK_START)
                        .start()) {
            database = server;
            cluster = started;
            operator = Cli.in(work)
                    .with("HUSHCOUNT_URL", cluster.urls().getFirst().toString())
                    .with("HUSHCOUNT_TOKEN", cluster.token(Role.OPERATOR))
                    .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
            storeCatalogue("first");
            followers.add(new Follower("service", "track,region", "--see-ahead"));
            followers.add(new Follower("harbour", "track,type", "--where=label=Harbour"));
            while (now.isBefore(START.plus(Duration.ofDays(3)))) {
                cluster.api(Role.INGEST).query("/v1/events", playsAt(now)).require();
                advanceTo(now.plus(Duration.ofMinutes(1 + random.nextInt(600))));
                changeSomething();
                changeSomething();
                followers.forEach(follower -> Eventually.await(follower.schema, Cli.PATIENCE, follower::hasCaughtUp));
            }
            followers.forEach(this::compareWithAFreshExport);
        } finally {
            followers.forEach(follower -> follower.run.close());
        }
    }

    private void changeSomething() throws IOException {
        switch (random.nextInt(9)) {
            case 0, 1 -> storeCatalogue("changed");
            case 2 -> {
                String types = random.nextBoolean() ? "'play'" : "'play', 'skip'";
                Path file = Files.writeString(operator.workDir().resolve("settings.toml"), settings(types));
                operator.run("admin", "config", "apply", file).ok();
            }
            case 3 -> changeIncidents();
            case 4 -> {
                Follower follower = followers.get(random.nextInt(followers.size()));
                follower.run.process().destroyForcibly().onExit().join();
                follower.start();
            }
            case 5 -> {
                database.stop();
                database.start();
            }
            case 6 -> {
                node().kill();
                node().start();
                cluster.awaitReady();
            }
            case 7 -> abandonToday();
            default -> {}
        }
        // The cluster takes imports only while its history is unbroken, and only of days that it would keep.
        if (!daysToImport.isEmpty() && random.nextBoolean()) {
            importADay();
        }
    }

    private LocalNode node() {
        return cluster.nodes().getFirst();
    }

    private void storeCatalogue(String title) throws IOException {
        String records = TRACKS.stream()
                .map(track ->
                        track + "," + title + "," + (track.equals("own") || random.nextBoolean() ? "Harbour" : "Rival"))
                .collect(Collectors.joining("\n", "track,title,label\n", "\n"));
        Path file = Files.writeString(operator.workDir().resolve("catalogue.csv"), records);
        CatalogueUpload.send(cluster.api(Role.OPERATOR), file, Map.of("_field", "track"));
    }

    private void changeIncidents() {
        boolean removes = !incidents.isEmpty() && random.nextInt(3) == 0;
        if (!removes) {
            incidents.add(List.of(
                    random.nextBoolean() ? "region=DE" : "track=" + TRACKS.get(random.nextInt(TRACKS.size())),
                    "--from=" + now.minus(Duration.ofMinutes(2 + random.nextInt(300))),
                    "--to=" + now));
        }
        List<String> incident = removes ? incidents.removeLast() : incidents.getLast();
        operator.run(Stream.concat(Stream.of("admin", "incident", removes ? "remove" : "add"), incident.stream())
                        .toArray())
                .ok();
    }

    private void importADay() throws IOException {
        String day = daysToImport.removeFirst();
        if (now.isBefore(START.plus(Duration.ofDays(1)))) {
            Path file = Files.write(
                    operator.workDir().resolve(day + ".ndjson"),
                    playsAt(Instant.parse(day + "T10:00:00Z")).stream()
                            .map(Json.MAPPER::writeValueAsString)
                            .toList());
            operator.run("admin", "import", file, "--from", day, "--to", day).ok();
        }
    }

    /** A node that starts from a copy of its folder halts the cluster, and giving up the day is one way on. */
    private void abandonToday() throws IOException {
        daysToImport.clear();
        node().stop();
        Path folder = node().directory().root();
        Path original = Files.move(folder, folder.resolveSibling("original"));
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.toList()) {
                Files.copy(file, folder.resolve(original.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        Directories.deleteTree(original);
        node().start();
        Eventually.await(
                "the abandonment",
                Cli.PATIENCE,
                () -> operator.run("admin", "abandon-day").process().exitValue() == 0);
        operator.run("admin", "give-up-days").ok();
        // No release comes until midnight, and the catalogue must not wait for one.
        String title = "stored at " + now;
        storeCatalogue(title);
        Eventually.await(
                "the catalogue",
                Cli.PATIENCE,
                () -> followers.stream()
                        .allMatch(follower -> follower.hasTables()
                                && rows(follower.schema, "SELECT title FROM catalogue")
                                        .contains(title)));
        advanceTo(now.truncatedTo(ChronoUnit.DAYS).plus(Duration.ofMinutes(1441)));
    }

    private void advanceTo(Instant time) {
        now = time;
        cluster.setClock(now);
        cluster.awaitPublished(now.minusSeconds(60));
    }

    private List<Map<String, Object>> playsAt(Instant time) {
        List<Map<String, Object>> events = new ArrayList<>();
        for (int end = listeners + 300 + random.nextInt(100); listeners < end; listeners++) {
            events.add(Map.of(
                    "event_id",
                    "e" + listeners,
                    "user",
                    listeners,
                    "track",
                    TRACKS.get(listeners % 3),
                    "region",
                    REGIONS.get(listeners % 2),
                    "type",
                    listeners % 5 == 0 ? "skip" : "play",
                    "time",
                    time));
        }
        return events;
    }

    private void compareWithAFreshExport(Follower follower) {
        JsonNode days = cluster.api(Role.ANALYST).read("/v1/days").require().required("days");
        LocalDate firstKept = LocalDate.ofInstant(
                Instant.parse(days.get(0).required("first_minute").asString()), ZoneOffset.UTC);
        String fresh = "fresh_" + follower.schema;
        follower.cli
                .run(
                        "export",
                        "--to",
                        database.url(fresh),
                        "--key",
                        follower.key,
                        "--label=Harbour",
                        "--from",
                        firstKept)
                .ok();
        List<String> expected = readable(fresh, firstKept);

        assertThat(expected).hasSizeGreaterThan(20);
        Eventually.holdsWithin(
                Cli.PATIENCE, () -> readable(follower.schema, firstKept).equals(expected));
        assertThat(readable(follower.schema, firstKept)).as(follower.run.err()).isEqualTo(expected);
    }

    /** A row that is unknown says nothing, and {@code delayed_as_of} tells when a row was copied. */
    private List<String> readable(String schema, LocalDate from) {
        return rows(schema, """
                SELECT line - 'parts' - 'delayed_as_of' FROM (
                    SELECT to_jsonb(v) FROM catalogue v UNION ALL SELECT to_jsonb(v) FROM latest v
                    UNION ALL SELECT to_jsonb(v) FROM hourly v WHERE hour >= '%1$s 00:00Z'
                    UNION ALL SELECT to_jsonb(v) FROM daily v WHERE day >= '%1$s'
                    UNION ALL SELECT to_jsonb(v) FROM label_daily v WHERE day >= '%1$s' AND figure IS NOT NULL) everything (line)
                ORDER BY 1""".formatted(from));
    }

    private List<String> rows(String schema, String sql) {
        return database.rows("hushcount", schema, sql);
    }
}
