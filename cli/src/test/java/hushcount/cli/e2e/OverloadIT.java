package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.server.config.Role;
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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** More producers than small nodes can take, with a bot, a hit track and late events among their plays. */
@Lengthy
class OverloadIT {
    private static final int PRODUCERS = 64;
    private static final int BATCH = 10_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void producersAreToldToRetryWhileMinutesArePublishedAndNothingIsLost() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, Instant.parse("2026-03-06T05:00:00Z"));
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            AtomicBoolean flooding = new AtomicBoolean(true);
            Set<Integer> statuses = ConcurrentHashMap.newKeySet();
            List<Future<?>> producers = new ArrayList<>();
            for (int producer = 0; producer < PRODUCERS; producer++) {
                Api ingest = drill.cluster.api(drill.running().get(producer % 3), Role.INGEST);
                List<Play> plays = flood(producer, drill.now());
                byte[] body = Play.ndjson(plays).getBytes(StandardCharsets.UTF_8);
                producers.add(threads.submit(() -> {
                    do {
                        statuses.add(ingest.post("/v1/events", "application/x-ndjson", body)
                                .status());
                    } while (flooding.get());
                    drill.tally.post(ingest, plays);
                }));
            }
            try {
                drill.node("n3").pause();
                drill.await("a refusal", () -> statuses.contains(429) || statuses.contains(503));
                drill.node("n3").resume();
                for (int minute = 0; minute < 3; minute++) {
                    Instant open = drill.now();
                    drill.setClock(open.plus(ofMinutes(1)));
                    drill.await("a release in the flood", () -> drill.latest().equals(Optional.of(open)));
                }
            } finally {
                flooding.set(false);
            }
            for (Future<?> producer : producers) {
                producer.get();
            }
            assertThat(statuses).isSubsetOf(207, 429, 503);
            assertThat(drill.running()).hasSize(3);
            drill.playMinute();
        }
    }

    private static List<Play> flood(int producer, Instant now) {
        return IntStream.range(0, BATCH)
                .mapToObj(i -> new Play(
                        producer + "-" + i,
                        i % 3 == 0 ? "bot" : producer + "/" + i,
                        "t0",
                        "US",
                        i % 10 == 1 ? now.minus(Duration.ofHours(2)) : now))
                .toList();
    }
}
