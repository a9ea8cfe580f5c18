package hushcount.bench.speed;

import hushcount.bench.Figures;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/** Times look-ups of the latest release while the load runs: one at a time, through each node in turn. */
final class LookUpWatch {
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final CompletableFuture<Histogram> micros;

    /** It starts early, and counts from {@code from}. */
    LookUpWatch(List<Api> nodes, Instant from, Instant until) {
        micros = CompletableFuture.supplyAsync(() -> watch(nodes, from, until), Thread::startVirtualThread);
    }

    Figures figures() {
        Histogram times = micros.join();
        return new Figures()
                .put("count", times.getTotalCount())
                .put("p50_ms", times.getValueAtPercentile(50) / 1e3)
                .put("p90_ms", times.getValueAtPercentile(90) / 1e3)
                .put("p99_ms", times.getValueAtPercentile(99) / 1e3);
    }

    /** Any key will do, since an answer takes as long whether or not its key was played. */
    private static Histogram watch(List<Api> nodes, Instant from, Instant until) {
        Histogram times = new Histogram(3);
        for (int turn = 0; Instant.now().isBefore(until); turn++) {
            long start = System.nanoTime();
            Api.Response answer = nodes.get(turn % nodes.size()).get("/v1/counts?region=US&track=t" + turn);
            if (answer.status() == 200 && Instant.now().isAfter(from)) {
                times.recordValue((System.nanoTime() - start) / 1000);
            }
            Deadline.sleep(PAUSE);
        }
        return times;
    }
}
