package hushcount.cli.e2e.faults;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** More producers than small nodes can take, with a bot, a hit track and late events among their plays. */
@Lengthy
class OverloadIT {
    private static final int BATCHES = 64;
    private static final int MOST_PRODUCERS = 2_000;
    private static final int BATCH = 10_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void producersAreToldToRetryWhileMinutesArePublishedAndNothingIsLost() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, Instant.parse("2026-03-06T05:00:00Z"));
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicBoolean flooding = new AtomicBoolean(true);
            Set<Integer> statuses = ConcurrentHashMap.newKeySet();
            AtomicInteger refusals = new AtomicInteger();
            AtomicInteger turnedAway = new AtomicInteger();
            List<List<Play>> batches = IntStream.range(0, BATCHES)
                    .mapToObj(batch -> flood(batch, drill.now()))
                    .toList();
            List<byte[]> bodies = batches.stream()
                    .map(plays -> Play.ndjson(plays).getBytes(StandardCharsets.UTF_8))
                    .toList();
            List<Future<?>> producers = new ArrayList<>();
            List<Api> doors = drill.running().stream()
                    .map(node -> drill.cluster.api(node, Role.INGEST))
                    .toList();
            try {
                for (int minute = 0; minute < 3; minute++) {
                    // No node has a fault, and only a full one answers 429.
                    turnedAway.set(0);
                    while (!Eventually.holdsWithin(Duration.ofMillis(500), () -> turnedAway.get() > 0)) {
                        assertThat(producers).hasSizeLessThan(MOST_PRODUCERS);
                        for (byte[] body : bodies) {
                            Api ingest = doors.get(producers.size() % doors.size());
                            producers.add(threads.submit(() -> {
                                while (flooding.get()) {
                                    Api.Response answer = ingest.post("/v1/events", "application/x-ndjson", body);
                                    statuses.add(answer.status());
                                    refusals.addAndGet(answer.status() == 207 ? 0 : 1);
                                    if (answer.status() == 429) {
                                        assertThat(answer.headers().firstValue("Retry-After"))
                                                .isPresent();
                                        turnedAway.incrementAndGet();
                                    }
                                }
                            }));
                        }
                    }
                    publishAMinute(drill);
                }
                drill.node("n3").pause();
                int before = refusals.get();
                drill.await("refusals with a node paused", () -> refusals.get() > before + producers.size());
                drill.node("n3").resume();
                publishAMinute(drill);
            } finally {
                flooding.set(false);
            }
            for (Future<?> producer : producers) {
                producer.get();
            }
            assertThat(statuses).isSubsetOf(207, 429, 503);
            assertThat(drill.running()).hasSize(3);
            batches.forEach(plays -> drill.tally.post(doors.getFirst(), plays));
            drill.playMinute();
        }
    }

    private static void publishAMinute(Drill drill) {
        Instant open = drill.now();
        drill.setClock(open.plus(ofMinutes(1)));
        drill.await("a release in the flood", () -> drill.latest().equals(Optional.of(open)));
    }

    private static List<Play> flood(int batch, Instant now) {
        return IntStream.range(0, BATCH)
                .mapToObj(i -> new Play(
                        batch + "-" + i,
                        i % 3 == 0 ? "bot" : batch + "/" + i,
                        "t0",
                        "US",
                        i % 10 == 1 ? now.minus(Duration.ofDays(2)) : now))
                .toList();
    }
}
