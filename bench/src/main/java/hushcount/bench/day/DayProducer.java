package hushcount.bench.day;

import hushcount.bench.day.ConductorLink.Orders;
import hushcount.bench.fleet.Bookkeeper;
import hushcount.bench.fleet.Books;
import hushcount.bench.fleet.Clients;
import hushcount.bench.fleet.RunFiles;
import hushcount.bench.fleet.Sample;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.generate.Amounts;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Pace;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "produce", description = "Sends one producer's share of each minute as the cluster's clock enters it.")
final class DayProducer implements Callable<Integer> {
    private static final Duration REPORT_PAUSE = Duration.ofMillis(150);
    private static final Duration IDLE_PAUSE = Duration.ofMillis(10);
    private static final int NOT_READY = -1;
    private static final Duration DRAIN = Duration.ofMinutes(2);
    /** A producer that is behind the clock sends this much faster than the run's rate. */
    private static final double CATCHING_UP = 1.15;
    /** How much of an unused allowance a producer keeps, so that oversleeping does not lower its rate. */
    private static final long BURST_NANOS = 50_000_000;

    private static final int LARGEST_BATCH_EVENTS = 32_000;

    @Mixin
    private DayLoad load = new DayLoad();

    @Option(names = "--producer", paramLabel = "I/N", converter = Amounts.Producer.class, description = "From 0.")
    private Share share = Share.ALL;

    @Option(
            names = "--threads",
            description = "Threads that make events. They share one client, whose requests are then larger.")
    private int threads = 1;

    @Option(names = "--out", required = true, description = "The folder for the summary.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    /** Where each batch without verdicts begins, among this producer's events. */
    private final NavigableSet<Long> unanswered = new ConcurrentSkipListSet<>();

    private volatile Orders orders = new Orders(-1, 0, 0);
    private final WaitLog waits = new WaitLog(() -> orders.minute());
    private volatile long sent;
    private long mostMinutesBehind;
    private long nextSendNanos = System.nanoTime();

    private record Batch(long first, long end) {}

    record Summary(
            String run,
            int firstMinute,
            int producers,
            long mostMinutesBehind,
            Books books,
            List<HourlyVerdicts.Hour> hours,
            List<RawCounts> raw) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Traffic traffic = load.traffic();
        sent = eventsIn(traffic.pace(), load.firstMinute());
        Bookkeeper keeper = new Bookkeeper(new Sample(traffic), load.span());
        HourlyVerdicts hourly =
                new HourlyVerdicts(load.span(), () -> load.span().minute(orders.minute()));
        RawCounter raw = new RawCounter(Poll.ofDays(traffic, load.days()));
        ConductorLink conductor = new ConductorLink(load.conductor(), share);
        // The conductor answers once the first day is planned. A client that connected earlier would ask for too few
        // fields.
        orders = conductor.report(NOT_READY);
        HushcountClient client = Clients.connect(connection, share, threads);
        FutureTask<Void> following = new FutureTask<>(() -> {
            follow(conductor, traffic.pace());
            return null;
        });
        Thread.startVirtualThread(following);
        try {
            produceOnAllThreads(
                    traffic,
                    () -> raw.around(keeper.around(hourly.around(new ClientSender(client, traffic.model())))),
                    following);
            Deadline.after(DRAIN).await(following::isDone);
        } finally {
            client.abort();
            new RunFiles(out)
                    .writeProducer(
                            share,
                            new Summary(
                                    load.describe(),
                                    load.firstMinute(),
                                    share.parts(),
                                    mostMinutesBehind,
                                    keeper.books(),
                                    hourly.hours(),
                                    raw.days()));
        }
        return 0;
    }

    /** Ends once the conductor knows that every event has its verdict. */
    private void follow(ConductorLink conductor, Pace pace) throws IOException, InterruptedException {
        for (int answered = 0; answered < orders.minutes(); Thread.sleep(REPORT_PAUSE)) {
            answered = answeredMinutes(pace);
            orders = conductor.report(answered);
        }
    }

    private int answeredMinutes(Pace pace) {
        long unsent = sent; // Read first, since a batch is noted as unanswered before it counts as sent.
        long oldest = Objects.requireNonNullElse(unanswered.ceiling(0L), unsent);
        return oldest == eventsIn(pace, orders.minutes()) ? orders.minutes() : minuteOf(pace, oldest);
    }

    /** This producer's events in so many of the run's first minutes. */
    private long eventsIn(Pace pace, int minutes) {
        return share.countAmong(pace.dueBefore(TimeUnit.MINUTES.toNanos(minutes)));
    }

    private int minuteOf(Pace pace, long event) {
        return (int) TimeUnit.NANOSECONDS.toMinutes(pace.dueNanos(share.index(event)));
    }

    private void produceOnAllThreads(Traffic traffic, Supplier<Sender> senders, Future<Void> following)
            throws InterruptedException, ExecutionException {
        Callable<Void> work = () -> {
            produce(traffic, senders.get(), following);
            return null;
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<Void> ended : pool.invokeAll(Collections.nCopies(threads, work))) {
                ended.get();
            }
        }
    }

    private void produce(Traffic traffic, Sender sender, Future<Void> following)
            throws InterruptedException, ExecutionException {
        Event event = new Event();
        while (awaitBatch(traffic.pace(), following) instanceof Batch(long first, long end)) {
            for (long next = first; next < end; next++) {
                traffic.read(share.index(next), event);
                sender.add(event);
            }
            long began = System.nanoTime();
            var _ = sender.send().thenRun(() -> {
                unanswered.remove(first);
                waits.note(Duration.ofNanos(System.nanoTime() - began));
            });
        }
    }

    /** Takes the next events once they are due and the rate allows them. Null at the run's end. */
    private synchronized @Nullable Batch awaitBatch(Pace pace, Future<Void> following)
            throws InterruptedException, ExecutionException {
        long first = sent;
        while (first < eventsIn(pace, orders.minutes())) {
            if (following.isDone()) {
                following.get(); // Throws, since the conductor is gone.
            }
            int minute = orders.minute();
            long end = Math.min(eventsIn(pace, minute + 1), first + batchEvents());
            if (end > first) {
                mostMinutesBehind = Math.max(mostMinutesBehind, minute - minuteOf(pace, first));
                awaitTurn(end - first);
                unanswered.add(first);
                sent = end;
                return new Batch(first, end);
            }
            Thread.sleep(IDLE_PAUSE);
        }
        return null;
    }

    /** A fast producer has many shards to divide a batch among, and a larger batch adds no wait that matters. */
    private long batchEvents() {
        return Math.clamp(
                Math.round(orders.rate() / share.parts() * BURST_NANOS / 1e9),
                Sender.MOST_EVENTS,
                LARGEST_BATCH_EVENTS);
    }

    private void awaitTurn(long events) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nextSendNanos - System.nanoTime());
        nextSendNanos = Math.max(nextSendNanos, System.nanoTime() - BURST_NANOS)
                + (long) (events * share.parts() * 1e9 / (orders.rate() * CATCHING_UP));
    }
}
