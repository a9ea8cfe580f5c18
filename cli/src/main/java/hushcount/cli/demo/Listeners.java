package hushcount.cli.demo;

import hushcount.client.EventBuffer;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Regions;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The demo's simulated listeners, sent a stretch of their time at once. */
final class Listeners {
    static final Duration LIFE = Duration.ofDays(365);

    /** Few enough for a laptop to play a day in seconds, and fond enough of the charts that hits stand out. */
    static final Shape SHAPE = new Shape(80_000, 16, 0.7, 6, Titles.TRACKS, 12, 1.5, 0.1, 0.01, Shape.Turns.NATURAL);

    private static final long SEED = 1;
    private static final int BATCH_EVENTS = 4096;

    private final Instant start;
    private final Traffic traffic;
    private final HushcountClient client;
    private final Event event = new Event();
    private long sent;

    Listeners(HushcountClient client, Instant start) {
        this.start = start;
        Model model = new Model(SHAPE, SEED);
        traffic =
                new Traffic(model, Pace.natural(model, start.toEpochMilli(), LIFE), Quirks.NONE, start.toEpochMilli());
        this.client = client;
    }

    long sent() {
        return sent;
    }

    /**
     * Returns once every event before this time has its verdict.
     *
     * @param grain each event's time is moved to the middle of its stretch of this length
     */
    void playUntil(Instant end, Duration grain) throws InterruptedException {
        long grainMillis = grain.toMillis();
        long due = traffic.pace().dueBefore(Duration.between(start, end).toNanos());
        List<CompletableFuture<?>> verdicts = new ArrayList<>();
        while (sent < due) {
            EventBuffer batch = client.newBuffer(BATCH_EVENTS);
            for (; sent < due && batch.size() < BATCH_EVENTS; sent++) {
                traffic.read(sent, event);
                batch.set(EventBuffer.EVENT_ID, Long.toString(sent))
                        .set(EventBuffer.USER, Integer.toString(event.listener()))
                        .set(batch.column("track"), Titles.of(event, traffic.model()))
                        .set(batch.column("region"), Regions.code(event.region()))
                        .set(batch.column("type"), event.type().text())
                        .add(event.timeMillis() / grainMillis * grainMillis + grainMillis / 2);
            }
            verdicts.add(client.send(batch));
        }
        verdicts.forEach(CompletableFuture::join);
    }
}
