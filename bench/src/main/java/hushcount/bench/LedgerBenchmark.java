package hushcount.bench;

import hushcount.formats.Minutes;
import hushcount.generator.Event;
import hushcount.generator.Model;
import hushcount.generator.Pace;
import hushcount.generator.Quirks;
import hushcount.generator.Shape;
import hushcount.generator.Traffic;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.state.DayRules;
import hushcount.server.ledger.state.Entry;
import hushcount.server.ledger.state.Image;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.settings.Settings;
import hushcount.server.store.Scratch;
import hushcount.server.view.Origin;
import hushcount.wire.EventBatch;
import hushcount.wire.HashRange;
import hushcount.wire.Verdict;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One ledger replica's state machine on one thread, without Raft or a disk. Only the machine's own CPU time is counted. */
@Command(name = "ledger", description = "Time and memory per counted event in one ledger replica.")
final class LedgerBenchmark implements Runnable {
    static final Scratch SCRATCH = new Scratch(Path.of(System.getProperty("java.io.tmpdir")));

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int EVENTS_PER_ENTRY = 5_000;
    private static final int WARM_UP_EVENTS = 3_000_000;
    private static final int MILLIS_PER_ENTRY = 125;
    private static final int DAY = 20_517;
    private static final double TRACKS = 1e7;

    private interface Plays {
        void write(EventBatch.Writer writer, int index, long timeMillis);
    }

    @Option(names = "--events", description = "Events for each kind of listener.")
    private int events = 60_000_000;

    @Option(names = "--each", split = ",", description = "Counted events per listener, for each kind.")
    private int[] kinds = {8, 30, 3_000};

    @Option(
            names = "--sessions",
            negatable = true,
            defaultValue = "true",
            fallbackValue = "true",
            description = "Also take the events of the benchmark peer, whose listeners have one short session each.")
    private boolean sessions;

    private final Genesis genesis = Genesis.create(List.of(), Settings.DEFAULT, List.of(), null);
    private final Origin.Shard shard = new Origin.Shard(1, HashRange.ALL);
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    public void run() {
        Figures figures = new Figures();
        for (int each : kinds) {
            measure(parametersFor(each), WARM_UP_EVENTS, evenly(WARM_UP_EVENTS, each));
            figures.put("each_" + each, measure(parametersFor(each), events, evenly(events, each)));
        }
        if (sessions) {
            measure(parametersFor(1), WARM_UP_EVENTS, inSessions(WARM_UP_EVENTS));
            figures.put("sessions", measure(parametersFor(1), events, inSessions(events)));
        }
        figures.print();
    }

    /** The caps are the default ones wherever those refuse next to nothing. */
    private static Parameters parametersFor(int each) {
        return each <= Caps.DEFAULT.points() / 4
                ? Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed())
                : Parameters.DEFAULT.withCaps(new Caps(Caps.MAX_POINTS, Caps.MAX_PER_KEY, 0));
    }

    /** Tracks follow Zipf's law. */
    private Plays evenly(int total, int each) {
        int listeners = Math.ceilDiv(total, each);
        return (writer, _, time) -> {
            int listener = random.nextInt(listeners);
            write(writer, listener, time, (int) Math.pow(TRACKS, random.nextDouble()), listener % 50);
        };
    }

    private Plays inSessions(int total) {
        Traffic traffic = new Traffic(
                new Model(Shape.COUNTED.withListeners(Integer.MAX_VALUE), 1),
                new Pace(List.of(new Pace.Stage(total, Duration.ofSeconds(1)))),
                Quirks.NONE,
                0);
        Event event = new Event();
        return (writer, index, time) -> {
            traffic.read(index, event);
            write(writer, event.listener(), time, event.track(), event.region());
        };
    }

    /** Tracks have ids of 22 characters. */
    private void write(EventBatch.Writer writer, int listener, long time, int track, int region) {
        writer.add(new SplittableRandom(listener).nextLong(), listener, random.nextLong(), time)
                .value("4uLU6hMCjMI75" + (100_000_000 + track))
                .value("R" + region);
    }

    private Figures measure(Parameters parameters, int total, Plays plays) {
        long time = Minutes.startMillis(Minutes.firstOf(DAY));
        try (Ledger ledger = Ledger.empty(genesis, SCRATCH, new Origin(Minutes.of(time), 0, List.of(shard)), shard)) {
            DayRules rules = new DayRules(DAY, Calibration.of(parameters), Minutes.MILLIS, Minutes.MILLIS);
            ledger.apply(new Entry(List.of(rules), time, 0, List.of()));
            long nanos = 0;
            long slowest = 0;
            long counted = 0;
            long kernel = -kernelNanos();
            for (int sent = 0; sent < total; sent += EVENTS_PER_ENTRY, time += MILLIS_PER_ENTRY) {
                byte[] entry = new Entry(List.of(), time, 0, List.of(batch(plays, sent, time))).encode();
                long start = THREADS.getCurrentThreadCpuTime();
                Ledger.Effects effects = ledger.apply(Entry.decode(entry));
                long took = THREADS.getCurrentThreadCpuTime() - start;
                nanos += took;
                slowest = Math.max(slowest, took);
                counted += effects.verdicts().getFirst().count(Verdict.COUNTED);
            }
            kernel += kernelNanos();
            return new Figures()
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

    private static EventBatch batch(Plays plays, int first, long time) {
        EventBatch.Writer writer = new EventBatch.Writer(Parameters.DEFAULT.fields());
        for (int index = first; index < first + EVENTS_PER_ENTRY; index++) {
            plays.write(writer, index, time);
        }
        return writer.finish();
    }

    private Figures copy(Ledger ledger, long counted) {
        long writing = 0;
        long loading = 0;
        long bytes = 0;
        try (Image image = ledger.image();
                Ledger restored = Ledger.restore(genesis, SCRATCH, Objects.requireNonNull(image.next()))) {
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
