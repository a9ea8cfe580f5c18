package hushcount.bench.speed;

import hushcount.bench.Latest;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.server.identity.Role;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Measures release lag as an analyst would: by asking each node, from a minute's end, until it serves the release. */
public final class LagWatch {
    private static final Duration POLL_PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final List<Instant> minutes;
    private final List<List<CompletableFuture<Duration>>> lagsByMinute;

    /** Watches the next {@code count} minutes that end after {@code from}. */
    public LagWatch(LocalCluster cluster, List<LocalNode> asked, Instant from, int count) {
        Instant first = from.truncatedTo(ChronoUnit.MINUTES);
        minutes = IntStream.range(0, count)
                .mapToObj(n -> first.plus(Duration.ofMinutes(n)))
                .toList();
        lagsByMinute = minutes.stream()
                .map(minute -> asked.stream()
                        .map(node -> CompletableFuture.supplyAsync(
                                () -> lag(cluster.api(node, Role.ANALYST), minute), Thread::startVirtualThread))
                        .toList())
                .toList();
    }

    public List<Instant> minutes() {
        return minutes;
    }

    /** For each minute, the seconds until the slowest node served it. */
    public List<Double> seconds() {
        return lagsByMinute.stream()
                .map(nodes -> nodes.stream()
                                .mapToLong(lag -> lag.join().toMillis())
                                .max()
                                .orElseThrow()
                        / 1e3)
                .toList();
    }

    private static Duration lag(Api api, Instant minute) {
        Instant end = minute.plus(Duration.ofMinutes(1));
        Deadline.sleepUntil(end);
        Deadline deadline = Deadline.after(PATIENCE);
        while (!deadline.passed()) {
            // A chart needs every shard, so it shows that the whole release can be read.
            if (Latest.hasReached(Latest.ask(api), minute)
                    && api.get("/v1/top?n=1&minute=" + minute).status() == 200) {
                return Duration.between(end, Instant.now());
            }
            Deadline.sleep(POLL_PAUSE);
        }
        throw new Failure("the release " + minute + " could not be read " + PATIENCE.toSeconds() + " s after its end");
    }
}
