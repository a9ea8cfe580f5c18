package hushcount.bench;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.settings.Settings;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One ledger replica's state machine on one thread, without Raft or a disk. Only the machine's own CPU time is counted. */
@Command(name = "ledger", description = "Time and memory per counted event in one ledger replica.")
final class LedgerBenchmark implements Runnable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int EVENTS_PER_ENTRY = 5_000;
    private static final int WARM_UP_EVENTS = 3_000_000;
    private static final int MILLIS_PER_ENTRY = 125;
    private static final int DAY = 20_517;
    private static final double TRACKS = 1e7;

    @Option(names = "--events", description = "Events for each kind of listener.")
    private int events = 60_000_000;

    @Option(names = "--each", split = ",", description = "Counted events per listener, for each kind.")
    private int[] kinds = {8, 30, 3_000};

    private final Genesis genesis = Genesis.create(List.of(), Settings.DEFAULT, List.of(), null);
    private final Origin.Shard shard = new Origin.Shard(1, HashRange.ALL);
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    public void run() {
        Figures figures = new Figures();
        for (int each : kinds) {
            measure(WARM_UP_EVENTS, each);
            figures.put("each_" + each, measure(events, each));
        }
        figures.print();
    }

    /** The caps are the default ones wherever those refuse next to nothing. */
    private static Parameters parametersFor(int each) {
        return each <= Caps.DEFAULT.points() / 4
                ? Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed())
                : Parameters.DEFAULT.withCaps(new Caps(Caps.MAX_POINTS, Caps.MAX_PER_KEY, 0));
    }

    private Figures measure(int total, int each) {
        int listeners = Math.ceilDiv(total, each);
        long time = Minutes.startMillis(Minutes.firstOf(DAY));
        try (Ledger ledger = Ledger.empty(genesis, new Origin(Minutes.of(time), 0, List.of(shard)), shard)) {
            DayRules rules = new DayRules(DAY, Calibration.of(parametersFor(each)), Minutes.MILLIS, Minutes.MILLIS);
            ledger.apply(new Entry(List.of(rules), time, 0, List.of()));
            long nanos = 0;
            long slowest = 0;
            long counted = 0;
            long kernel = -kernelNanos();
            for (int sent = 0; sent < total; sent += EVENTS_PER_ENTRY, time += MILLIS_PER_ENTRY) {
                byte[] entry = new Entry(List.of(), time, 0, List.of(batch(listeners, time))).encode();
                long start = THREADS.getCurrentThreadCpuTime();
                Ledger.Effects effects = ledger.apply(Entry.decode(entry));
                long took = THREADS.getCurrentThreadCpuTime() - start;
                nanos += took;
                slowest = Math.max(slowest, took);
                counted += effects.verdicts().getFirst().count(Verdict.COUNTED);
            }
            kernel += kernelNanos();
            return new Figures()
                    .put("listeners", listeners)
                    .put("counted_share", (double) counted / total)
                    .put("ns_per_event", (double) nanos / counted)
                    .put("kernel_ns_per_event", (double) kernel / counted)
                    .put("slowest_entry_ms", slowest / 1e6)
                    .put("bytes_per_event", (double) ledger.listenerBytes() / counted)
                    .put("image", copy(ledger, counted));
        }
    }

    /** Nearly all of it goes to taking fresh pages, whose price depends on a virtual machine's host. */
    private static long kernelNanos() {
        return THREADS.getCurrentThreadCpuTime() - THREADS.getCurrentThreadUserTime();
    }

    /** Tracks follow Zipf's law, and have ids of 22 characters. */
    private EventBatch batch(int listeners, long time) {
        EventBatch.Writer writer = new EventBatch.Writer(Parameters.DEFAULT.fields());
        for (int event = 0; event < EVENTS_PER_ENTRY; event++) {
            int listener = random.nextInt(listeners);
            writer.add(new SplittableRandom(listener).nextLong(), listener, random.nextLong(), time)
                    .value("4uLU6hMCjMI75M" + (10_000_000 + (int) Math.pow(TRACKS, random.nextDouble())))
                    .value("R" + listener % 50);
        }
        return writer.finish();
    }

    private Figures copy(Ledger ledger, long counted) {
        long writing = 0;
        long loading = 0;
        long bytes = 0;
        try (Image image = ledger.image();
                Ledger restored = Ledger.restore(genesis, Objects.requireNonNull(image.next()))) {
            long start = THREADS.getCurrentThreadCpuTime();
            for (byte[] piece = image.next(); piece != null; piece = image.next()) {
                long written = THREADS.getCurrentThreadCpuTime();
                writing += written - start;
                restored.load(piece);
                start = THREADS.getCurrentThreadCpuTime();
                loading += start - written;
                bytes += piece.length;
            }
        }
        return new Figures()
                .put("write_ns_per_event", (double) writing / counted)
                .put("load_ns_per_event", (double) loading / counted)
                .put("bytes_per_event", (double) bytes / counted);
    }
}
