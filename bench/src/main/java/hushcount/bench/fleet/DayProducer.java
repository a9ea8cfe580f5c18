package hushcount.bench.fleet;

import hushcount.bench.Latest;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.generate.Amounts;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Quirks;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "produce", description = "Sends one producer's share of each minute as the cluster's clock enters it.")
final class DayProducer implements Callable<Integer> {
    private static final Duration CLOCK_PAUSE = Duration.ofMillis(150);
    private static final Duration IDLE_PAUSE = Duration.ofMillis(10);
    private static final Duration DRAIN = Duration.ofMinutes(2);
    /** A producer that is behind the clock sends this much faster than the run's rate. */
    private static final double CATCHING_UP = 1.15;
    /** How much of an unused allowance a producer keeps, so that oversleeping does not lower its rate. */
    private static final long BURST_NANOS = 50_000_000;

    @Mixin
    private DayLoad load = new DayLoad();

    @Option(names = "--producer", paramLabel = "I/N", converter = Amounts.Producer.class, description = "From 0.")
    private Share share = Share.ALL;

    @Option(names = "--out", required = true, description = "The folder for the summary.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    private volatile Instant clock = Instant.EPOCH;
    private long mostMinutesBehind;
    private long nextSendNanos = System.nanoTime();

    record Summary(
            String run,
            int producers,
            long mostMinutesBehind,
            Books books,
            List<HourlyVerdicts.Hour> hours,
            List<RawCounts> raw) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        Traffic traffic = load.traffic();
        Bookkeeper keeper = new Bookkeeper(new Sample(traffic), load.span());
        HourlyVerdicts hourly = new HourlyVerdicts(load.span(), () -> clock);
        RawCounter raw = new RawCounter(Poll.ofDays(traffic, load.days()));
        Nodes nodes = new Nodes(connection, Role.ANALYST, share.part());
        HushcountClient client = Clients.connect(connection, share);
        CompletableFuture<Void> following = CompletableFuture.runAsync(() -> follow(nodes), Thread::startVirtualThread);
        try {
            Sender sender = new ClientSender(client, traffic.model());
            produce(traffic, raw.around(keeper.around(hourly.around(sender))), following);
            Deadline.after(DRAIN).await(() -> keeper.unanswered() == 0);
        } finally {
            client.abort();
            new RunFiles(out)
                    .writeProducer(
                            share,
                            new Summary(
                                    load.describe(),
                                    share.parts(),
                                    mostMinutesBehind,
                                    keeper.books(),
                                    hourly.hours(),
                                    raw.days()));
        }
        return 0;
    }

    /** Ends with the run's last minute. */
    private void follow(Nodes nodes) {
        Span span = load.span();
        while (clock.isBefore(span.minute(span.minutes() - 1))) {
            nodes.ask(Latest::ask)
                    .headers()
                    .firstValue("Hushcount-Clock")
                    .ifPresent(time -> clock = Instant.parse(time));
            Deadline.sleep(CLOCK_PAUSE);
        }
    }

    private void produce(Traffic traffic, Sender sender, CompletableFuture<Void> following)
            throws InterruptedException {
        Event event = new Event();
        long events = share.countAmong(traffic.pace().events());
        for (long sent = 0; sent < events; ) {
            following.getNow(null); // Throws if the cluster is gone.
            Instant now = clock;
            Duration age = Duration.between(DayLoad.MIDNIGHT, now).plusMinutes(1);
            long due = age.isPositive() ? share.countAmong(traffic.pace().dueBefore(age.toNanos())) : 0;
            if (due <= sent) {
                Thread.sleep(IDLE_PAUSE);
                continue;
            }
            Duration behind = age.minusNanos(traffic.pace().dueNanos(share.index(sent)));
            mostMinutesBehind = Math.max(mostMinutesBehind, behind.toMinutes());
            // An hour passes in a minute, so a short stall would otherwise get events refused as late.
            long oldest = now.minus(Quirks.USUAL.longestDelay()).toEpochMilli();
            long last = Math.min(due, sent + Sender.MOST_EVENTS);
            awaitTurn(last - sent);
            for (; sent < last; sent++) {
                traffic.read(share.index(sent), event);
                event.makeNoOlderThan(oldest);
                sender.add(event);
            }
            var _ = sender.send();
        }
    }

    private void awaitTurn(long events) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nextSendNanos - System.nanoTime());
        nextSendNanos = Math.max(nextSendNanos, System.nanoTime() - BURST_NANOS)
                + (long) (load.nanosFor(events * share.parts()) / CATCHING_UP);
    }
}
