package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.client.HushcountClient;
import hushcount.fixtures.Eventually;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes without noise: whatever happens to them, every count equals the tally of the acknowledgements. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ExactCountsIT {
    private static final Instant START = Instant.parse("2026-03-05T23:57:00Z");
    private static final int POINTS = 60;
    private static final int PER_KEY = 3;
    private static final int ALWAYS_LISTED = 100;

    private final Random random = new Random(2);
    private final Tally tally = new Tally();
    private final List<Instant> checkedMinutes = new ArrayList<>();
    private LocalCluster cluster;
    private HushcountClient client;
    private volatile Instant now = START;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException, InterruptedException {
        String settings = "privacy.epsilon = 1e7\ncaps.points = %d\ncaps.per_key = %d".formatted(POINTS, PER_KEY);
        cluster = LocalCluster.builder(dir)
                .settings(SettingsToml.parse(settings))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        client = cluster.client().connect();
    }

    @AfterAll
    void stop() {
        client.abort();
        cluster.close();
    }

    @Test
    @Order(1)
    void aDayWithBothMidnightsMatchesTheTally() throws Exception {
        List<Integer> steps = List.of(1, 1, 1, 1, 1, 58, 700, 678, 1, 1, 1);
        List<String> statuses = new ArrayList<>();
        List<Play> previous = List.of();
        for (int step = 0; step < steps.size(); step++) {
            List<Play> overHttp = traffic(1500);
            List<Play> overClient = traffic(1500);
            statuses.addAll(tally.post(cluster.api(cluster.nodes().get(step % 3), Role.INGEST), overHttp));
            statuses.addAll(tally.send(
                    client,
                    Stream.concat(overClient.stream(), previous.stream()).toList()));
            previous = overHttp;
            advanceAndCheck(ofMinutes(steps.get(step)));
        }
        assertThat(now).isEqualTo("2026-03-07T00:01:00Z");
        assertThat(statuses)
                .contains("counted", "duplicate", "late", "early", "capped")
                .doesNotContain("invalid");

        Map<Instant, Long> hit = tally.perMinute(Map.of("track", "t0", "region", "US"));
        long running = 0;
        JsonNode series = cluster.api(Role.ANALYST)
                .read("/v1/series?day=2026-03-06&track=t0&region=US")
                .require();
        assertThat(series.required("rows")).hasSize(1440);
        for (int i = 0; i < 1440; i++) {
            Instant minute = Instant.parse("2026-03-06T00:00:00Z").plus(ofMinutes(i));
            running += hit.getOrDefault(minute, 0L);
            JsonNode row = series.get("rows").get(i);
            assertThat(row.required("minute").asString()).isEqualTo(minute.toString());
            assertThat(row.required("count").asLong()).as("at %s", minute).isEqualTo(running);
        }
    }

    @Test
    @Order(2)
    void oneListenerSendingThroughThirtyProducersStaysWithinTheCaps() throws Exception {
        List<Callable<List<String>>> producers = IntStream.range(0, 30)
                .<Callable<List<String>>>mapToObj(producer -> () -> {
                    List<Play> plays = IntStream.range(0, 40)
                            .mapToObj(i ->
                                    new Play(producer + "-" + i, "bot", "bot" + (producer + i / 2) % 25, "SE", now))
                            .toList();
                    if (producer % 2 == 0) {
                        return tally.post(cluster.api(cluster.nodes().get(producer % 3), Role.INGEST), plays);
                    }
                    try (HushcountClient own = cluster.client().connect()) {
                        return tally.send(own, plays);
                    }
                })
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<List<String>> statuses : threads.invokeAll(producers)) {
                assertThat(statuses.get()).isSubsetOf("counted", "duplicate", "capped");
            }
        }
        Instant minute = advanceAndCheck(ofMinutes(1));

        List<Long> counts = tally.countsAt(minute).entrySet().stream()
                .filter(count -> count.getKey().get("track").startsWith("bot"))
                .map(Map.Entry::getValue)
                .toList();
        assertThat(Collections.max(counts)).isLessThanOrEqualTo(PER_KEY);
        // An event is refused only if it does not fit, and the dearest costs 2 * PER_KEY - 1 points.
        assertThat(counts.stream().mapToLong(count -> count * count).sum())
                .isBetween(POINTS - 2L * PER_KEY + 2, (long) POINTS);
    }

    @Test
    @Order(3)
    void theJobGoesOnAfterAnyOneNodeIsKilled() throws Exception {
        for (LocalNode victim : cluster.nodes()) {
            AtomicBoolean sending = new AtomicBoolean(true);
            AtomicBoolean underWay = new AtomicBoolean();
            try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
                Future<?> load = thread.submit(() -> {
                    do {
                        tally.send(client, traffic(200));
                        underWay.set(true);
                    } while (sending.get());
                    return null;
                });
                try {
                    Eventually.await("the load is under way", underWay::get);
                    victim.kill();
                    assertThat(tally.post(cluster.api(Role.INGEST), traffic(500)))
                            .contains("counted");
                    advance(ofMinutes(1));
                } finally {
                    sending.set(false);
                }
                load.get();
            }
            advanceAndCheck(ofMinutes(1));
            victim.start();
            cluster.awaitSettled();
        }
    }

    @Test
    @Order(4)
    void afterAllAreKilledEveryPublishedValueReadsTheSame() throws Exception {
        List<Play> unpublished = Play.crowd(150, "last", "NO", now);
        assertThat(tally.send(client, unpublished)).isSubsetOf("counted", "duplicate");
        List<String> before = checkedMinutes.stream()
                .map(minute -> listing(cluster.api(Role.ANALYST), minute))
                .toList();

        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().forEach(LocalNode::start);
        cluster.awaitSettled();

        for (LocalNode node : cluster.nodes()) {
            Api analyst = cluster.api(node, Role.ANALYST);
            assertThat(checkedMinutes.stream().map(minute -> listing(analyst, minute)))
                    .isEqualTo(before);
        }
        checkedMinutes.forEach(this::check);
        assertThat(tally.send(client, unpublished)).containsOnly("duplicate");
        advanceAndCheck(ofMinutes(1));
    }

    /** A few heavy listeners and hit tracks among many, with times from too late to too early. */
    private List<Play> traffic(int events) {
        return Stream.generate(() -> new Play(
                        Long.toHexString(random.nextLong()),
                        "u" + skewed(20_000),
                        "t" + skewed(300),
                        random.nextInt(4) > 0 ? "US" : "Åland",
                        now.plusSeconds(random.nextInt(10) > 0 ? random.nextInt(-30, 60) : random.nextInt(-4000, 900))))
                .limit(events)
                .toList();
    }

    private int skewed(int bound) {
        return (int) Math.pow(bound, random.nextDouble()) - 1;
    }

    private void advance(Duration step) {
        Instant later = now.plus(step);
        now = later;
        cluster.setClock(later);
    }

    /** Returns the minute that was open. */
    private Instant advanceAndCheck(Duration step) {
        Instant wasOpen = now.truncatedTo(ChronoUnit.MINUTES);
        advance(step);
        Instant newest = now.minus(ofMinutes(1));
        cluster.awaitPublished(newest);
        Stream.of(wasOpen, newest).distinct().forEach(minute -> {
            check(minute);
            checkedMinutes.add(minute);
        });
        return wasOpen;
    }

    private void check(Instant minute) {
        Map<Map<String, String>, Long> expected = tally.countsAt(minute);
        Api analyst = cluster.api(Role.ANALYST);
        Map<Map<String, String>, Long> lookedUp = new HashMap<>();
        analyst.query("/v1/counts", Map.of("minute", minute, "keys", tally.keys()))
                .require()
                .required("rows")
                .forEach(row -> lookedUp.put(key(row), row.required("count").asLong()));
        lookedUp.values().removeIf(count -> count == 0);
        assertThat(lookedUp).as("counts at %s", minute).isEqualTo(expected);

        Map<Map<String, String>, Long> listed = listing(analyst, minute)
                .lines()
                .map(Json.MAPPER::readTree)
                .collect(Collectors.toMap(
                        ExactCountsIT::key, row -> row.required("count").asLong()));
        listed.forEach(
                (key, count) -> assertThat(count).as("%s at %s", key, minute).isEqualTo(expected.get(key)));
        assertThat(expected)
                .allSatisfy((key, count) -> assertThat(count < ALWAYS_LISTED || listed.containsKey(key))
                        .as("%s is listed at %s", key, minute)
                        .isTrue());
    }

    static String listing(Api analyst, Instant minute) {
        Api.Response answer = analyst.read("/v1/releases/" + minute + "/counts?format=ndjson");
        assertThat(answer.status()).as(answer.body()).isEqualTo(200);
        return answer.body();
    }

    private static Map<String, String> key(JsonNode row) {
        return Map.of(
                "track",
                row.required("track").asString(),
                "region",
                row.required("region").asString());
    }
}
