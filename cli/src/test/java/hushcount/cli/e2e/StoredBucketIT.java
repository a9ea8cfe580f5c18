package hushcount.cli.e2e;

import static hushcount.cli.e2e.StoredFormatsIT.BACKUP_KEY;
import static hushcount.cli.e2e.StoredFormatsIT.CATALOGUE;
import static hushcount.cli.e2e.StoredFormatsIT.MIDNIGHT;
import static hushcount.cli.e2e.StoredFormatsIT.RECORD;
import static hushcount.cli.e2e.StoredFormatsIT.SETTINGS;
import static hushcount.cli.e2e.StoredFormatsIT.assertReads;
import static hushcount.cli.e2e.StoredFormatsIT.plays;
import static hushcount.cli.e2e.StoredFormatsIT.publishUntil;
import static hushcount.cli.e2e.StoredFormatsIT.read;
import static hushcount.cli.e2e.StoredFormatsIT.send;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.faults.ObjectStore;
import hushcount.cli.e2e.faults.TotalLossIT;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** What each release kept in object storage must restore. The files are added and kept as those of {@link StoredFormatsIT} are. */
@Lengthy
class StoredBucketIT {
    private static final Path BUCKETS = StoredFormatsIT.FORMATS.resolve("buckets");
    private static final String OBJECTS = "objects";
    private static final Instant LAST_MINUTE = MIDNIGHT.plus(ofMinutes(2));

    /** The stored settings name it. */
    private static final int STORE_PORT = StoredCluster.FIXED_PORT + 10;

    /** What the writing release answered, by path. */
    record Answers(Map<String, JsonNode> reads) {}

    @TempDir
    Path work;

    static List<Path> releases() throws IOException {
        return Directories.list(BUCKETS);
    }

    @ParameterizedTest
    @MethodSource("releases")
    void aClosedDayAndTheOpenOneComeBackAfterATotalLoss(Path zip) throws IOException {
        try (Closeable _ = StoredCluster.reserveFixedPorts();
                ObjectStore store = new ObjectStore(work, STORE_PORT)) {
            LocalCluster.Builder emptied = StoredCluster.unpack(zip, folder());
            for (Path file : Directories.filesUnder(folder().resolve(OBJECTS))) {
                store.bucket.put(folder().resolve(OBJECTS).relativize(file).toString(), Files.readAllBytes(file));
            }
            // A new machine has no sign of the lost cluster, and a later clock.
            Files.delete(folder().resolve("nodes/n1/witness"));
            Files.delete(folder().resolve("nodes/n1/roster"));
            TotalLossIT.changeGenesis(
                    folder().resolve("nodes/n1/node.json"),
                    "testClockMillis",
                    LAST_MINUTE.plus(ofMinutes(10)).toEpochMilli());
            try (LocalCluster cluster = emptied.start()) {
                ObjectStore.giveCredentials(cluster.nodes().getFirst());
                Api operator = cluster.api(Role.OPERATOR);
                assertThat(Eventually.holdsWithin(
                                Cli.PATIENCE, () -> operator.status().withheld() != null))
                        .isTrue();
                admin("restore", store.url, "--key", folder().resolve(BACKUP_KEY));
                admin("abandon-day");
                admin("restore", store.url, "--key", folder().resolve(BACKUP_KEY));
                assertReads(
                        cluster,
                        Json.read(Files.readAllBytes(folder().resolve(RECORD)), Answers.class)
                                .reads());
            }
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "formats.add", matches = "v\\d+")
    void addTodaysFormat() throws IOException {
        Path zip = Files.createDirectories(BUCKETS).resolve(System.getProperty("formats.add") + ".zip");
        assertThat(zip).doesNotExist();
        Instant start = MIDNIGHT.minus(ofMinutes(70));
        try (Closeable _ = StoredCluster.reserveFixedPorts();
                ObjectStore store = new ObjectStore(work, STORE_PORT);
                LocalCluster cluster = LocalCluster.builder(folder())
                        .nodes(1)
                        .port(StoredCluster.FIXED_PORT)
                        .settings(SettingsToml.parse(SETTINGS + store.settings()))
                        .testClock(start)
                        .start()) {
            LocalNode node = cluster.nodes().getFirst();
            ObjectStore.giveCredentials(node);
            admin("catalogue", "store", Files.writeString(work.resolve("catalogue.csv"), CATALOGUE));
            for (Instant next : List.of(start.plus(ofMinutes(8)), MIDNIGHT, LAST_MINUTE.plus(ofMinutes(1)))) {
                send(cluster, plays(cluster.api(Role.OPERATOR).status().clock()));
                publishUntil(cluster, next);
            }
            Map<String, JsonNode> reads = new TreeMap<>(read(cluster, MIDNIGHT.minus(ofMinutes(1))));
            reads.putAll(read(cluster, LAST_MINUTE));
            assertThat(Eventually.holdsWithin(
                            Cli.PATIENCE,
                            () -> store.names("days/").toString().contains("closed.plan")
                                    && store.names("").toString().contains(".catalogue")
                                    && store.names("").toString().contains(".controller")
                                    && LAST_MINUTE.equals(
                                            cluster.api(Role.OPERATOR).status().backedUpMinute())))
                    .isTrue();
            node.kill();
            node.wipe();
            Files.write(folder().resolve(RECORD), Json.write(new Answers(reads)));
            Files.copy(folder().resolve("admin/ca.key"), folder().resolve(BACKUP_KEY));
            download(store);
            StoredCluster.save(folder(), zip);
        }
    }

    private void download(ObjectStore store) throws IOException {
        for (String name : store.names("")) {
            Path file = folder().resolve(OBJECTS, name);
            Files.createDirectories(file.getParent());
            try (InputStream object = store.bucket.get(name)) {
                Files.copy(object, file);
            }
        }
    }

    private void admin(Object... arguments) {
        ObjectStore.withCredentials(Cli.in(work))
                .run(Stream.concat(Stream.of("admin", "--dir", folder()), Stream.of(arguments))
                        .toArray())
                .ok();
    }

    private Path folder() {
        return work.resolve("cluster");
    }
}
