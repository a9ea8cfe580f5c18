package hushcount.bench.audit;

import hushcount.bench.Figures;
import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.server.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * An analyst times tops, downloads and risers, each with its tallies, to learn in which minute one listener played keys that
 * are listed and otherwise idle. No request is repeated, so none is answered from a cache.
 */
final class RankingTiming {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final int HITS = 120;
    private static final int FANS = 2_300;
    private static final int OTHER_KEYS = 4_000;
    private static final int OTHER_KEYS_PER_LISTENER = 50;
    private static final int MINUTES_PER_STEP = 3;
    private static final int LAST_MINUTE = 1436;

    private final SplittableRandom coins = new SplittableRandom(1);
    private final LocalCluster cluster;
    private final HushcountClient client;

    private RankingTiming(LocalCluster cluster, HushcountClient client) {
        this.cluster = cluster;
        this.client = client;
    }

    static void measure(Figures figures) throws IOException, InterruptedException {
        try (LocalCluster cluster =
                        LocalCluster.temporary().nodes(1).testClock(MIDNIGHT).start();
                HushcountClient client = cluster.client().connect()) {
            RankingTiming timing = new RankingTiming(cluster, client);
            for (int fan = 0; fan < FANS; fan++) {
                timing.play(0, "fan" + fan, "early", 0, HITS);
                timing.play(0, "other-fan" + fan, "late", 0, HITS);
            }
            client.flush();
            timing.measureNewReleases(figures);
            timing.measureRisers(figures);
        }
    }

    /** A coin decides for each minute whether a listener plays the keys. */
    private void measureNewReleases(Figures figures) throws InterruptedException {
        Contrast tops = new Contrast();
        Contrast downloads = new Contrast();
        for (int minute = MINUTES_PER_STEP; minute < LAST_MINUTE - 1; minute += MINUTES_PER_STEP) {
            boolean played = coins.nextBoolean();
            release(minute, "early", played);
            if (coins.nextBoolean()) {
                time(tops, played, "/v1/top?n=1&minute=" + at(minute));
            } else {
                time(downloads, played, "/v1/releases/" + at(minute) + "/counts");
            }
        }
        tops.report("top", figures);
        downloads.report("download", figures);
    }

    /** The keys were idle all day, until one listener played them in the last minute. */
    private void measureRisers(Figures figures) throws InterruptedException {
        release(LAST_MINUTE - 1, "late", false);
        release(LAST_MINUTE, "late", true);
        Contrast risers = new Contrast();
        for (int since = 1; since < LAST_MINUTE - 1; since++) {
            boolean played = coins.nextBoolean();
            for (int turn = 0; turn < 2; turn++, played = !played) {
                time(
                        risers,
                        played,
                        "/v1/risers?n=1&minute=" + at(LAST_MINUTE - (played ? 0 : 1)) + "&since=" + at(since));
            }
        }
        risers.report("risers", figures);
    }

    /** The listener plays either the listed keys or as many others, so the cluster's load is the same. */
    private void release(int minute, String hits, boolean played) throws InterruptedException {
        cluster.setClock(at(minute));
        for (int first = 0; first < OTHER_KEYS; first += OTHER_KEYS_PER_LISTENER) {
            play(minute, minute + "-" + first, "other", first, OTHER_KEYS_PER_LISTENER);
        }
        play(minute, "target" + minute, played ? hits : "other", 0, HITS);
        client.flush();
        cluster.setClock(at(minute + 1));
        cluster.awaitPublished(at(minute));
    }

    private void play(int minute, String listener, String prefix, int first, int tracks) throws InterruptedException {
        var _ = client.send(IntStream.range(first, first + tracks)
                .mapToObj(track ->
                        new Event("e" + track, listener, at(minute), Map.of("track", prefix + track, "region", "US")))
                .toList());
    }

    private void time(Contrast contrast, boolean played, String path) {
        Api analyst = cluster.api(Role.ANALYST);
        contrast.time(played, LookUpTiming.expectingOk(() -> analyst.get(path)));
    }

    private static Instant at(int minute) {
        return MIDNIGHT.plus(Duration.ofMinutes(minute));
    }
}
