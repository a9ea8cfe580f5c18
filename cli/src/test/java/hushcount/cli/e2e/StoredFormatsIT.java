package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.PrivateFiles;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import hushcount.wire.Program;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What each released format stored must open and read the same. Never change or delete a zip file: when a format changes,
 * add a pair with {@code -Dformats.add=v7}. 3.0.0 wrote {@code v3-preferred-keys.zip} that way too, with self-set caps,
 * {@code caps.prefer_known_keys} and no rollup, so its open day has preferred keys.
 */
class StoredFormatsIT {
    static final Path FORMATS = Cli.ROOT.resolve("cli/src/test/formats");
    static final String RECORD = "record.json";
    private static final String THREE_NODES = "-three-nodes.zip";
    private static final String BACKUP = "backup";
    /** Unpacking makes a new authority, so the one that the backup is sealed for is kept apart. */
    static final String BACKUP_KEY = "backup.key";

    static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    /** Past the first day's lateness, so the ledgers have forgotten that day and written snapshots. */
    private static final Instant OPEN_MINUTE = MIDNIGHT.plus(ofMinutes(70));

    private static final Instant LATE_MINUTE = OPEN_MINUTE.minus(ofMinutes(15));

    static final String SETTINGS = """
            privacy.epsilon = 200
            estimate.share = 0.2
            rollups = [{key = ["track"], share = 0.3}]
            """;
    /** A heavy listener's plays are in a table under the first, and in a filter under the second. */
    private static final String EXACT_CAPS = "caps = {points = 900, per_key = 3, repeats = \"spaced\"}";

    private static final String LARGE_SELF_SET_CAPS = "caps = {expected_events = 1500, per_key = 3}";

    static final String CATALOGUE = """
            track,title,artist,album,released
            t1,First,Ada,Low Tide,2020-01-01
            t2,Second,Åke,Low Tide,2026-03-06
            """;

    /**
     * What the writing release answered. Reads are by path.
     *
     * @param nextRelease reads of the minute that was open when the folder was saved
     * @param resent the statuses of {@code plays} when they were sent again
     */
    record Answers(
            Map<String, JsonNode> closedDay,
            Map<String, JsonNode> openDay,
            Map<String, JsonNode> nextRelease,
            List<Play> plays,
            List<String> resent) {}

    private record Published(Map<String, JsonNode> closedDay, Map<String, JsonNode> openDay) {}

    @TempDir
    Path work;

    static List<Path> releases() throws IOException {
        return Directories.list(FORMATS).stream().filter(Files::isRegularFile).toList();
    }

    static Stream<Path> releasesOnOneNode() throws IOException {
        return releases().stream().filter(zip -> !zip.toString().endsWith(THREE_NODES));
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aDataDirectoryGoesOnWhereItStopped(Path zip) throws IOException {
        try (Closeable _ = StoredCluster.reserveFixedPorts();
                LocalCluster cluster = start(zip)) {
            Answers answers = answers();
            assertReads(cluster, answers.closedDay());
            assertReads(cluster, answers.openDay());
            assertThat(send(cluster, answers.plays()))
                    .containsOnly("duplicate", "capped")
                    .isEqualTo(answers.resent());
            publishUntil(cluster, OPEN_MINUTE.plus(ofMinutes(1)));
            assertReads(cluster, answers.nextRelease());
            cluster.awaitSettled();
            Status status = cluster.api(Role.OPERATOR).status();
            assertThat(status.problems()).isEmpty();
            assertThat(status.nodes()).extracting(Status.NodeStatus::version).containsOnly(Program.VERSION);
        }
    }

    @ParameterizedTest
    @MethodSource("releasesOnOneNode")
    void aBackupRestoresItsDayOntoAnEmptyDisk(Path zip) throws IOException {
        try (LocalCluster cluster = start(zip)) {
            LocalNode node = cluster.nodes().getFirst();
            node.kill();
            node.wipe();
            node.start();
            Api operator = cluster.api(Role.OPERATOR);
            cluster.awaitReady();
            assertThat(Eventually.holdsWithin(
                            Cli.PATIENCE, () -> operator.status().withheld() != null))
                    .isTrue();
            admin("abandon-day", "2026-03-06", "--no-backup");
            publishUntil(cluster, MIDNIGHT.plus(ofDays(1)).plus(ofMinutes(1)));
            admin("restore", folder().resolve(BACKUP), "--key", folder().resolve(BACKUP_KEY));
            assertReads(cluster, answers().closedDay());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    @EnabledIfSystemProperty(named = "formats.add", matches = "v\\d+")
    void addTodaysFormat(int nodes) throws IOException {
        Path zip = FORMATS.resolve(System.getProperty("formats.add") + (nodes == 1 ? ".zip" : THREE_NODES));
        assertThat(zip).doesNotExist();
        try (Closeable _ = StoredCluster.reserveFixedPorts()) {
            Published published = runUntilTheOpenMinute(nodes);
            StoredCluster.save(folder(), zip);
            PrivateFiles.writeJson(work.resolve(RECORD), finishTheOpenMinute(published));
        }
        try (FileSystem stored = FileSystems.newFileSystem(zip)) {
            Files.copy(work.resolve(RECORD), stored.getPath(RECORD));
        }
    }

    private Published runUntilTheOpenMinute(int nodes) throws IOException {
        // In time for the release that gives the next day its known keys.
        Instant start = MIDNIGHT.minus(ofMinutes(70));
        try (LocalCluster cluster = LocalCluster.builder(folder())
                .nodes(nodes)
                .port(StoredCluster.FIXED_PORT)
                .settings(SettingsToml.parse(SETTINGS + (nodes == 1 ? EXACT_CAPS : LARGE_SELF_SET_CAPS)))
                .testClock(start)
                .start()) {
            admin("catalogue", "store", Files.writeString(work.resolve("catalogue.csv"), CATALOGUE));
            send(cluster, plays(start));
            for (Instant minute :
                    List.of(start.plus(ofMinutes(8)), MIDNIGHT.minus(ofMinutes(1)), MIDNIGHT, LATE_MINUTE)) {
                publishUntil(cluster, minute);
                send(cluster, plays(minute));
            }
            publishUntil(cluster, OPEN_MINUTE);
            admin("backup", folder().resolve(BACKUP));
            Files.copy(folder().resolve("admin/ca.key"), folder().resolve(BACKUP_KEY));
            for (LocalNode node : cluster.nodes()) {
                Api operator = cluster.api(node, Role.OPERATOR);
                assertThat(Eventually.holdsWithin(
                                Cli.PATIENCE,
                                () -> operator.get("/metrics").text().contains("counter_unsaved_bytes 0")))
                        .isTrue();
            }
            send(cluster, plays(OPEN_MINUTE));
            Map<String, JsonNode> closedDay = read(cluster, MIDNIGHT.minus(ofMinutes(1)));
            Map<String, JsonNode> openDay = read(cluster, OPEN_MINUTE.minus(ofMinutes(1)));
            JsonNode plan = cluster.api(Role.ANALYST).read("/v1/privacy").require();
            assertThat(plan.required("known_keys").asBoolean()).isTrue();
            assertThat(plan.at("/caps/points").asInt() > 1000).isEqualTo(nodes > 1);

            // The open minute's events are in the logs alone. Nodes that stopped in turn would shrink their groups.
            cluster.nodes().forEach(LocalNode::kill);
            return new Published(closedDay, openDay);
        }
    }

    private Answers finishTheOpenMinute(Published before) throws IOException {
        try (LocalCluster cluster = StoredCluster.withFixedSalts(folder()).start()) {
            List<Play> plays = Stream.of(LATE_MINUTE, OPEN_MINUTE)
                    .flatMap(minute -> plays(minute).stream())
                    .toList();
            List<String> resent = send(cluster, plays);
            publishUntil(cluster, OPEN_MINUTE.plus(ofMinutes(1)));
            return new Answers(before.closedDay(), before.openDay(), read(cluster, OPEN_MINUTE), plays, resent);
        }
    }

    /** An unpacked folder is a copy, which only format 1 cannot tell. */
    private LocalCluster start(Path zip) throws IOException {
        LocalCluster cluster = StoredCluster.unpack(zip, folder()).start();
        if (!zip.getFileName().toString().matches("v1\\D.*")) {
            cluster.api(Role.OPERATOR).admin(new AdminRequest.DeclareMoved());
        }
        return cluster;
    }

    /** A few keys are listed, most are tiny, a few listeners reach their caps, and one is heavy. */
    static List<Play> plays(Instant time) {
        Random random = new Random(time.getEpochSecond());
        Stream<Play> heavy = Stream.generate(() ->
                        new Play(Long.toHexString(random.nextLong()), "heavy", "t" + random.nextInt(400), "US", time))
                .limit(200);
        Stream<Play> others = Stream.generate(() -> new Play(
                        Long.toHexString(random.nextLong()),
                        "u" + (random.nextInt(10) == 0 ? random.nextInt(5) : random.nextInt(2000)),
                        "t" + (int) Math.pow(30, Math.pow(random.nextDouble(), 2)),
                        random.nextInt(4) == 0 ? "ÅX" : "US",
                        time))
                .limit(1000);
        return Stream.concat(others, heavy).toList();
    }

    static Map<String, JsonNode> read(LocalCluster cluster, Instant minute) {
        String day = minute.toString().substring(0, 10);
        Map<String, JsonNode> answers = new TreeMap<>();
        Stream.of(
                        "/v1/top?n=1000&minute=" + minute,
                        "/v1/counts?track=t1&minute=" + minute,
                        "/v1/counts?track=t29&region=US&minute=" + minute,
                        "/v1/counts?track=unplayed&region=US&minute=" + minute,
                        "/v1/series?track=t2&region=%C3%85X&day=" + day + "&to=" + minute,
                        "/v1/privacy?day=" + day)
                .forEach(path ->
                        answers.put(path, cluster.api(Role.ANALYST).read(path).require()));
        assertThat(answers.get("/v1/top?n=1000&minute=" + minute).required("rows"))
                .isNotEmpty();
        return answers;
    }

    static void assertReads(LocalCluster cluster, Map<String, JsonNode> answers) {
        assertThat(answers)
                .isNotEmpty()
                .allSatisfy((path, stored) ->
                        assertHolds(cluster.api(Role.ANALYST).read(path).require(), stored, path));
    }

    /** A later release may add fields to an answer, and change nothing else. */
    private static void assertHolds(JsonNode now, JsonNode stored, String where) {
        if (stored.isObject()) {
            stored.forEachEntry((name, value) -> assertHolds(now.path(name), value, where + " " + name));
        } else if (stored.isArray()) {
            assertThat(now.size()).as(where).isEqualTo(stored.size());
            for (int i = 0; i < stored.size(); i++) {
                assertHolds(now.get(i), stored.get(i), where + " " + i);
            }
        } else {
            assertThat(now.toString()).as(where).isEqualTo(stored.toString());
        }
    }

    static List<String> send(LocalCluster cluster, List<Play> plays) {
        return new Tally().post(cluster.api(Role.INGEST), plays);
    }

    static void publishUntil(LocalCluster cluster, Instant time) {
        cluster.setClock(time);
        cluster.awaitPublished(time.minus(ofMinutes(1)));
    }

    private void admin(Object... arguments) {
        Cli.in(work)
                .run(Stream.concat(Stream.of("admin", "--dir", folder()), Stream.of(arguments))
                        .toArray())
                .ok();
    }

    private Answers answers() throws IOException {
        return Json.read(Files.readAllBytes(folder().resolve(RECORD)), Answers.class);
    }

    private Path folder() {
        return work.resolve("cluster");
    }
}
