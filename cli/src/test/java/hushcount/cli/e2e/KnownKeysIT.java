package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

/** Three nodes with real noise across a midnight. The second day lists what was public before it sooner than the rest. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Lengthy
@ExtendWith(FixedSecrets.class)
class KnownKeysIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-07T00:00:00Z");
    private static final Instant EVE = MIDNIGHT.minus(ofMinutes(66));
    private static final Instant FIRST_TEST = MIDNIGHT.plus(ofMinutes(31));

    /** Of each kind. Each passes a known key's threshold and not the usual one with a chance of at least a third. */
    private static final int TRACKS = 60;

    private final Tally tally = new Tally();
    private LocalCluster cluster;
    private Cli cli;
    private long usualThreshold;

    @BeforeAll
    void runIntoTheSecondDay(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws Exception {
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .settings(SettingsToml.parse("privacy.epsilon = 10.0\ncaps.points = 16\ncaps.per_key = 1"))
                .testClock(EVE)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start();
        cli = Cli.in(work);
        storeCatalogue(work.resolve("catalogue.csv.gz"));
        JsonNode privacy = analyst().read("/v1/privacy").require();
        assertThat(privacy.required("known_keys").asBoolean()).isFalse();
        int large = (int) (privacy.required("max_threshold").asLong()
                + 8 * privacy.required("max_stddev").asDouble());
        try (HushcountClient client = cluster.client().connect()) {
            tally.send(client, crowds("old", "US", large, EVE));
            tally.send(client, Play.crowd(large, "local", "DE", EVE));
            // The plan waits for this release for seconds only, so it comes first.
            cluster.setClock(EVE.plus(ofMinutes(2)));
            cluster.awaitPublished(EVE.plus(ofMinutes(1)));
            cluster.setClock(EVE.plus(ofMinutes(6)));
            Api analyst = analyst();
            Eventually.await(
                    "tomorrow has a plan",
                    () -> analyst.read("/v1/privacy?day=2026-03-07").status() == 200);
        }
        // The day's file must come back from the disks, and from a peer.
        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().get(1).wipe();
        cluster.nodes().forEach(LocalNode::start);
        cluster.awaitSettled();
        cluster.setClock(MIDNIGHT);
        usualThreshold = privacy.required("min_threshold").asLong();
        int small = (int) (10.6 * privacy.required("min_stddev").asDouble());
        try (HushcountClient client = cluster.client().connect()) {
            tally.send(client, crowds("old", "US", small, MIDNIGHT));
            tally.send(client, crowds("old", "DE", small, MIDNIGHT));
            tally.send(client, crowds("new", "DE", small * 2 / 3, MIDNIGHT));
            tally.send(client, crowds("unknown", "US", small, MIDNIGHT));
        }
        cluster.setClock(FIRST_TEST.plus(ofMinutes(1)));
        cluster.awaitPublished(FIRST_TEST);
    }

    private void storeCatalogue(Path file) throws IOException {
        try (Writer out = new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8)) {
            out.write("ISRC,Title,Artist,Release date\n");
            for (int i = 0; i < TRACKS; i++) {
                out.write("old%1$d,Évergreen %1$d,Ada,1999\nnew%1$d,Début %1$d,Bo,2026-03-07\n".formatted(i));
            }
            out.write("old0,Évergreen 0,Bo,1999\n");
        }
        assertThat(run(
                        "admin",
                        "catalogue",
                        "store",
                        file,
                        "--field",
                        "track=isrc",
                        "--field",
                        "released=release_date"))
                .contains((2 * TRACKS + 1) + " records of track, with title, artist, released");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void yesterdaysKeysAndItsTracksInItsRegionsAreListedBelowTheUsualThreshold() {
        assertThat(listedEarly(analyst()))
                .anyMatch(key -> key.matches("old.* US"))
                .anyMatch(key -> key.matches("old.* DE"));
        assertThat(listedEarly(analyst())).noneMatch(key -> key.startsWith("unknown"));
    }

    @Test
    @Order(1)
    void theCataloguesNewReleasesAreListedSoonerStill() {
        assertThat(listedEarly(analyst())).anyMatch(key -> key.matches("new.* DE"));
    }

    @Test
    @Order(1)
    void commandsShowTheCatalogueAndGroupByIt() {
        String eve = "--minute=2026-03-06T22:55:00Z";
        assertThat(run("top", eve, "--search", "vergreen 0")).containsPattern("Évergreen 0 +Ada; Bo +old0 +US");
        assertThat(run("top", eve, "--group-by", "artist", "region=US", "--format", "csv")
                        .lines()
                        .skip(1))
                .satisfiesExactly(
                        line -> assertThat(line).startsWith("Ada,").endsWith("," + TRACKS + ",false"),
                        line -> assertThat(line).startsWith("Bo,").endsWith("," + (TRACKS + 1) + ",false"));
        assertThat(run("get", "artist=Bo", "region=US", "--format", "json")).contains("\"keys\":" + (TRACKS + 1));
        assertThat(run("get", "artist=Bo", "region=US", "--group-by", "released", "--format", "csv")
                        .lines())
                .hasSize(3);
    }

    @Test
    @Order(2)
    void theNodeThatLostItsDiskGivesTheSameRelease() {
        String path = "/v1/releases/" + FIRST_TEST + "/counts";
        String release = analyst().read(path).text();
        cluster.nodes().getFirst().kill();
        cluster.setClock(FIRST_TEST.plus(ofMinutes(33)));
        cluster.awaitPublished(FIRST_TEST.plus(ofMinutes(32)));
        assertThat(cluster.api(cluster.nodes().get(1), Role.ANALYST).read(path).text())
                .isEqualTo(release);
    }

    private String run(Object... words) {
        return cli.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.directory()))
                        .toArray())
                .ok();
    }

    private List<String> listedEarly(Api analyst) {
        return analyst.read("/v1/releases/" + FIRST_TEST + "/counts?format=json")
                .require()
                .required("rows")
                .valueStream()
                .filter(row -> row.required("count").asLong() < usualThreshold)
                .map(row -> row.required("track").asString() + " "
                        + row.required("region").asString())
                .toList();
    }

    private Api analyst() {
        return cluster.api(Role.ANALYST);
    }

    private static List<Play> crowds(String tracks, String region, int listeners, Instant time) {
        return IntStream.range(0, TRACKS)
                .mapToObj(i -> Play.crowd(listeners, tracks + i, region, time))
                .flatMap(List::stream)
                .map(play -> new Play(time.toString(), play.user(), play.track(), region, time))
                .toList();
    }
}
