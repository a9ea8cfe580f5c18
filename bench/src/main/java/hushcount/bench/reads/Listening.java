package hushcount.bench.reads;

import hushcount.bench.Figures;
import hushcount.cli.local.LocalCluster;
import hushcount.client.Event;
import hushcount.client.HushcountClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Fills a day up to its evening, when reads cost most. It then sends events and moves the test clock in real time. */
final class Listening implements AutoCloseable {
    static final Instant MIDNIGHT = Instant.parse("2026-03-06T00:00:00Z");
    private static final int FILLED_HOURS = 18;
    private static final int BATCHES_OF_FILLED_HOUR = 300;
    private static final int BATCH_EVENTS = 1000;
    private static final int EVENTS_PER_LISTENER = 16;

    private final LocalCluster cluster;
    private final HushcountClient client;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Histogram verdictMillis = new ConcurrentHistogram(2);
    private final Histogram releaseMillis = new ConcurrentHistogram(2);
    private volatile Instant now = MIDNIGHT;
    private long sent;

    Listening(LocalCluster cluster) throws IOException, InterruptedException {
        this.cluster = cluster;
        client = cluster.client().connect();
    }

    void fillDay() throws InterruptedException {
        for (int hour = 0; hour < FILLED_HOURS; hour++) {
            for (int batch = 0; batch < BATCHES_OF_FILLED_HOUR; batch++) {
                var _ = client.send(nextBatch());
            }
            client.flush();
            advance(Duration.ofHours(1));
        }
    }

    /** Until it is interrupted. */
    Void send(int eventsPerSecond) throws InterruptedException {
        for (long next = System.nanoTime(); ; next += TimeUnit.SECONDS.toNanos(BATCH_EVENTS) / eventsPerSecond) {
            long due = next;
            TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
            var _ = client.send(nextBatch()).thenRun(() -> verdictMillis.recordValue(millisSince(due)));
        }
    }

    /** Until it is interrupted. */
    Void release(Duration gap) throws InterruptedException {
        for (long due = System.nanoTime(); ; due += gap.toNanos()) {
            TimeUnit.NANOSECONDS.sleep(due - System.nanoTime());
            advance(Duration.ofMinutes(1));
            releaseMillis.recordValue(millisSince(due));
        }
    }

    /** The waits since the last call. */
    Figures takeWaits() {
        Figures waits = new Figures()
                .put("verdict_p50_ms", verdictMillis.getValueAtPercentile(50))
                .put("verdict_p99_ms", verdictMillis.getValueAtPercentile(99))
                .put("release_ms", releaseMillis.getMaxValue());
        verdictMillis.reset();
        releaseMillis.reset();
        return waits;
    }

    static long millisSince(long nanos) {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos));
    }

    private void advance(Duration step) {
        Instant next = now.plus(step);
        cluster.setClock(next);
        now = next;
        cluster.awaitPublished(next.minus(1, ChronoUnit.MINUTES));
    }

    private List<Event> nextBatch() {
        return Stream.generate(() -> new Event(
                        "e" + sent++,
                        "u" + sent / EVENTS_PER_LISTENER,
                        now,
                        Map.of(
                                "track",
                                Music.track(Music.popular(Music.TRACKS, random)),
                                "region",
                                Music.region(random))))
                .limit(BATCH_EVENTS)
                .toList();
    }

    @Override
    public void close() {
        client.abort();
    }
}
