package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.Gauges;
import hushcount.bench.Latest;
import hushcount.cli.api.Api;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.generator.Traffic;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "conduct",
        description = "Moves the clock of a cluster made with --test-clock 2026-03-04T23:59:00Z through the day, and"
                + " reads every release as it comes and again from the archive.")
final class DayConductor implements Callable<Integer> {
    private static final Span SPAN = DayLoad.SPAN;
    /** How many ended minutes may be unpublished or unread. */
    private static final int READER_SLACK = 4;

    private static final Duration ARCHIVE_PATIENCE = Duration.ofMinutes(5);

    @Mixin
    private DayLoad load = new DayLoad();

    @Option(names = "--minute-ms", description = "The least real time that a minute takes.")
    private int minuteMillis = 800;

    @Option(names = "--out", required = true, description = "The folder for the record.")
    private Path out = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    private final AtomicLongArray endedNanos = new AtomicLongArray(SPAN.minutes());
    private final Semaphore ended = new Semaphore(0);
    private final Semaphore slack = new Semaphore(READER_SLACK);
    private final List<Hour> hours = new CopyOnWriteArrayList<>();
    private final Figures figures = new Figures();
    private long beganNanos;

    /** The state after an hour of the test clock. Sizes are of the worst node, and keys are over all copies. */
    record Hour(
            Instant minute,
            long seconds,
            long lagP50Millis,
            long maxLagMillis,
            int nodes,
            long keyCopies,
            long listenerMb,
            long counterMb,
            long diskFreeMb) {}

    record Conducted(String run, boolean finished, JsonNode figures, List<Hour> hours, Published published) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        Traffic traffic = load.traffic();
        Nodes nodes = new Nodes(connection, Role.OPERATOR, 0);
        Analyst analyst = new Analyst(nodes, new Sample(traffic), SPAN);
        Api.Response latest = nodes.ask(Latest::ask);
        if (latest.headers().firstValue("Hushcount-Test").isEmpty() || latest.status() != 404) {
            throw new Failure("the day needs a new cluster, made with --test-clock 2026-03-04T23:59:00Z");
        }
        beganNanos = System.nanoTime();
        boolean finished = false;
        try {
            CompletableFuture<Void> reading = CompletableFuture.runAsync(
                    () -> read(nodes, analyst),
                    task -> Thread.ofPlatform().daemon().start(task));
            moveClock(nodes, new Intake(nodes, traffic.pace()), reading);
            reading.join();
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

    private void moveClock(Nodes nodes, Intake intake, CompletableFuture<Void> reading) throws InterruptedException {
        setClock(nodes, SPAN.first());
        for (int minute = 0; minute < SPAN.minutes(); minute++) {
            Deadline earliest = new Deadline(
                    (minute == 0 ? System.nanoTime() : endedNanos.get(minute - 1)) + minuteMillis * 1_000_000L);
            if (minute == SPAN.minutes() - 1) {
                intake.awaitEnd();
            } else {
                intake.awaitCloseTo(minute);
            }
            while (!slack.tryAcquire(1, TimeUnit.SECONDS)) {
                reading.getNow(null); // Throws if the reader gave up.
            }
            TimeUnit.NANOSECONDS.sleep(earliest.nanos() - System.nanoTime());
            endedNanos.set(minute, System.nanoTime());
            ended.release();
            setClock(nodes, SPAN.minute(minute + 1));
        }
    }

    private static void setClock(Nodes nodes, Instant now) {
        nodes.ask(api -> api.post("/v1/admin/clock", Map.of("now", now.toString())))
                .require();
    }

    private void read(Nodes nodes, Analyst analyst) {
        Histogram lags = new Histogram(2);
        Histogram hourLags = new Histogram(2);
        List<CompletableFuture<Boolean>> scrapes = new ArrayList<>();
        for (int minute = 0; minute < SPAN.minutes(); minute++) {
            ended.acquireUninterruptibly();
            Instant time = SPAN.minute(minute);
            Analyst.await(nodes, time);
            hourLags.recordValue((System.nanoTime() - endedNanos.get(minute)) / 1_000_000);
            analyst.readNext();
            slack.release();
            // Just before the hour, so that the day's last row still shows its state.
            if (minute % 60 == 54 || minute == SPAN.minutes() - 1) {
                Histogram taken = hourLags.copy();
                scrapes.add(Nodes.async(() -> hours.add(hour(nodes, time, taken))));
                lags.add(hourLags);
                hourLags.reset();
            }
            if (minute == SPAN.main()) {
                reached("day_s");
            }
        }
        scrapes.forEach(CompletableFuture::join);
        figures.put("lag_p50_s", lags.getValueAtPercentile(50) / 1e3).put("max_lag_s", lags.getMaxValue() / 1e3);
    }

    private Hour hour(Nodes nodes, Instant minute, Histogram lags) {
        long seconds = seconds();
        Gauges gauges = nodes.scrape();
        Hour hour = new Hour(
                minute,
                seconds,
                lags.getValueAtPercentile(50),
                lags.getMaxValue(),
                gauges.pages().size(),
                (long) gauges.of("counter_keys").sum(),
                (long) gauges.of("ledger_listener_bytes").summaryStatistics().getMax() >> 20,
                (long) gauges.of("counter_off_heap_bytes").summaryStatistics().getMax() >> 20,
                (long) gauges.of("disk_free_bytes").summaryStatistics().getMin() >> 20);
        System.err.println(hour);
        return hour;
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

    /** The rest of the second day has no events. */
    private void passNextMidnight(Nodes nodes) {
        for (int hour = Math.ceilDiv(SPAN.minutes(), 60); hour <= 48; hour++) {
            setClock(nodes, SPAN.minute(60 * hour));
            Analyst.await(nodes, SPAN.minute(60 * hour - 1));
        }
        awaitArchives(nodes);
    }

    private void reached(String figure) {
        figures.put(figure, seconds());
        System.err.println(figure + ": " + seconds());
    }

    private long seconds() {
        return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - beganNanos);
    }

    private void save(Analyst analyst, boolean finished) throws IOException {
        new RunFiles(out)
                .writeObserver(new Conducted(load.describe(), finished, figures.json(), hours, analyst.published()));
    }
}
