package hushcount.cli.e2e;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.io.Writer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Reads at the documented limits, on a node with the least documented heap. */
@Lengthy
class LargeReadIT {
    private static final int DAYS = 70;
    private static final int MOST_KEYS = 250_000;
    private static final Duration HANG = ofMinutes(10);
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    @TempDir
    static Path work;

    private static LocalCluster cluster;
    private static Api analyst;

    @BeforeAll
    static void start() throws IOException {
        cluster = LocalCluster.builder(work.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 1e7"))
                .testClock(START)
                .javaOptions("-Xmx640m", "-Xmn213m", "-XX:ActiveProcessorCount=2")
                .patience(HANG)
                .start();
        new Tally().post(cluster.api(Role.INGEST), Play.crowd(100, "t0", "US", START));
        Instant now = START.plus(ofDays(DAYS));
        cluster.setClock(now);
        cluster.awaitPublished(now.minus(ofMinutes(1)));
        analyst = cluster.api(Role.ANALYST);
    }

    @AfterEach
    void theNodeLives() {
        assertThat(cluster.nodes()).allMatch(LocalNode::isAlive);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLookUpOverManyDaysIsAnswered() {
        JsonNode sum = sum(Map.of("since", (DAYS + 1) + "d", "keys", keys(2000, key -> "t" + key, _ -> "US")));

        assertThat(sum.required("change").asLong()).isEqualTo(100);
    }

    @Test
    void soIsOneWhoseKeysEachNeedTalliesOfTheirOwn() {
        JsonNode sum = sum(Map.of("since", "9d", "keys", keys(20_000, _ -> "t", key -> "r" + key)));

        assertThat(sum.required("keys").asInt()).isEqualTo(20_000);
    }

    @Test
    void overAMonthSuchALookUpWouldTakeMinutesAndIsRefused() {
        Api.Response answer =
                analyst.query("/v1/counts", Map.of("since", "28d", "keys", keys(25_000, _ -> "t", key -> "r" + key)));

        assertThat(answer.status()).isEqualTo(413);
        assertThat(answer.body()).contains("values of region");
    }

    @Test
    void theLeastHeapTakesTheMostKeys() {
        List<Map<String, String>> keys = keys(MOST_KEYS, "%022d"::formatted, _ -> "US");

        assertThat(analyst.query("/v1/movers", Map.of("since", "2m", "keys", keys))
                        .status())
                .isEqualTo(200);
        assertThat(analyst.query("/v1/series", Map.of("per", "1d", "keys", keys))
                        .status())
                .isEqualTo(200);
        assertThat(sum(Map.of("keys", keys(MOST_KEYS, "%0107d"::formatted, _ -> "US")))
                        .required("keys")
                        .asInt())
                .isEqualTo(MOST_KEYS);
    }

    @Test
    void alsoWithAGroupForEach() {
        List<Map<String, String>> keys = keys(MOST_KEYS, "%0104d"::formatted, _ -> "US");
        Map<String, Map<String, String>> options = Map.of(
                "/v1/counts",
                Map.of("since", "2m"),
                "/v1/movers",
                Map.of("since", "2m"),
                "/v1/series",
                Map.of("per", "1d"));

        options.forEach((path, more) -> {
            Map<String, Object> body = new HashMap<>(more);
            body.putAll(Map.of("keys", keys, "group_by", List.of("track", "region")));
            assertThat(analyst.query(path, body).status()).as(path).isEqualTo(200);
        });
    }

    @Test
    void aLabelWhoseIdsOutgrowTheHeapIsRefused() throws IOException {
        Path file = work.resolve("catalogue.csv");
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write("track,label\n");
            for (int track = 0; track < MOST_KEYS; track++) {
                out.write("%01000d,L\n".formatted(track));
            }
        }
        Cli.in(work)
                .run("admin", "catalogue", "store", file, "--dir", cluster.directory())
                .ok();

        assertThat(analyst.read("/v1/counts?label=L&region=US").status()).isEqualTo(413);
    }

    /** Commands wait two minutes for an answer. Here that bounds the node's work, which a busy machine does not stretch. */
    private static JsonNode sum(Map<String, ?> body) {
        HttpRequest request = HttpRequest.newBuilder(cluster.urls().getFirst().resolve("/v1/counts"))
                .header("Authorization", "Bearer " + cluster.token(Role.ANALYST))
                .timeout(HANG)
                .POST(BodyPublishers.ofByteArray(Json.write(body)))
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Deadline admitted = Deadline.after(Duration.ofSeconds(15));
            Duration before = cpuTime();
            HttpResponse<String> answer =
                    http.sendAsync(request, BodyHandlers.ofString()).join();
            while (List.of(429, 503).contains(answer.statusCode()) && !admitted.passed()) {
                Deadline.sleep(Duration.ofSeconds(1));
                answer = http.sendAsync(request, BodyHandlers.ofString()).join();
            }
            assertThat(answer.statusCode()).as(answer::body).isEqualTo(200);
            assertThat(cpuTime().minus(before)).as("the node's CPU time").isLessThan(ofMinutes(2));
            return Json.MAPPER.readTree(answer.body()).required("sum");
        }
    }

    private static Duration cpuTime() {
        return ProcessHandle.of(cluster.nodes().getFirst().pid())
                .flatMap(node -> node.info().totalCpuDuration())
                .orElseThrow();
    }

    private static List<Map<String, String>> keys(int count, IntFunction<String> track, IntFunction<String> region) {
        return IntStream.range(0, count)
                .mapToObj(key -> Map.of("track", track.apply(key), "region", region.apply(key)))
                .toList();
    }
}
