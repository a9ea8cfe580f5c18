package hushcount.bench.faults;

import hushcount.bench.Figures;
import hushcount.bench.faults.Saboteur.Outage;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Exchange;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.judge.Judge.Ruling;
import hushcount.bench.faults.load.Senders;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    Figures figures(FaultOptions options, Ruling ruling, List<Outage> outages) {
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
                .put("missed", ruling.findings().misses())
                .put("examples", ruling.findings().examples())
                .put("run", trial.keys.run())
                .put("seed", options.seed)
                .put("new_events_per_second", options.rate)
                .put("seconds", trial.nanosSinceStart() / SECOND)
                .put(
                        "keys",
                        trial.rules.kinds().stream().map(Rules.Kind::fields).toList())
                .put("kafka", options.kafka != null)
                .put("exact", trial.rules.exact())
                .put("test_clock", trial.time.isTestClock())
                .put("attempts", attempts)
                .put("events_acknowledged", ruling.acknowledgedEvents())
                .put("events_in_doubt", ruling.doubtfulEvents())
                .put("other_payloads_ignored", ruling.otherPayloads())
                .put("capped_with_room", ruling.cappedWithRoom())
                .put("watched_nodes", trial.watch.size())
                .put(
                        "http_waits",
                        new Figures()
                                .put("near_the_limit", ruling.waits().nearTheLimit())
                                .put("longest_seconds", ruling.waits().longestSeconds()))
                .put(
                        "verdict_totals",
                        new Figures()
                                .put("compared", ruling.totals().all())
                                .put("across_a_silence", ruling.totals().acrossSilence())
                                .put("lost_perhaps_with_a_disk", ruling.totals().unexplained()))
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
                .put("most_nodes_not_up", trial.mostNodesNotUp())
                .put("values_checked", history.rows.size())
                .put("changes_checked", history.changes.size())
                .put("acknowledgements", acknowledgementWaits())
                .put("releases", releaseLags())
                .put("worst_release_lag_seconds", trial.time.worstLagNanos(Long.MIN_VALUE, Long.MAX_VALUE) / SECOND)
                .put("unmended_reads", trial.readers.unmended().size());
        return outages.isEmpty()
                ? figures
                : figures.put("faults", outages.size())
                        .put("rollback_tried", history.rollback != null)
                        .put("one_node_lost", targets(outages));
    }

    /** The waits for the Java client's batches, and the stretches in which some took over a second. */
    private Figures acknowledgementWaits() {
        List<Span> stalls = stalls();
        return spread(byClient().mapToDouble(Scorecard::seconds), ACKNOWLEDGEMENT_TARGET_SECONDS)
                .put("stalls", stalls.size())
                .put(
                        "stalled_seconds",
                        stalls.stream().mapToDouble(Scorecard::seconds).sum())
                .put(
                        "longest_stall_seconds",
                        stalls.stream().mapToDouble(Scorecard::seconds).max().orElse(0));
    }

    /** Of any batch of the Java client. */
    double longestWaitSeconds() {
        return byClient().mapToDouble(Scorecard::seconds).max().orElse(0);
    }

    private Figures releaseLags() {
        return spread(
                IntStream.rangeClosed(trial.time.firstMinute(), trial.time.now().published())
                        .mapToDouble(minute -> trial.time.lagNanos(minute) / SECOND),
                RELEASE_TARGET_SECONDS);
    }

    private static Figures spread(DoubleStream seconds, double target) {
        double[] sorted = seconds.sorted().toArray();
        Figures figures = new Figures().put("count", sorted.length);
        return sorted.length == 0
                ? figures
                : figures.put("median_seconds", sorted[sorted.length / 2])
                        .put("p99_seconds", sorted[sorted.length * 99 / 100])
                        .put("worst_seconds", sorted[sorted.length - 1])
                        .put(
                                "over_target",
                                DoubleStream.of(sorted)
                                        .filter(each -> each > target)
                                        .count());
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
        stalls().forEach(stall -> impact(stall.fromNanos(), stall.toNanos()).print(stall + ":"));
    }

    /** What each logged fault cost, and the worst of each kind. */
    Figures byKind(List<FaultLog.Entry> faults) {
        Map<String, List<Impact>> impacts = new LinkedHashMap<>();
        for (FaultLog.Entry fault : faults) {
            // What still waits when the next fault strikes is that one's from then on.
            Impact impact = impact(
                    fault.span().fromNanos(),
                    fault.span().toNanos(),
                    fault.span().toNanos());
            impact.print(fault.name() + ":");
            impacts.computeIfAbsent(fault.name(), _ -> new ArrayList<>()).add(impact);
        }
        Figures figures = new Figures();
        impacts.forEach((name, samples) -> figures.put(name, worstOf(samples)));
        return figures;
    }

    private List<Span> stalls() {
        List<Span> slow = byClient()
                .filter(span -> seconds(span) > 1)
                .sorted(Comparator.comparingLong(Span::fromNanos))
                .toList();
        List<Span> stalls = new ArrayList<>();
        for (Span span : slow) {
            Span before = !stalls.isEmpty() && stalls.getLast().overlaps(span) ? stalls.removeLast() : span;
            stalls.add(new Span(before.fromNanos(), Math.max(before.toNanos(), span.toNanos())));
        }
        return stalls;
    }

    private Stream<Span> byClient() {
        return Stream.concat(
                trial.bulkWaits.stream(),
                trial.history.exchanges.stream()
                        .filter(exchange -> exchange.via().equals(Senders.JAVA_CLIENT))
                        .map(Exchange::span));
    }

    private static double seconds(Span span) {
        return (span.toNanos() - span.fromNanos()) / SECOND;
    }

    private Figures targets(List<Outage> outages) {
        List<Impact> impacts = new ArrayList<>();
        for (Outage outage : outages) {
            if (outage.fault().hasTargets()) {
                impacts.add(impact(outage.fromNanos(), outage.toNanos()));
                impacts.getLast().print(outage.fault() + ":");
            }
        }
        return worstOf(impacts).put("targets_met", meetsTargets(outages));
    }

    private static Figures worstOf(List<Impact> impacts) {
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
                        impacts.stream().mapToLong(Impact::unmendedReads).sum());
    }

    boolean meetsTargets(List<Outage> outages) {
        return outages.stream()
                .filter(outage -> outage.fault().hasTargets())
                .allMatch(outage -> impact(outage.fromNanos(), outage.toNanos()).meetsTargets());
    }

    private Impact impact(long fromNanos, long toNanos) {
        return impact(fromNanos, toNanos, Long.MAX_VALUE);
    }

    private Impact impact(long fromNanos, long toNanos, long blamedUntilNanos) {
        return new Impact(
                stallSeconds(fromNanos, toNanos, blamedUntilNanos),
                trial.time.worstLagNanos(fromNanos - RELEASE_UNDER_WAY_NANOS, toNanos) / SECOND,
                trial.readers.unmended().stream()
                        .filter(read -> read.fromNanos() <= toNanos && read.toNanos() >= fromNanos)
                        .count());
    }

    /** The Java client's batches span the shards, so the slowest shows when the last shard came back. */
    private double stallSeconds(long fromNanos, long toNanos, long blamedUntilNanos) {
        return byClient()
                        .filter(wait -> wait.fromNanos() <= toNanos)
                        .mapToLong(wait ->
                                Math.min(wait.toNanos(), blamedUntilNanos) - Math.max(wait.fromNanos(), fromNanos))
                        .reduce(0, Math::max)
                / SECOND;
    }
}
