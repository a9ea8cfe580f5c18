package hushcount.bench.day;

import hushcount.bench.Figures;
import hushcount.bench.Gauges;
import hushcount.bench.Latest;
import hushcount.bench.fleet.Analyst;
import hushcount.bench.fleet.Nodes;
import hushcount.bench.fleet.Published;
import hushcount.bench.fleet.RunFiles;
import hushcount.bench.fleet.Sample;
import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.generate.Amounts;
import hushcount.generator.CatalogueLines;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Traffic;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "conduct",
        description =
                "Moves the clock of a cluster made with --test-clock " + DayLoad.CLOCK_START + " through the days, with"
                        + " the shape's catalogue, and reads every release as it comes and again from the archive.")
final class DayConductor implements Callable<Integer> {
    /** How many ended minutes may be unpublished or unread. In a full-size day that is about a real minute. */
    private static final int READER_SLACK = 12;

    /** How many ended minutes may have events without a verdict. The oldest events are ten minutes from being late. */
    private static final int PRODUCER_SLACK = 4;

    private static final Duration PRODUCER_PATIENCE = Duration.ofMinutes(3);
    private static final Duration CATALOGUE_PATIENCE = Duration.ofMinutes(3);
    private static final Duration ARCHIVE_PATIENCE = Duration.ofMinutes(10);

    @Mixin
    private DayLoad load = new DayLoad();

    @Option(
            names = "--rate",
            converter = Amounts.Quantity.class,
            description = "The most events in a real second, from all producers. Waits mean little unless the cluster"
                    + " can take more. Post another to the conductor's /rate to change it.")
    private double rate = 1e9;

    @Option(names = "--minute-ms", description = "The least real time that a minute takes.")
    private int minuteMillis = 800;

    @Option(names = "--no-catalogue", description = "Store none, as for a shape whose catalogue is over the limit.")
    private boolean noCatalogue;

    @Option(names = "--out", required = true, description = "The folder for the record.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    private final BlockingQueue<Long> endedNanos = new LinkedBlockingQueue<>();
    private final Semaphore slack = new Semaphore(READER_SLACK);
    private final List<ClusterHour> hours = new CopyOnWriteArrayList<>();
    private final List<Poll.Answers> polled = new CopyOnWriteArrayList<>();
    private final Figures figures = new Figures();
    private long beganNanos;
    private long earlierSeconds;

    record Conducted(
            String run,
            int days,
            boolean finished,
            JsonNode figures,
            List<ClusterHour> hours,
            Published published,
            List<Poll.Answers> polled) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Traffic traffic = load.traffic();
        Nodes nodes = new Nodes(connection, Role.OPERATOR, 0);
        Analyst analyst = new Analyst(nodes, new Sample(traffic), load.span());
        List<Poll> polls = Poll.ofDays(traffic, load.days());
        if (load.firstMinute() == 0) {
            prepare(nodes, traffic);
        } else {
            resume(analyst);
        }
        boolean finished = false;
        try (Producers producers = new Producers(load.conductor(), load.span().minutes(), rate)) {
            if (!producers.awaitAnswered(0, PRODUCER_PATIENCE)) {
                throw new Failure("not every producer has called " + load.conductor());
            }
            beganNanos = System.nanoTime();
            FutureTask<Void> reading = new FutureTask<>(() -> {
                read(nodes, producers, analyst, polls);
                return null;
            });
            Thread.ofPlatform().daemon().start(reading);
            moveClock(nodes, producers, traffic.pace(), reading);
            reading.get();
            if (producers.minutes() < load.span().minutes()) {
                analyst.readAllAgain();
                reached("stopped_s");
                return 0;
            }
            awaitArchives(nodes);
            analyst.readAllAgain();
            reached("seconds");
            save(analyst, false);
            passNextMidnight(nodes);
            analyst.readAllAgain();
            reached("next_midnight_s");
            finished = true;
        } finally {
            save(analyst, finished);
        }
        return 0;
    }

    private void prepare(Nodes nodes, Traffic traffic) throws IOException {
        Api.Response latest = nodes.ask(Latest::ask);
        if (latest.headers().firstValue("Hushcount-Test").isEmpty() || latest.status() != 404) {
            throw new Failure("the day needs a new cluster, made with --test-clock " + DayLoad.CLOCK_START);
        }
        boolean withCatalogue = !noCatalogue && traffic.model().discography().isPresent();
        if (withCatalogue) {
            storeCatalogue(traffic.model());
        }
        setClock(nodes, load.span().minute(-1));
        Analyst.await(nodes, load.span().minute(-2));
        // A real day leaves the catalogue the hour before midnight to reach every node.
        if (withCatalogue && !nodes.awaitAll(api -> api.get("/v1/catalogue"), CATALOGUE_PATIENCE)) {
            System.err.println("not every node has the catalogue, so the first events may wait for it");
        }
    }

    /** Takes over the record that the stopped conductor left. */
    private void resume(Analyst analyst) throws IOException {
        Conducted earlier = new RunFiles(out).observer(Conducted.class);
        RunFiles.requireOneRun(earlier.run(), Stream.of(load.describe()));
        long[] headSums = earlier.published().headSums();
        if (headSums.length != load.firstMinute()) {
            throw new Failure("the run was stopped after " + headSums.length + " minutes");
        }
        for (int minute = 0; minute < load.firstMinute(); minute++) {
            analyst.readNext();
        }
        if (earlier.published().changed() > 0
                || !Arrays.equals(headSums, analyst.published().headSums())) {
            throw new Failure("published values changed");
        }
        hours.addAll(earlier.hours());
        earlierSeconds = earlier.figures().required("stopped_s").asLong();
    }

    private void storeCatalogue(Model model) throws IOException {
        int firstDay = (int) Duration.between(Instant.EPOCH, DayLoad.MIDNIGHT).toDays();
        Path file = Files.createTempFile("catalogue", ".csv");
        try {
            try (Writer writer = Files.newBufferedWriter(file)) {
                new CatalogueLines(model, firstDay, firstDay + load.days()).writeTo(writer);
            }
            CatalogueUpload.send(connection.api(Role.OPERATOR), file, Map.of());
        } finally {
            Files.delete(file);
        }
    }

    private void moveClock(Nodes nodes, Producers producers, Pace pace, Future<Void> reading)
            throws InterruptedException, ExecutionException {
        setClock(nodes, load.span().minute(load.firstMinute()));
        long began = System.nanoTime();
        for (int minute = load.firstMinute(); minute < producers.minutes(); minute++) {
            producers.open(minute);
            long events = pace.dueBefore(TimeUnit.MINUTES.toNanos(minute + 1))
                    - pace.dueBefore(TimeUnit.MINUTES.toNanos(minute));
            long earliest = began + Math.max(minuteMillis * 1_000_000L, (long) (events * 1e9 / producers.rate()));
            if (minute == producers.minutes() - 1) {
                producers.awaitAnswered(minute + 1, PRODUCER_PATIENCE);
            } else {
                // In a stall the clock slows to a real one's pace.
                // Events then turn late about when they would on a real day.
                producers.awaitAnswered(minute - PRODUCER_SLACK, Duration.ofMinutes(1));
            }
            while (!slack.tryAcquire(1, TimeUnit.SECONDS)) {
                if (reading.isDone()) {
                    reading.get(); // Throws, since the reader gave up.
                }
            }
            TimeUnit.NANOSECONDS.sleep(earliest - System.nanoTime());
            began = System.nanoTime();
            endedNanos.add(began);
            setClock(nodes, load.span().minute(minute + 1));
        }
    }

    private static void setClock(Nodes nodes, Instant now) {
        nodes.ask(api -> api.post("/v1/admin/clock", Map.of("now", now.toString())))
                .require();
    }

    private void read(Nodes nodes, Producers producers, Analyst analyst, List<Poll> polls) throws InterruptedException {
        Histogram lags = new Histogram(2);
        Histogram hourLags = new Histogram(2);
        Histogram hourLookUps = new Histogram(2);
        List<CompletableFuture<Boolean>> scrapes = new ArrayList<>();
        for (int minute = load.firstMinute(); minute < producers.minutes(); minute++) {
            long ended = endedNanos.take();
            Instant time = load.span().minute(minute);
            Analyst.await(nodes, time);
            long published = System.nanoTime();
            hourLags.recordValue((published - ended) / 1_000_000);
            analyst.readNext();
            hourLookUps.recordValue((System.nanoTime() - published) / 1_000);
            slack.release();
            // Just before the hour, so that the day's last row still shows its state.
            if (minute % 60 == 54 || minute == producers.minutes() - 1) {
                ClusterHour.Times times = ClusterHour.Times.of(time, seconds(), hourLags, hourLookUps);
                scrapes.add(Nodes.async(() -> {
                    ClusterHour hour = ClusterHour.of(times, nodes.scrape());
                    System.err.println(hour);
                    return hours.add(hour);
                }));
                hourLookUps.reset();
                lags.add(hourLags);
                hourLags.reset();
            }
            if (minute == load.span().main()) {
                reached("day_s");
            }
        }
        scrapes.forEach(CompletableFuture::join);
        // Published values never change, so these large look-ups need not disturb the run.
        polls.subList(0, producers.minutes() / DayLoad.DAY_MINUTES).forEach(poll -> polled.add(poll.ask(nodes)));
        figures.put("lag_p50_s", lags.getValueAtPercentile(50) / 1e3).put("max_lag_s", lags.getMaxValue() / 1e3);
    }

    private void awaitArchives(Nodes nodes) {
        Deadline deadline = Deadline.after(ARCHIVE_PATIENCE);
        while (!isArchived(nodes.scrape())) {
            if (deadline.passed()) {
                throw new Failure("the day was not archived within " + ARCHIVE_PATIENCE.toMinutes() + " minutes");
            }
            Deadline.sleep(Duration.ofSeconds(1));
        }
    }

    private static boolean isArchived(Gauges gauges) {
        // With no answer at all, the maximum is minus infinity.
        return gauges.of("counter_unarchived_days").summaryStatistics().getMax() == 0
                && gauges.of("counter_missing_days").summaryStatistics().getMax() == 0;
    }

    /** The rest of the day after the last has no events. */
    private void passNextMidnight(Nodes nodes) {
        for (int hour = Math.ceilDiv(load.span().minutes(), 60); hour <= 24 * (load.days() + 1); hour++) {
            setClock(nodes, load.span().minute(60 * hour));
            Analyst.await(nodes, load.span().minute(60 * hour - 1));
        }
        awaitArchives(nodes);
    }

    private void reached(String figure) {
        figures.put(figure, seconds());
        System.err.println(figure + ": " + seconds());
    }

    private long seconds() {
        return earlierSeconds + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
    }

    private void save(Analyst analyst, boolean finished) throws IOException {
        new RunFiles(out)
                .writeObserver(new Conducted(
                        load.describe(), load.days(), finished, figures.json(), hours, analyst.published(), polled));
    }
}
