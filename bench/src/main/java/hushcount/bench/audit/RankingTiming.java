package hushcount.bench.audit;

import hushcount.bench.Figures;
import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.ListedKeys;
import hushcount.server.counter.tally.SpanTotals;
import hushcount.server.identity.Role;
import hushcount.wire.EventBatch;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * An analyst times tops, downloads and risers, each with its tallies, to learn in which minute some listeners played keys that
 * are listed and otherwise idle. No request is repeated, so none is answered from a cache.
 */
final class RankingTiming {
    private static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final int HITS_PER_LISTENER = 120;

    /** They act together, which is a far larger difference than one listener can make. */
    private static final int TARGETS = 10;

    private static final int FANS = 2_300;
    private static final int OTHER_KEYS = 4_000;
    private static final int OTHER_KEYS_PER_LISTENER = 50;
    private static final int COIN_MINUTES = 500;
    private static final int IDLE_STEP_MINUTES = 11;
    private static final int LAST_MINUTE = 1436;
    private static final int BARE_SAMPLES = 40_000;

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
                timing.playHits(0, "fan" + fan, "hit");
            }
            client.flush();
            timing.measureNewReleases(figures);
            timing.measureRisers(figures);
        }
    }

    /** One shard's own work for a release, with no deadline and no noise, on two days that differ by one listener. */
    static void measureBare(Figures figures) throws IOException {
        try (Pipeline with = bareDay(true);
                Pipeline without = bareDay(false)) {
            SplittableRandom coins = new SplittableRandom(1);
            Contrast contrast = new Contrast();
            for (int sample = 0; sample < BARE_SAMPLES; sample++) {
                boolean played = coins.nextBoolean();
                History history = (played ? with : without).history();
                contrast.time(
                        played,
                        () -> new ListedKeys(0, history, 0, LAST_MINUTE, new SpanTotals()).countsAt(LAST_MINUTE));
            }
            contrast.report("bare_release", figures);
        }
    }

    private static Pipeline bareDay(boolean played) throws IOException {
        Pipeline day = new Pipeline(Calibration.of(Parameters.DEFAULT), Bug.NONE, 1);
        for (int fan = 0; fan < FANS; fan++) {
            day.send(0, batch(0, fan, "hit"));
        }
        for (int minute = 1; minute <= LAST_MINUTE; minute++) {
            day.send(
                    minute, batch(minute, FANS + minute, minute == LAST_MINUTE && played ? "hit" : minute % 100 + "-"));
        }
        day.send(LAST_MINUTE + 1);
        day.save();
        return day;
    }

    private static EventBatch batch(int minute, int listener, String prefix) {
        EventBatch.Writer events = new EventBatch.Writer(Parameters.DEFAULT.fields());
        long hash = new SplittableRandom(listener).nextLong();
        for (int track = 0; track < HITS_PER_LISTENER; track++) {
            events.add(hash, 0, hash * (2 * track + 3), Pipeline.millis(minute))
                    .value(prefix + track)
                    .value("US");
        }
        return events.finish();
    }

    /** A coin decides for each minute whether the targets play the keys. */
    private void measureNewReleases(Figures figures) throws InterruptedException {
        Contrast tops = new Contrast();
        Contrast downloads = new Contrast();
        for (int minute = 1; minute < COIN_MINUTES; minute++) {
            boolean played = coins.nextBoolean();
            release(minute, played);
            if (coins.nextBoolean()) {
                time(tops, played, "/v1/top?n=1&minute=" + at(minute));
            } else {
                time(downloads, played, "/v1/releases/" + at(minute) + "/counts");
            }
        }
        tops.report("top", figures);
        downloads.report("download", figures);
    }

    /** The keys lie idle for the rest of the day, until the targets play them in the last minute. */
    private void measureRisers(Figures figures) throws InterruptedException {
        for (int minute = COIN_MINUTES;
                minute < LAST_MINUTE;
                minute += minute + IDLE_STEP_MINUTES < LAST_MINUTE ? IDLE_STEP_MINUTES : 1) {
            release(minute, false);
        }
        release(LAST_MINUTE, true);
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

    /** The targets play either the listed keys or as many others, so the cluster's load is the same. */
    private void release(int minute, boolean played) throws InterruptedException {
        cluster.setClock(at(minute));
        for (int first = 0; first < OTHER_KEYS; first += OTHER_KEYS_PER_LISTENER) {
            play(minute, minute + "-" + first, "other", first, OTHER_KEYS_PER_LISTENER);
        }
        playHits(minute, "target" + minute, played ? "hit" : "other");
        client.flush();
        cluster.setClock(at(minute + 1));
        cluster.awaitPublished(at(minute));
    }

    private void playHits(int minute, String group, String prefix) throws InterruptedException {
        for (int member = 0; member < TARGETS; member++) {
            play(minute, group + "-" + member, prefix, member * HITS_PER_LISTENER, HITS_PER_LISTENER);
        }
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
