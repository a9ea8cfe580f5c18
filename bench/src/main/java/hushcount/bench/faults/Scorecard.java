package hushcount.bench.faults;

import hushcount.bench.Figures;
import hushcount.bench.faults.History.Exchange;
import hushcount.bench.faults.History.Status;
import hushcount.bench.faults.Judge.Ruling;
import hushcount.bench.faults.Saboteur.Outage;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Turns a finished trial into figures: what was checked, what was violated, and how long faults were felt. */
final class Scorecard {
    private static final double SECOND = 1e9;
    private static final double ACKNOWLEDGEMENT_TARGET_SECONDS = 3;
    private static final double RELEASE_TARGET_SECONDS = 5;

    /** A minute that ended this long before a fault may still be on its way. */
    private static final long RELEASE_UNDER_WAY_NANOS = 500_000_000;

    private final Trial trial;

    Scorecard(Trial trial) {
        this.trial = trial;
    }

    Figures figures(Ruling ruling, List<Outage> outages) {
        History history = trial.history;
        Map<Status, Long> verdicts = history.exchanges.stream()
                .flatMap(exchange -> exchange.results().stream())
                .collect(Collectors.groupingBy(
                        History.Result::status, () -> new EnumMap<>(Status.class), Collectors.counting()));
        Figures attempts = new Figures();
        verdicts.forEach((status, count) -> attempts.put(status.name().toLowerCase(Locale.ROOT), count));
        Figures figures = new Figures()
                .put(
                        "violations",
                        ruling.findings().counts().values().stream()
                                .mapToInt(count -> count)
                                .sum())
                .put("violated", ruling.findings().counts())
                .put("exact", trial.rules.exact())
                .put("test_clock", trial.time.isTestClock())
                .put("attempts", attempts)
                .put("events_acknowledged", ruling.acknowledgedEvents())
                .put("events_in_doubt", ruling.doubtfulEvents())
                .put("minutes", Math.max(0, trial.time.now().published() - trial.time.firstMinute() + 1))
                .put("reads", history.reads.size())
                .put("values_checked", history.rows.size())
                .put("worst_release_lag_seconds", trial.time.worstLagNanos(Long.MIN_VALUE, Long.MAX_VALUE) / SECOND)
                .put("unmended_reads", trial.readers.unmended().size());
        return outages.isEmpty()
                ? figures
                : figures.put("faults", outages.size())
                        .put("rollback_tried", history.rollback != null)
                        .put("one_node_lost", targets(outages));
    }

    private Figures targets(List<Outage> outages) {
        List<Outage> single =
                outages.stream().filter(outage -> outage.fault().hasTargets()).toList();
        double worstStall = 0;
        double worstLag = 0;
        long unmended = 0;
        for (Outage outage : single) {
            double stall = stallSeconds(outage);
            double lag =
                    trial.time.worstLagNanos(outage.fromNanos() - RELEASE_UNDER_WAY_NANOS, outage.toNanos()) / SECOND;
            long failed = trial.readers.unmended().stream()
                    .filter(read -> read.fromNanos() <= outage.toNanos() && read.toNanos() >= outage.fromNanos())
                    .count();
            System.err.printf(
                    "%-20s acknowledgements waited %.2f s, a release %.2f s; %d reads not mended%n",
                    outage.fault(), stall, lag, failed);
            worstStall = Math.max(worstStall, stall);
            worstLag = Math.max(worstLag, lag);
            unmended += failed;
        }
        return new Figures()
                .put("faults", single.size())
                .put("worst_acknowledgement_wait_seconds", worstStall)
                .put("worst_release_lag_seconds", worstLag)
                .put("unmended_reads", unmended)
                .put(
                        "targets_met",
                        worstStall <= ACKNOWLEDGEMENT_TARGET_SECONDS
                                && worstLag <= RELEASE_TARGET_SECONDS
                                && unmended == 0);
    }

    /** The Java client's batches span the shards, so the slowest shows when the last shard came back. */
    private double stallSeconds(Outage outage) {
        long worst = 0;
        for (Exchange exchange : trial.history.exchanges) {
            long sent = exchange.sent().nanos();
            if (exchange.via().equals(Senders.JAVA_CLIENT) && sent <= outage.toNanos()) {
                worst = Math.max(worst, exchange.answered().nanos() - Math.max(sent, outage.fromNanos()));
            }
        }
        return worst / SECOND;
    }
}
