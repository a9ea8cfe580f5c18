package hushcount.bench.faults;

import hushcount.bench.Figures;
import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Span;
import hushcount.bench.faults.history.History.Status;
import hushcount.bench.faults.history.History.Strike;
import hushcount.bench.faults.history.Rules;
import hushcount.bench.faults.judge.Impact;
import hushcount.bench.faults.judge.Judge.Ruling;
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

/** Turns a finished trial into figures: what was checked, what was violated, and how long faults were felt. */
final class Scorecard {
    private static final double SECOND = 1e9;

    private final Trial trial;

    Scorecard(Trial trial) {
        this.trial = trial;
    }

    Figures figures(FaultOptions options, Ruling ruling) {
        History history = trial.history;
        Map<Status, Long> verdicts = history.exchanges.stream()
                .flatMap(exchange -> exchange.results().stream())
                .collect(Collectors.groupingBy(
                        History.Result::status, () -> new EnumMap<>(Status.class), Collectors.counting()));
        Figures attempts = new Figures();
        verdicts.forEach((status, count) -> attempts.put(status.name().toLowerCase(Locale.ROOT), count));
        return new Figures()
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
                .put("short_fingerprints", ruling.fingerprintLoss())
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
                .put(
                        "worst_release_lag_seconds",
                        history.releaseWaits.values().stream()
                                .mapToDouble(Span::seconds)
                                .max()
                                .orElse(0))
                .put("unmended_reads", history.unmendedReads.size());
    }

    /** The waits for the Java client's batches, and the stretches in which some took over a second. */
    private Figures acknowledgementWaits() {
        List<Span> stalls = stalls();
        return spread(trial.history.clientWaits().mapToDouble(Span::seconds), Impact.MOST_STALL_SECONDS)
                .put("stalls", stalls.size())
                .put(
                        "stalled_seconds",
                        stalls.stream().mapToDouble(Span::seconds).sum())
                .put(
                        "longest_stall_seconds",
                        stalls.stream().mapToDouble(Span::seconds).max().orElse(0));
    }

    /** Of any batch of the Java client. */
    double longestWaitSeconds() {
        return trial.history.clientWaits().mapToDouble(Span::seconds).max().orElse(0);
    }

    private Figures releaseLags() {
        return spread(
                IntStream.rangeClosed(trial.time.firstMinute(), trial.time.now().published())
                        .mapToDouble(minute -> trial.history.lagSeconds(minute)),
                Impact.MOST_LAG_SECONDS);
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
                    trial.history.lagSeconds(minute),
                    size.nodes(),
                    size.nodesUp(),
                    size.ledgerShards(),
                    size.movingShards());
        }
    }

    /** For faults that came from outside: when they were felt, to be held against their own log. */
    void printDisturbances() {
        stalls().forEach(stall -> print(stall.toString(), Impact.of(trial.history, stall)));
    }

    /** What each logged fault cost, and the worst of each kind. */
    Figures byKind(List<Strike> faults) {
        Map<String, List<Impact>> impacts = new LinkedHashMap<>();
        for (Strike fault : faults) {
            // What still waits when the next fault strikes is that one's from then on.
            Impact impact = Impact.of(trial.history, fault.span(), fault.span().toNanos());
            print(fault.name(), impact);
            impacts.computeIfAbsent(fault.name(), _ -> new ArrayList<>()).add(impact);
        }
        Figures figures = new Figures();
        impacts.forEach((name, samples) -> figures.put(name, worstOf(samples)));
        return figures;
    }

    private List<Span> stalls() {
        List<Span> slow = trial.history
                .clientWaits()
                .filter(span -> span.seconds() > 1)
                .sorted(Comparator.comparingLong(Span::fromNanos))
                .toList();
        List<Span> stalls = new ArrayList<>();
        for (Span span : slow) {
            Span before = !stalls.isEmpty() && stalls.getLast().overlaps(span) ? stalls.removeLast() : span;
            stalls.add(new Span(before.fromNanos(), Math.max(before.toNanos(), span.toNanos())));
        }
        return stalls;
    }

    /** The worst that the mild faults cost. */
    Figures mildFaults() {
        List<Impact> impacts = new ArrayList<>();
        for (Strike fault : trial.history.mildFaults) {
            impacts.add(Impact.of(trial.history, fault.span()));
            print(fault.name(), impacts.getLast());
        }
        return worstOf(impacts);
    }

    private static Figures worstOf(List<Impact> impacts) {
        return new Figures()
                .put("faults", impacts.size())
                .put(
                        "worst_acknowledgement_wait_seconds",
                        impacts.stream().mapToDouble(Impact::stallSeconds).max().orElse(0))
                .put(
                        "worst_release_lag_seconds",
                        impacts.stream().mapToDouble(Impact::lagSeconds).max().orElse(0))
                .put(
                        "unmended_reads",
                        impacts.stream().mapToLong(Impact::unmendedReads).sum());
    }

    private static void print(String cause, Impact impact) {
        System.err.printf("%-20s %s%n", cause + ":", impact);
    }
}
