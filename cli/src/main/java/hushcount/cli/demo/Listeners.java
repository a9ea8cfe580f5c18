package hushcount.cli.demo;

import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.Sender;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The demo's simulated listeners, sent a stretch of their time at once. */
final class Listeners {
    static final Duration LIFE = Duration.ofDays(365);

    /** Small enough for a laptop to play a minute in a second, and fond enough of the charts that hits stand out. */
    static final Shape SHAPE = new Shape(2_000_000, 24, 0.9, 8, 100_000, 60, 2.8, 0.2, 0.01, false);

    private static final long SEED = 1;

    private final Instant start;
    private final Traffic traffic;
    private final Sender sender;
    private final Event event = new Event();
    private long sent;

    Listeners(HushcountClient client, Instant start) {
        this.start = start;
        Model model = new Model(SHAPE, SEED);
        traffic =
                new Traffic(model, Pace.natural(model, start.toEpochMilli(), LIFE), Quirks.USUAL, start.toEpochMilli());
        sender = new ClientSender(client, model);
    }

    long sent() {
        return sent;
    }

    /** Returns once every event before this time has its verdict. */
    void playUntil(Instant end) throws InterruptedException {
        long due = traffic.pace().dueBefore(Duration.between(start, end).toNanos());
        List<CompletableFuture<?>> verdicts = new ArrayList<>();
        while (sent < due) {
            long batchEnd = Math.min(due, sent + Sender.MOST_EVENTS);
            for (; sent < batchEnd; sent++) {
                traffic.read(sent, event);
                sender.add(event);
            }
            verdicts.add(sender.send());
        }
        verdicts.forEach(CompletableFuture::join);
    }
}
