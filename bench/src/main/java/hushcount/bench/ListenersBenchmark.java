package hushcount.bench;

import hushcount.formats.Minutes;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.Tree;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.settings.Settings;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Generated listeners' whole day, and the two hours after it, through one ledger replica's state machine. Large caps are
 * run again under the first cap rule, whose memory is exact, to find what the filters refuse.
 */
@Command(name = "listeners", description = "A listener's memory through a whole day, and what bounding it refuses.")
final class ListenersBenchmark implements Runnable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int DAY = 20_517;
    private static final int MINUTES_AFTER = 120;
    private static final int EVENTS_PER_ENTRY = 5_000;

    /** The shape's listeners whose day has from {@code fewest} to {@code most} events. */
    private record Kind(Shape shape, int fewest, int most, Caps caps) {}

    private static final Map<String, Kind> KINDS = new TreeMap<>(Map.of(
            "ordinary", new Kind(Shape.REALISTIC, 1, Integer.MAX_VALUE, Caps.DEFAULT.fixed()),
            "tidewell_first_day", new Kind(Shape.TIDEWELL, 1, Integer.MAX_VALUE, Caps.DEFAULT),
            "ordinary_paced", new Kind(Shape.REALISTIC, 1, Integer.MAX_VALUE, Caps.DEFAULT),
            "heavy_squared", new Kind(Shape.FULL_RATE, 2_500, 3_500, new Caps(4_000, 4, 0)),
            "heavy_spaced", new Kind(Shape.FULL_RATE, 2_500, 3_500, new Caps(3_500, 8, 0, Repeats.SPACED)),
            "tidewell", new Kind(Shape.TIDEWELL, 1, Integer.MAX_VALUE, new Caps(8_000, 8, 0, Repeats.SPACED))));

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Outcome(
            long events, long counted, long nanos, long slowestNanos, long[] bytesByMinute, long mostArchivedBytes) {}

    @Option(names = "--events", description = "Events in the day of each kind of listener, roughly.")
    private int events = 40_000_000;

    @Option(names = "--kinds", split = ",", description = "The kinds of listener.")
    private List<String> kinds = List.copyOf(KINDS.keySet());

    private final Genesis genesis = Genesis.create(List.of(), Settings.DEFAULT, List.of(), null);

    @Override
    public void run() {
        Figures figures = new Figures();
        KINDS.forEach((name, kind) -> {
            if (kinds.contains(name)) {
                figures.put(name, measure(kind));
            }
        });
        figures.print();
    }

    private Figures measure(Kind kind) {
        DayOfPlays traffic = DayOfPlays.generate(kind.shape(), kind.fewest(), kind.most(), events);
        Parameters parameters = Parameters.DEFAULT.withCaps(kind.caps());
        Outcome outcome = play(traffic, parameters);
        Outcome exact =
                parameters.hasLargeCaps(0) ? play(traffic, parameters.withVersions(RuleVersions.FIRST)) : outcome;
        long[] bytes = outcome.bytesByMinute();
        return new Figures()
                .put("listeners", traffic.listeners())
                .put("events_each", (double) outcome.events() / traffic.listeners())
                .put("counted_share", (double) outcome.counted() / outcome.events())
                .put("lost_share", 1 - (double) outcome.counted() / exact.counted())
                .put("ns_per_event", (double) outcome.nanos() / outcome.events())
                .put("exact_ns_per_event", (double) exact.nanos() / exact.events())
                .put("slowest_entry_ms", outcome.slowestNanos() / 1e6)
                .put("most_bytes_each", LongStream.of(bytes).max().orElseThrow() / traffic.listeners())
                .put("most_disk_bytes_each", outcome.mostArchivedBytes() / traffic.listeners())
                .put(
                        "exact_bytes_each",
                        LongStream.of(exact.bytesByMinute()).max().orElseThrow() / traffic.listeners())
                .put(
                        "bytes_each_every_2h",
                        Stream.iterate(119, minute -> minute < bytes.length, minute -> minute + 120)
                                .map(minute -> bytes[minute] / traffic.listeners())
                                .toList());
    }

    /** Only the first day's events are counted and timed. */
    private Outcome play(DayOfPlays traffic, Parameters parameters) {
        Origin.Shard shard = new Origin.Shard(1, HashRange.ALL);
        List<DayRules> rules = Stream.of(DAY, DAY + 1)
                .map(day -> new DayRules(
                        day, Calibration.of(parameters), Duration.ofHours(1).toMillis(), 0))
                .toList();
        SplittableRandom ids = new SplittableRandom(2);
        long[] bytes = new long[Tree.MINUTES + MINUTES_AFTER];
        long judged = 0;
        long counted = 0;
        long nanos = 0;
        long slowest = 0;
        long archived = 0;
        try (Ledger ledger = Ledger.empty(
                genesis, LedgerBenchmark.SCRATCH, new Origin(Minutes.firstOf(DAY), 0, List.of(shard)), shard)) {
            ledger.apply(new Entry(rules, 0, 0, List.of()));
            for (int minute = 0; minute < bytes.length; minute++) {
                long time = Minutes.startMillis(Minutes.firstOf(DAY) + minute);
                long[] plays = traffic.byMinute().get(minute % Tree.MINUTES);
                for (int from = 0; from < plays.length; from += EVENTS_PER_ENTRY) {
                    EventBatch batch =
                            DayOfPlays.batch(plays, from, Math.min(plays.length, from + EVENTS_PER_ENTRY), time, ids);
                    long start = THREADS.getCurrentThreadCpuTime();
                    Ledger.Effects effects = ledger.apply(new Entry(List.of(), time, 0, List.of(batch)));
                    long took = THREADS.getCurrentThreadCpuTime() - start;
                    slowest = Math.max(slowest, took);
                    if (minute < Tree.MINUTES) {
                        nanos += took;
                        judged += batch.count();
                        counted += effects.verdicts().getFirst().count(Verdict.COUNTED);
                    }
                }
                long start = THREADS.getCurrentThreadCpuTime();
                while (ledger.tidy()) {}
                nanos += minute < Tree.MINUTES ? THREADS.getCurrentThreadCpuTime() - start : 0;
                bytes[minute] = ledger.listenerBytes();
                archived = Math.max(archived, ledger.archivedBytes());
            }
        }
        return new Outcome(judged, counted, nanos, slowest, bytes, archived);
    }
}
