package hushcount.bench.faults;

import hushcount.bench.Figures;
import hushcount.bench.faults.History.Exchange;
import hushcount.bench.faults.History.Status;
import hushcount.bench.faults.Judge.Ruling;
import hushcount.bench.faults.Saboteur.Outage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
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

    private record Impact(double stall, double lag, long unmendedReads) {
        boolean meetsTargets() {
            return stall <= ACKNOWLEDGEMENT_TARGET_SECONDS && lag <= RELEASE_TARGET_SECONDS && unmendedReads == 0;
        }

        void print(String cause) {
            System.err.printf(
                    "%-20s acknowledgements waited %.2f s, a release %.2f s; %d reads not mended%n",
                    cause, stall, lag, unmendedReads);
        }
    }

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
                .put("answers", trial.readers.answered())
                .put(
                        "listed_values",
                        history.rows.keySet().stream()
                                .filter(History.Row::listed)
                                .count())
                .put("connector_starts", trial.connectorStarts())
                .put("size_at_first", trial.sizeAt(trial.time.firstMinute() + 1))
                .put("size_at_last", trial.sizeAt(trial.time.openMinute()))
                .put("values_checked", history.rows.size())
                .put("worst_release_lag_seconds", trial.time.worstLagNanos(Long.MIN_VALUE, Long.MAX_VALUE) / SECOND)
                .put("unmended_reads", trial.readers.unmended().size());
        return outages.isEmpty()
                ? figures
                : figures.put("faults", outages.size())
                        .put("rollback_tried", history.rollback != null)
                        .put("one_node_lost", targets(outages));
    }

    /** A table of each minute's release lag beside the cluster's size. */
    void printLags() {
        System.err.println("minute\tlag_seconds\tnodes\tnodes_up\tledger_shards_led\tmoving_shards");
        for (int minute = trial.time.firstMinute(); minute <= trial.time.now().published(); minute++) {
            Trial.Size size = trial.sizeAt(minute);
            System.err.printf(
                    "%s\t%.2f\t%d\t%d\t%d\t%d%n",
                    History.startOf(minute),
                    trial.time.lagNanos(minute) / SECOND,
                    size.nodes(),
                    size.nodesUp(),
                    size.ledgerShards(),
                    size.movingShards());
        }
    }

    /** For faults that came from outside: when they were felt, to be held against their own log. */
    void printDisturbances() {
        List<Exchange> slow = trial.history.exchanges.stream()
                .filter(exchange -> exchange.via().equals(Senders.JAVA_CLIENT)
                        && exchange.answered().nanos() - exchange.sent().nanos() > SECOND)
                .sorted(Comparator.comparingLong(exchange -> exchange.sent().nanos()))
                .toList();
        for (int next = 0; next < slow.size(); ) {
            long from = slow.get(next).sent().nanos();
            long to = from;
            for (; next < slow.size() && slow.get(next).sent().nanos() <= to; next++) {
                to = Math.max(to, slow.get(next).answered().nanos());
            }
            Instant start = Instant.now().minusNanos(System.nanoTime() - from).truncatedTo(ChronoUnit.MILLIS);
            impact(from, to).print("%s for %.1f s:".formatted(start, (to - from) / SECOND));
        }
    }

    private Figures targets(List<Outage> outages) {
        List<Impact> impacts = new ArrayList<>();
        for (Outage outage : outages) {
            if (outage.fault().hasTargets()) {
                impacts.add(impact(outage.fromNanos(), outage.toNanos()));
                impacts.getLast().print(outage.fault() + ":");
            }
        }
        return new Figures()
                .put("faults", impacts.size())
                .put(
                        "worst_acknowledgement_wait_seconds",
                        impacts.stream().mapToDouble(Impact::stall).max().orElse(0))
                .put(
                        "worst_release_lag_seconds",
                        impacts.stream().mapToDouble(Impact::lag).max().orElse(0))
                .put(
                        "unmended_reads",
                        impacts.stream().mapToLong(Impact::unmendedReads).sum())
                .put("targets_met", meetsTargets(outages));
    }

    boolean meetsTargets(List<Outage> outages) {
        return outages.stream()
                .filter(outage -> outage.fault().hasTargets())
                .allMatch(outage -> impact(outage.fromNanos(), outage.toNanos()).meetsTargets());
    }

    private Impact impact(long fromNanos, long toNanos) {
        return new Impact(
                stallSeconds(fromNanos, toNanos),
                trial.time.worstLagNanos(fromNanos - RELEASE_UNDER_WAY_NANOS, toNanos) / SECOND,
                trial.readers.unmended().stream()
                        .filter(read -> read.fromNanos() <= toNanos && read.toNanos() >= fromNanos)
                        .count());
    }

    /** The Java client's batches span the shards, so the slowest shows when the last shard came back. */
    private double stallSeconds(long fromNanos, long toNanos) {
        long worst = 0;
        for (Exchange exchange : trial.history.exchanges) {
            long sent = exchange.sent().nanos();
            if (exchange.via().equals(Senders.JAVA_CLIENT) && sent <= toNanos) {
                worst = Math.max(worst, exchange.answered().nanos() - Math.max(sent, fromNanos));
            }
        }
        return worst / SECOND;
    }
}
