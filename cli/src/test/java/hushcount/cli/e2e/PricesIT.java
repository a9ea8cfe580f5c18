package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.FixedSecrets;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** On the first day a few tracks are just large enough to be listed, among many that are played once. They get prices on the second. */
@Lengthy
@ExtendWith(FixedSecrets.class)
class PricesIT {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-07T00:00:00Z");
    private static final Instant EVE = MIDNIGHT.minus(ofMinutes(66));
    private static final int TRACKS = 100;
    private static final int CROWD = 170;

    @TempDir
    Path work;

    @Test
    void aPricedKeyHasLessNoiseCostsMoreAndReadsTheSameAfterTheLossOfItsTable() throws IOException {
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(3)
                .settings(SettingsToml.parse(
                        "privacy.epsilon = 34.0\ncaps.expected_events = 18\nestimate = {share = 0.2, by = []}"))
                .testClock(EVE)
                .javaOptions(LocalCluster.QUICK_START, FixedSecrets.javaOption())
                .start()) {
            Files.writeString(work.resolve("tracks.csv"), "track,title\nunlisted,Nearly\nunplayed,Never\n");
            Cli.in(work)
                    .run("admin", "catalogue", "store", "tracks.csv", "--dir", cluster.directory())
                    .ok();
            send(cluster, crowds("chart", TRACKS, CROWD, EVE));
            // Only the catalogue names this track, which is listed nowhere.
            send(cluster, Play.crowd(65, "unlisted", "US", EVE));
            send(cluster, crowds("rare", 60_000, 1, EVE));
            // Germany lists a local track, and has too few plays of the first of the chart to list it.
            send(
                    cluster,
                    IntStream.range(0, CROWD + 65)
                            .mapToObj(i -> new Play("e", "de" + i, i < CROWD ? "local" : "chart0", "DE", EVE))
                            .toList());
            // The plan waits for this release for seconds only, so it comes first.
            publish(cluster, EVE.plus(ofMinutes(1)));
            cluster.setClock(EVE.plus(ofMinutes(6)));
            Eventually.await(
                    "tomorrow has a plan",
                    () -> cluster.api(Role.ANALYST)
                                    .read("/v1/privacy?day=2026-03-07")
                                    .status()
                            == 200);
            cluster.nodes().forEach(LocalNode::kill);
            cluster.nodes().forEach(LocalNode::start);
            cluster.awaitSettled();
            cluster.setClock(MIDNIGHT);
            JsonNode privacy =
                    cluster.api(Role.ANALYST).read("/v1/privacy?day=2026-03-07").require();
            assertThat(privacy.required("mean_price").asDouble()).isBetween(1.1, 1.3);
            assertThat(privacy.required("known_key_stddevs").asDouble())
                    .as("after a day that refused nothing")
                    .isLessThan(9);

            send(cluster, crowds("chart", TRACKS, CROWD, MIDNIGHT));
            assertThat(send(cluster, eachOnce("rare"))).isEqualTo(TRACKS);
            int afforded = send(cluster, eachOnce("chart"));
            publish(cluster, MIDNIGHT);

            List<JsonNode> chart = rows(cluster.api(Role.ANALYST), "chart");
            List<JsonNode> rare = rows(cluster.api(Role.ANALYST), "rare");
            double stddevAtPriceOne = rare.getFirst().required("stddev").asDouble();
            assertThat(afforded).isLessThan(TRACKS * 3 / 4);
            assertThat(chart.stream()
                            .limit(afforded)
                            .mapToDouble(row -> Math.pow(
                                    stddevAtPriceOne / row.required("stddev").asDouble(), 2))
                            .sum())
                    .isCloseTo(privacy.at("/caps/points").asDouble(), withinPercentage(10));
            assertThat(noiseOverStated(chart, CROWD)).isBetween(0.7, 1.3);
            assertThat(noiseOverStated(rare, 1)).isBetween(0.7, 1.3);
            JsonNode lookedUp = cluster.api(Role.ANALYST)
                    .read(lookUp("chart0").replace("US", "DE"))
                    .require();
            assertThat(lookedUp.required("stddev").asDouble()).isLessThan(0.8 * stddevAtPriceOne);
            JsonNode ofCatalogue =
                    cluster.api(Role.ANALYST).read(lookUp("unlisted")).require();
            assertThat(ofCatalogue.required("stddev").asDouble()).isLessThan(0.8 * stddevAtPriceOne);
            JsonNode first = chart.getFirst();
            assertThat(first.required("estimate").asDouble()
                            - first.required("estimate_low").asDouble())
                    .isBetween(Math.floor(1.9 * first.required("stddev").asDouble()), 1.5 * stddevAtPriceOne);

            publish(cluster, MIDNIGHT.plus(ofDays(1)).plus(ofMinutes(5)));
            Eventually.await(
                    "the day is backed up",
                    () -> Cli.in(work)
                                    .run("admin", "backup", "backup", "--dir", cluster.directory())
                                    .finish()
                                    .process()
                                    .exitValue()
                            == 0);
            restartWithoutTables(cluster, cluster.nodes().subList(0, 2));
            assertEveryNodeReads(cluster, chart);
            restartWithoutTables(cluster, cluster.nodes());
            assertThat(cluster.api(Role.ANALYST).get(lookUp("chart0")).status()).isEqualTo(503);
            Cli.in(work)
                    .run("admin", "restore", "backup", "--dir", cluster.directory())
                    .ok();
            assertEveryNodeReads(cluster, chart);
        }
    }

    private static List<Play> crowds(String name, int tracks, int crowd, Instant time) {
        return IntStream.range(0, tracks * crowd)
                .mapToObj(i -> new Play(time.toString(), name + i, name + i % tracks, "US", time))
                .toList();
    }

    private static List<Play> eachOnce(String name) {
        return IntStream.range(0, TRACKS)
                .mapToObj(i -> new Play("e" + i, "fan of " + name, name + i, "US", MIDNIGHT))
                .toList();
    }

    /** Returns how many were counted. */
    private int send(LocalCluster cluster, List<Play> plays) throws IOException {
        Files.writeString(work.resolve("plays"), Play.ndjson(plays));
        return Cli.in(work)
                .run("send", "plays", "--json", "--dir", cluster.directory())
                .json()
                .required("counted")
                .asInt();
    }

    private static void publish(LocalCluster cluster, Instant minute) {
        cluster.setClock(minute.plus(ofMinutes(1)));
        cluster.awaitPublished(minute);
    }

    private static String lookUp(String track) {
        return "/v1/counts?minute=2026-03-07T00:00Z&region=US&track=" + track;
    }

    private static List<JsonNode> rows(Api analyst, String name) {
        return IntStream.range(0, TRACKS)
                .mapToObj(i -> analyst.read(lookUp(name + i)).require())
                .toList();
    }

    private static double noiseOverStated(List<JsonNode> rows, int truth) {
        return Math.sqrt(rows.stream()
                .mapToDouble(row -> Math.pow(
                        (row.required("count").asDouble() - truth)
                                / row.required("stddev").asDouble(),
                        2))
                .average()
                .orElseThrow());
    }

    private static void restartWithoutTables(LocalCluster cluster, List<LocalNode> nodes) throws IOException {
        nodes.forEach(LocalNode::kill);
        for (LocalNode node : nodes) {
            Directories.deleteTree(node.directory().data().resolve("shared"));
        }
        nodes.forEach(LocalNode::start);
        cluster.awaitReady();
    }

    private static void assertEveryNodeReads(LocalCluster cluster, List<JsonNode> chart) {
        for (LocalNode node : cluster.nodes()) {
            Api analyst = cluster.api(node, Role.ANALYST);
            Eventually.await(
                    "the node has the prices",
                    () -> analyst.read(lookUp("chart0")).status() == 200);
            assertThat(rows(analyst, "chart")).isEqualTo(chart);
        }
    }
}
