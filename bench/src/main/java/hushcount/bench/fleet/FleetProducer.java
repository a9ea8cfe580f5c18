package hushcount.bench.fleet;

import hushcount.bench.Processes;
import hushcount.cli.api.Connection;
import hushcount.cli.generate.Amounts;
import hushcount.client.HushcountClient;
import hushcount.generator.Event;
import hushcount.generator.Traffic;
import hushcount.generator.load.ClientSender;
import hushcount.generator.load.LoadDriver;
import hushcount.generator.load.Score;
import hushcount.generator.load.Sender;
import hushcount.generator.load.Share;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "produce", description = "Sends one producer's share of the load, and leaves its summary.")
final class FleetProducer implements Callable<Integer> {
    private static final Duration REHEARSAL = Duration.ofSeconds(40);
    /** Older than any cluster's lateness. */
    private static final Duration LONG_AGO = Duration.ofDays(30);

    @Mixin
    private FleetLoad load = new FleetLoad();

    @Option(names = "--start", required = true, description = "When the schedule begins: best, on a whole minute.")
    private Instant start = Instant.EPOCH;

    @Option(names = "--producer", paramLabel = "I/N", converter = Amounts.Producer.class, description = "From 0.")
    private Share share = Share.ALL;

    @Option(names = "--out", required = true, description = "The folder for the summary.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    /** The part of one wall-clock minute that the schedule covers. The latency is a histogram of microseconds. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Minute(
            double seconds,
            long offered,
            long acknowledged,
            long refused,
            long backlog,
            double cores,
            byte[] latency) {}

    record Summary(String run, int producers, List<Minute> minutes, Books books) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        Traffic traffic = load.traffic(start);
        Sample sample = new Sample(traffic);
        Bookkeeper keeper = new Bookkeeper(sample, load.span(start));
        List<Minute> minutes = new ArrayList<>();
        HushcountClient client = Clients.connect(connection, share);
        int threads = LoadDriver.threadsFor(traffic.pace().peakRate() / share.parts());
        try {
            rehearse(client, traffic, new Bookkeeper(sample, load.span(start)));
            System.err.printf("Ready %,d ms before the start.%n", start.toEpochMilli() - System.currentTimeMillis());
            try (LoadDriver driver = LoadDriver.start(
                    traffic, share, threads, start, () -> keeper.around(new ClientSender(client, traffic.model())))) {
                follow(driver, traffic, minutes);
            }
        } finally {
            client.abort();
            new RunFiles(out)
                    .writeProducer(share, new Summary(load.describe(start), share.parts(), minutes, keeper.books()));
        }
        return 0;
    }

    /** Opens the connections and has the code compiled before the start, with events that are refused as late. */
    private void rehearse(HushcountClient client, Traffic traffic, Bookkeeper scrap) throws InterruptedException {
        Traffic stale = load.traffic(start.minus(LONG_AGO));
        Sender sender = scrap.around(new ClientSender(client, traffic.model()));
        Event event = new Event();
        double rate = traffic.pace().peakRate() / share.parts() / 4;
        long began = System.nanoTime();
        for (long sent = 0; sent < rate * REHEARSAL.toSeconds() && Instant.now().isBefore(start.minusSeconds(3)); ) {
            for (int n = 0; n < Math.min(Sender.MOST_EVENTS, rate / 10); n++) {
                stale.read(share.index(sent++) % stale.pace().events(), event);
                sender.add(event);
            }
            var _ = sender.send();
            Thread.sleep(Duration.ofNanos(began + (long) (sent * 1e9 / rate) - System.nanoTime()));
        }
    }

    private void follow(LoadDriver driver, Traffic traffic, List<Minute> minutes) {
        Span span = load.span(start);
        Duration length = traffic.pace().length();
        Score before = driver.score();
        driver.awaitUntil(Duration.ZERO);
        Duration from = Duration.ZERO;
        Duration cpuBefore = Processes.THIS.cpu();
        for (int minute = 1; minute <= span.minutes(); minute++) {
            Duration until = minute == span.minutes() ? length : Duration.between(start, span.minute(minute));
            driver.awaitUntil(until);
            Score now = driver.score();
            Score stretch = now.since(before);
            Duration cpu = Processes.THIS.cpu();
            double seconds = until.minus(from).toNanos() / 1e9;
            minutes.add(new Minute(
                    seconds,
                    dueBy(traffic, until) - dueBy(traffic, from),
                    stretch.acknowledged(),
                    stretch.refused(),
                    stretch.backlog(),
                    cpu.minus(cpuBefore).toNanos() / 1e9 / seconds,
                    compress(stretch.latencyMicros())));
            System.err.printf("%4d s: %s%n", until.toSeconds(), stretch.describe());
            before = now;
            from = until;
            cpuBefore = cpu;
        }
        driver.awaitUntil(length.plus(FleetLoad.CATCH_UP));
        driver.close();
        driver.awaitUntil(length.plus(FleetLoad.DRAIN));
    }

    private long dueBy(Traffic traffic, Duration age) {
        return share.countAmong(traffic.pace().dueBefore(age.toNanos()));
    }

    private static byte[] compress(Histogram fine) {
        Histogram coarse = new Histogram(2);
        coarse.add(fine);
        ByteBuffer bytes = ByteBuffer.allocate(coarse.getNeededByteBufferCapacity());
        int length = coarse.encodeIntoCompressedByteBuffer(bytes);
        return Arrays.copyOf(bytes.array(), length);
    }
}
