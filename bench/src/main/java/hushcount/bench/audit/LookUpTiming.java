package hushcount.bench.audit;

import hushcount.bench.Figures;
import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** An analyst times a local node's answers. A coin picks, for each request, keys that one listener played or nobody. */
@Command(name = "timing", description = "Measures whether a read's time tells a played key from an unplayed one.")
public final class LookUpTiming implements Callable<Void> {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final int STEPS = 30;
    private static final Duration STEP = Duration.ofMinutes(47);
    private static final Instant LAST_STEP = MIDNIGHT.plus(STEP.multipliedBy(STEPS));
    private static final Instant MINUTE = LAST_STEP.minus(Duration.ofMinutes(1));
    private static final int KEYS_PER_STEP = 10_000;
    private static final int BATCH_KEYS = 400;
    private static final int CALLERS = 4;
    private static final int CALLERS_THAT_OVERLOAD = 100;
    private static final int RESTARTS = 4;

    /** With the usual heap the node refuses some of the callers that overload it, and any refusal ends the audit. */
    private static final String HEAP_FOR_ALL_CALLERS = "-Xmx12g";

    @Option(names = "--seconds", description = "The length of each warm measurement.")
    private int seconds = 15;

    @Option(names = "--bare", description = "Measures only inside a shard, with no deadline.")
    private boolean bare;

    @Option(names = "--rankings", description = "Measures only tops, downloads and risers.")
    private boolean rankings;

    private final Figures figures = new Figures();

    @Override
    public Void call() throws IOException, InterruptedException {
        if (!rankings) {
            BareTiming.measure(figures);
        }
        if (!bare && !rankings) {
            measureOverHttp();
        }
        RankingTiming.measureBare(figures);
        if (!bare) {
            RankingTiming.measure(figures);
        }
        figures.print();
        return null;
    }

    private void measureOverHttp() throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.temporary()
                .nodes(1)
                .javaOptions(HEAP_FOR_ALL_CALLERS)
                .testClock(MIDNIGHT)
                .start()) {
            try (HushcountClient client = cluster.client().connect()) {
                for (int step = 0; step < STEPS; step++) {
                    play(client, step, MIDNIGHT.plus(STEP.multipliedBy(step)));
                    cluster.setClock(MIDNIGHT.plus(STEP.multipliedBy(step + 1)));
                }
                cluster.awaitPublished(MINUTE);
                // An operator's token has no limits, whose random waits would hide what is measured here.
                measureWarm(cluster.api(Role.OPERATOR), client);
            }
            measureCold(cluster);
        }
    }

    private void measureWarm(Api analyst, HushcountClient client) throws InterruptedException {
        Function<Boolean, Runnable> one = played -> one(analyst, played);
        Function<Boolean, Runnable> batch = played -> batch(analyst, played);
        measure("one_key", CALLERS, one);
        measure("series", CALLERS, played -> series(analyst, played));
        measure("batch", CALLERS, batch);
        measure("series_overloaded", CALLERS_THAT_OVERLOAD, played -> series(analyst, played));
        measure("batch_overloaded", CALLERS_THAT_OVERLOAD, batch);

        CompletableFuture<Void> reads = CompletableFuture.runAsync(() -> {
            measure("one_key_under_ingest", CALLERS, one);
            measure("batch_under_ingest", CALLERS, batch);
        });
        int step = STEPS;
        while (!reads.isDone()) {
            play(client, step++, LAST_STEP);
        }
        reads.join();
        figures.put("ingest_events_per_second", (step - STEPS) * KEYS_PER_STEP / (2 * seconds));
    }

    /** A closed day's files are opened when first asked for, so after a restart the first look-ups find them on disk. */
    private void measureCold(LocalCluster cluster) throws IOException {
        Instant nextDay = MIDNIGHT.plus(Duration.ofHours(26));
        cluster.setClock(nextDay);
        cluster.awaitPublished(nextDay.minus(Duration.ofMinutes(1)));
        LocalNode node = cluster.nodes().getFirst();
        Contrast cold = new Contrast();
        for (int restart = 0; restart < RESTARTS; restart++) {
            cluster.awaitSettled();
            node.stop();
            PageCache.evict(node.directory().data());
            node.start();
            cluster.awaitSettled();
            for (int sample = 0; sample < 200; sample++) {
                boolean played = ThreadLocalRandom.current().nextBoolean();
                cold.time(played, one(cluster.api(Role.OPERATOR), played));
            }
        }
        cold.report("one_key_cold", figures);
    }

    private void measure(String name, int callers, Function<Boolean, Runnable> requests) {
        Contrast contrast = new Contrast();
        long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        Runnable caller = () -> {
            while (System.nanoTime() - endNanos < 0) {
                boolean played = ThreadLocalRandom.current().nextBoolean();
                contrast.time(played, requests.apply(played));
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(callers)) {
            Stream.generate(() -> CompletableFuture.runAsync(caller, threads))
                    .limit(callers)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        contrast.report(name, figures);
    }

    private static Runnable one(Api analyst, boolean played) {
        String path = Api.withQuery("/v1/counts", drawKey(played)) + "&minute=" + MINUTE;
        return expectingOk(() -> analyst.get(path));
    }

    private static Runnable series(Api analyst, boolean played) {
        String path = Api.withQuery("/v1/series", drawKey(played)) + "&to=" + MINUTE;
        return expectingOk(() -> analyst.get(path));
    }

    /** All its keys are of one kind, which is a far larger difference than one listener can make. */
    private static Runnable batch(Api analyst, boolean played) {
        List<Map<String, String>> keys = Stream.generate(() -> drawKey(played))
                .distinct()
                .limit(BATCH_KEYS)
                .toList();
        byte[] body = Json.write(Map.of("minute", MINUTE, "keys", keys));
        return expectingOk(() -> analyst.post("/v1/counts", "application/json", body));
    }

    static Runnable expectingOk(Supplier<Api.Response> request) {
        return () -> {
            Api.Response answer = request.get();
            if (answer.status() != 200) {
                throw new Failure("a read failed: " + answer.body());
            }
        };
    }

    private static Map<String, String> drawKey(boolean played) {
        return key(2 * ThreadLocalRandom.current().nextInt(STEPS * KEYS_PER_STEP) + (played ? 0 : 1));
    }

    private static Map<String, String> key(int number) {
        return Map.of("track", Integer.toString(number), "region", "US");
    }

    private static void play(HushcountClient client, int step, Instant time) throws InterruptedException {
        client.send(IntStream.range(step * KEYS_PER_STEP, (step + 1) * KEYS_PER_STEP)
                        .mapToObj(key -> new Event("e", "u" + key, time, key(2 * key)))
                        .toList())
                .join();
    }
}
