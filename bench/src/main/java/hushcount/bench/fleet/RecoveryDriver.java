package hushcount.bench.fleet;

import hushcount.bench.Figures;
import hushcount.bench.fleet.RecoveryPlan.Step;
import hushcount.cli.api.Connection;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Table;
import hushcount.cli.generate.Amounts;
import hushcount.formats.Json;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.generator.load.Share;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Fills a cluster with heavy listeners, keeps it loaded through a plan's faults, and reports the waits and the counts' check. */
final class RecoveryDriver {
    /** A client has one batch in flight for each shard, so fewer would limit the rate themselves. */
    private static final int PRODUCERS = 8;
    /** A listener of Tidewell's takes about 6 KB of memory for a day's 2,500 events. */
    private static final double STATE_BYTES_AN_EVENT = 2.4;
    /** Fewer would use up their caps within the run. */
    private static final int LEAST_LISTENERS = 100_000;
    /** The traffic is drawn from so many past days, which no run uses up. */
    private static final Duration TRAFFIC_LENGTH = Duration.ofDays(100);

    private static final Duration LAST_VERDICTS = Duration.ofMinutes(2);

    @Option(
            names = "--state",
            converter = Amounts.Quantity.class,
            description = "About the bytes of listeners that each node is to lead, if the time for the fill allows.")
    private double stateBytes = 2e9;

    @Option(names = "--load", description = "The share of the fill's last rate that is sent during the faults.")
    private double loadShare = 0.6;

    @Option(names = "--rate", converter = Amounts.Quantity.class, description = "Events a second, in place of --load.")
    private @Nullable Double rate;

    private final LongestWaits probeWaits = new LongestWaits();
    private final LongestWaits loadWaits = new LongestWaits();
    private final ExecutorService threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    /** Returns the exit code, which is 1 if an answer was wrong or missing. A missed target only shows in the table. */
    int drive(Connection connection, RecoveryPlan plan, Instant start)
            throws IOException, InterruptedException, ExecutionException {
        long fillEvents = Math.round(stateBytes * plan.nodes / STATE_BYTES_AN_EVENT);
        Traffic traffic = traffic(fillEvents, start);
        Sample sample = new Sample(traffic);

        Span span = Span.covering(Instant.now(), plan.end(start));
        Bookkeeper keeper = new Bookkeeper(sample, span);
        Nodes nodes = new Nodes(connection, Role.OPERATOR, 0);
        threads.execute(() -> new RecoveryWatch(nodes).traceUntil(plan.end(start)));
        List<RecoveryLoad> loads = new ArrayList<>();
        try (var probe =
                new RecoveryLoad(connection, traffic, new Share(PRODUCERS, PRODUCERS + 1), keeper, probeWaits)) {
            for (int part = 0; part < PRODUCERS; part++) {
                loads.add(new RecoveryLoad(connection, traffic, new Share(part, PRODUCERS + 1), keeper, loadWaits));
            }
            double fullRate = fill(loads, fillEvents, plan.fillEnd(start));
            double heldRate = rate != null ? rate : loadShare * fullRate;
            System.err.printf(
                    "%s Filled at %,.0f events a second; holding %,.0f.%n", Instant.now(), fullRate, heldRate);
            Figures figures = new Figures().put("full_per_s", fullRate).put("held_per_s", heldRate);
            Deadline.sleepUntil(plan.fillEnd(start));
            List<RecoveryWatch.Seen> seen = runSteps(plan, start, loads, probe, heldRate, new RecoveryWatch(nodes));
            Deadline.after(LAST_VERDICTS).await(() -> keeper.unanswered() == 0);
            figures.put("steps", report(plan, start, seen));
            return new Reconciliation(span, 1, List.of(keeper.books()), new Analyst(nodes, sample, span).readSpan())
                    .print(figures);
        } finally {
            loads.forEach(RecoveryLoad::close);
        }
    }

    private static Traffic traffic(long fillEvents, Instant start) {
        double listeners = Math.max(LEAST_LISTENERS, fillEvents / Shape.TIDEWELL.eventsPerListener());
        Model model = new Model(Shape.TIDEWELL.scaled(listeners / Shape.TIDEWELL.listeners()), start.getEpochSecond());
        long firstMillis = start.minus(TRAFFIC_LENGTH).toEpochMilli();
        return new Traffic(model, Pace.natural(model, firstMillis, TRAFFIC_LENGTH), BulkLoad.ON_TIME, firstMillis);
    }

    private double fill(List<RecoveryLoad> loads, long events, Instant end)
            throws InterruptedException, ExecutionException {
        double fullRate = 0;
        for (Future<Double> own : threads.invokeAll(loads.stream()
                .<Callable<Double>>map(load -> () -> load.fill(events, end))
                .toList())) {
            fullRate += own.get();
        }
        return fullRate;
    }

    private List<RecoveryWatch.Seen> runSteps(
            RecoveryPlan plan,
            Instant start,
            List<RecoveryLoad> loads,
            RecoveryLoad probe,
            double heldRate,
            RecoveryWatch watch)
            throws InterruptedException, ExecutionException {
        List<Step> steps = plan.steps(start);
        List<Future<?>> sending = new ArrayList<>();
        for (RecoveryLoad load : loads) {
            sending.add(threads.submit(() -> {
                load.hold(heldRate / PRODUCERS, steps, plan.end(start));
                return load;
            }));
        }
        sending.add(threads.submit(() -> {
            probe.probe(plan.end(start));
            return probe;
        }));
        List<RecoveryWatch.Seen> seen = new ArrayList<>();
        for (Step step : steps) {
            seen.add(watch.watch(step, plan.endOf(step)));
            Deadline.sleepUntil(plan.endOf(step));
            System.err.println(Instant.now() + " So far: "
                    + row(plan, step, seen.getLast()).json());
            System.err.println("The probe's waits of over a second, by seconds since the fault: "
                    + probeWaits.longOnes(step.watchedFrom(), step.at()));
        }
        for (Future<?> task : sending) {
            task.get();
        }
        return seen;
    }

    private JsonNode report(RecoveryPlan plan, Instant start, List<RecoveryWatch.Seen> seen) {
        var rows = Json.MAPPER.createArrayNode();
        List<Step> steps = plan.steps(start);
        for (int number = 0; number < steps.size(); number++) {
            rows.add(row(plan, steps.get(number), seen.get(number)).json());
        }
        System.out.println(Table.of(rows));
        return rows;
    }

    private Figures row(RecoveryPlan plan, Step step, RecoveryWatch.Seen seen) {
        return new Figures()
                .put("fault", step.fault().name().toLowerCase(Locale.ROOT))
                .put("target_s", step.fault().targetSeconds)
                .put("wait_s", probeWaits.secondsBetween(step.watchedFrom(), plan.endOf(step)))
                .put("queued_wait_s", loadWaits.secondsBetween(step.watchedFrom(), plan.endOf(step)))
                .put("lag_s", seen.lagSeconds())
                .put("whole_s", seen.wholeSeconds())
                .put("led_mb", meanMegabytes(seen, "ledger_led_listener_bytes"))
                .put("open_mb", meanMegabytes(seen, "ledger_listener_bytes"));
    }

    private static long meanMegabytes(RecoveryWatch.Seen seen, String gauge) {
        return Math.round(seen.before().of(gauge).average().orElse(0) / 1e6);
    }
}
