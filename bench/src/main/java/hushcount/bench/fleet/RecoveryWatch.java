package hushcount.bench.fleet;

import hushcount.bench.Gauges;
import hushcount.bench.Latest;
import hushcount.bench.fleet.RecoveryPlan.Fault;
import hushcount.bench.fleet.RecoveryPlan.Step;
import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.formats.Json;
import hushcount.server.admin.Status;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Gives a recovery run's orders as its operator, and times what an analyst and an operator see of each step. */
record RecoveryWatch(Nodes nodes) {
    private static final Duration TRACE_GAP = Duration.ofSeconds(4);
    private static final List<String> TRACED_BYTES =
            List.of("ledger_led_listener", "ledger_listener", "ledger_unapplied", "ledger_overdue", "heap_used");
    private static final Duration POLL_PAUSE = Duration.ofMillis(200);

    /**
     * Times that the step's end cut short are infinite.
     *
     * @param before the nodes' metrics before the fault
     * @param lagSeconds from the minute's end until some node serves a chart of it, which needs every counter shard
     * @param wholeSeconds from the mending until {@code status --wait} would succeed
     */
    record Seen(Gauges before, double lagSeconds, double wholeSeconds) {}

    /** Nodes are named as {@code init} names them. */
    static String nameOf(int node) {
        return "n" + (node + 1);
    }

    Seen watch(Step step, Instant end) {
        Deadline.sleepUntil(step.at().minus(RecoveryPlan.LEAD));
        Gauges before = nodes.scrape();
        List<String> victims = List.of(nameOf(step.victim()));
        if (step.fault() == Fault.RESTART) {
            order("begin-maintenance", Map.of("nodes", victims, "length", Duration.ofHours(1)));
        }
        Deadline.sleepUntil(step.at());
        if (step.fault() == Fault.DRAIN) {
            order("drain", Map.of("node", nameOf(nodes.all().size() - 1)));
        }
        Instant minute = step.at().truncatedTo(ChronoUnit.MINUTES);
        var lag = Nodes.async(() -> secondsUntil(minute.plusSeconds(60), end, node -> servesChart(node, minute)));
        double whole = secondsUntil(step.mendedAt(), end, node -> showsWhole(node, step));
        if (step.fault() == Fault.RESTART) {
            order("end-maintenance", Map.of("nodes", victims));
        }
        return new Seen(before, lag.join(), whole);
    }

    /** Prints what each node leads and owes, every few seconds, which shows why a wait was long. */
    void traceUntil(Instant end) {
        for (Instant due = Instant.now(); due.isBefore(end); due = due.plus(TRACE_GAP)) {
            Deadline.sleepUntil(due);
            Instant time = due.truncatedTo(ChronoUnit.SECONDS);
            var columns = nodes.all().stream()
                    .map(node -> Nodes.async(() -> describe(node)))
                    .toList();
            Thread.startVirtualThread(() -> System.err.println(
                    time + " " + columns.stream().map(CompletableFuture::join).toList()));
        }
    }

    private static String describe(Api node) {
        return Nodes.tryOnce(node, api -> api.get("/metrics"))
                .map(page -> new Gauges(List.of(page.body())))
                .map(gauges -> "%.0f leads %.0f busy %s MB"
                        .formatted(
                                gauges.of("ledger_shards_led").sum(),
                                gauges.of("ledger_batches_total{outcome=\"busy\"}")
                                        .sum(),
                                TRACED_BYTES.stream()
                                        .map(name -> "%.0f"
                                                .formatted(gauges.of(name + "_bytes")
                                                                .sum()
                                                        / 1e6))
                                        .collect(Collectors.joining("/"))))
                .orElse("silent");
    }

    /** A refusal, as when the cluster has yet to recover from the last step, does not hold up the timetable. */
    private void order(String action, Map<String, Object> fields) {
        Api.Response answer = nodes.ask(api -> api.post("/v1/admin/" + action, fields));
        if (answer.status() != 200) {
            System.err.printf("The cluster refused %s: %s%n", action, answer.body());
        }
    }

    /** Until the first node passes. */
    private double secondsUntil(Instant from, Instant end, Predicate<Api> test) {
        Deadline.sleepUntil(from);
        var seconds = new CompletableFuture<Double>();
        for (Api node : nodes.all()) {
            Thread.startVirtualThread(() -> {
                while (!seconds.isDone() && Instant.now().isBefore(end)) {
                    if (test.test(node)) {
                        seconds.complete(Duration.between(from, Instant.now()).toMillis() / 1e3);
                    }
                    Deadline.sleep(POLL_PAUSE);
                }
                seconds.complete(Double.POSITIVE_INFINITY);
            });
        }
        return seconds.join();
    }

    private static boolean servesChart(Api node, Instant minute) {
        return Nodes.tryOnce(node, Latest::ask)
                .filter(latest -> Latest.hasReached(latest, minute))
                .flatMap(_ -> Nodes.tryOnce(node, api -> api.get("/v1/top?n=1&minute=" + minute)))
                .filter(chart -> chart.status() == 200)
                .isPresent();
    }

    /** The victim is asked, once its old process has had time to end, since that one's reports would show nothing amiss. */
    private boolean showsWhole(Api node, Step step) {
        Duration age = Duration.between(step.mendedAt().plusSeconds(2), Instant.now());
        return node.equals(nodes.all().get(step.victim()))
                && Nodes.tryOnce(node, api -> api.get("/readyz"))
                        .filter(ready -> ready.status() == 200)
                        .flatMap(_ -> Nodes.tryOnce(node, api -> api.get("/v1/status")))
                        .filter(answer -> answer.status() == 200)
                        .map(answer -> Json.MAPPER.treeToValue(answer.json(), Status.class))
                        .filter(status -> status.settled() && status.isNewerThan(age))
                        .isPresent();
    }
}
