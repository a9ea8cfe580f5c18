package hushcount.bench;

import hushcount.env.Environment;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.Tree;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.IdQueries;
import hushcount.server.ledger.files.Limits;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.slot.Effects;
import hushcount.server.ledger.slot.Slot;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One shard's whole day through its files, on one thread, whose processor time includes the kernel's. Judging is not timed. With
 * {@code --open}, a new process instead opens the slots that such a day has left, as after a restart.
 */
@Command(
        name = "ledger-files",
        description = "What a ledger's files cost a follower and a leader, and how soon they open.")
final class LedgerFilesBenchmark implements Callable<Integer> {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int DAY = 20_517;
    private static final int EVENTS_AN_ENTRY = 1000;
    private static final Caps PACED = new Caps(8700, 16, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS);

    enum Kind {
        TIDEWELL,
        /** Under self-set caps, which spread a listener's points over the day, and sample more refusals. */
        TIDEWELL_PACED,
        ORDINARY
    }

    /** Every copy pays the first three, and a leader all. */
    private enum Phase {
        APPEND,
        UPKEEP,
        SNAPSHOT,
        LOOK_UP,
        REOPEN
    }

    private record Sent(long listenerHash, int listenerTag, long id, int mark) {}

    private interface Step {
        void run() throws IOException;
    }

    @Option(names = "--kind", description = "The listeners: ${COMPLETION-CANDIDATES}.")
    private Kind kind = Kind.TIDEWELL;

    @Option(names = "--events", description = "Events in the day, roughly.")
    private long events = 150_000_000;

    @Option(names = "--snapshot-minutes", description = "Minutes between snapshots.")
    private int snapshotMinutes = 2;

    @Option(names = "--keep", description = "A folder in which to leave the day's last snapshot.")
    private @Nullable Path keep;

    @Option(names = "--open", description = "Open the slots in this folder, which --keep has left, and nothing else.")
    private @Nullable Path open;

    @Option(
            names = "--gigabytes",
            description = "With --open: open them again and again, until they take so much memory.")
    private double gigabytes = 2;

    @Option(names = "--readers", description = "With --open: threads that open slots.")
    private int readers = 3;

    private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
    private final Map<Phase, Long> reads = new EnumMap<>(Phase.class);
    private long slowestStepNanos;

    @Override
    public Integer call() throws Exception {
        Path folder = keep != null ? Files.createDirectory(keep) : Files.createTempDirectory("hushcount-bench-");
        try {
            (open != null ? openAll(open.resolve("snapshot"), open.resolve("scratch")) : playDay(folder)).print();
        } finally {
            if (keep == null) {
                Directories.deleteTree(folder);
            }
        }
        return 0;
    }

    private Figures playDay(Path folder) throws IOException {
        var plays = DayOfPlays.generate(
                kind == Kind.ORDINARY ? Shape.REALISTIC : Shape.TIDEWELL, 1, Integer.MAX_VALUE, events);
        Calibration calibration = Calibration.of(Parameters.DEFAULT.withCaps(
                switch (kind) {
                    case TIDEWELL -> new Caps(8000, 8, 0, Repeats.SPACED);
                    case TIDEWELL_PACED -> PACED;
                    case ORDINARY -> Caps.DEFAULT;
                }));
        List<Sent> sample = new ArrayList<>();
        long judged = 0;
        long logged = 0;
        long suspects = 0;
        long mostDiskBytes = 0;
        long mostMemoryBytes = 0;
        try (var files =
                        ShardFiles.empty(Environment.SYSTEM, folder.resolve("scratch"), HashRange.ALL, Limits.DEFAULT);
                var leader = new StandInLeader(calibration, 200_000)) {
            for (int minute = 0; minute < Tree.MINUTES; minute++) {
                long[] ofMinute = plays.byMinute().get(minute);
                for (int from = 0; from < ofMinute.length; from += EVENTS_AN_ENTRY) {
                    Effects effects =
                            leader.judge(ofMinute, from, Math.min(ofMinute.length, from + EVENTS_AN_ENTRY), minute);
                    time(Phase.LOOK_UP, files, () -> lookUp(files, leader.suspects()));
                    time(Phase.APPEND, files, () -> files.append(DAY, calibration, effects));
                    logged += effects.count();
                    if (effects.count() > 0) {
                        sample.add(new Sent(
                                effects.listenerHash(0), effects.listenerTag(0), effects.id(0), effects.mark(0)));
                    }
                    suspects += leader.suspects().size();
                }
                judged += ofMinute.length;
                keepUp(files, leader);
                if ((minute + 1) % snapshotMinutes == 0) {
                    mostDiskBytes = Math.max(mostDiskBytes, diskBytesIn(folder));
                    time(Phase.SNAPSHOT, files, () -> snapshot(files, folder));
                }
                mostMemoryBytes = Math.max(mostMemoryBytes, leader.bytes());
            }
            Figures byPhase = new Figures();
            for (Phase phase : Phase.values()) {
                byPhase.put(phase.name().toLowerCase(Locale.ROOT), (double) sum(nanos, phase) / judged);
            }
            return new Figures()
                    .put("listeners", plays.listeners())
                    .put("events", judged)
                    .put("effects_an_event", (double) logged / judged)
                    .put("slots", files.slots(DAY).size())
                    .put("follower_ns", (double) sum(nanos, Phase.APPEND, Phase.UPKEEP, Phase.SNAPSHOT) / judged)
                    .put("ns_an_event", byPhase)
                    .put("slowest_step_ms", slowestStepNanos / 1e6)
                    .put("written_bytes_an_event", (double) files.traffic().writtenBytes() / judged)
                    .put("most_disk_bytes_a_listener", mostDiskBytes / plays.listeners())
                    .put("most_memory_bytes_a_listener", mostMemoryBytes / plays.listeners())
                    .put("suspects_in_100_events", 100.0 * suspects / judged)
                    .put("id_reads_for_100_events", 100.0 * sum(reads, Phase.LOOK_UP) / judged)
                    .put("resent_at_midnight", resend(files, sample));
        }
    }

    /** The worst case for look-ups: entries full of old ids, of listeners all over the shard. */
    private static Figures resend(ShardFiles files, List<Sent> sample) throws IOException {
        Collections.shuffle(sample, new Random(3));
        int count = Math.min(sample.size(), 20 * EVENTS_AN_ENTRY);
        long readsBefore = files.traffic().reads();
        long start = THREADS.getCurrentThreadCpuTime();
        for (int from = 0; from < count; from += EVENTS_AN_ENTRY) {
            List<Sent> entry = sample.subList(from, Math.min(count, from + EVENTS_AN_ENTRY));
            var queries = new IdQueries();
            entry.forEach(sent -> queries.add(sent.listenerHash(), sent.listenerTag(), sent.id()));
            try (Reading reading = files.reading()) {
                reading.findIds(DAY, queries);
            }
            for (int index = 0; index < entry.size(); index++) {
                if (queries.mark(index) != entry.get(index).mark()) {
                    throw new IllegalStateException("the files have lost " + entry.get(index));
                }
            }
        }
        return new Figures()
                .put("us_an_id", (THREADS.getCurrentThreadCpuTime() - start) / 1e3 / count)
                .put("reads_an_id", (double) (files.traffic().reads() - readsBefore) / count);
    }

    private void keepUp(ShardFiles files, StandInLeader leader) throws IOException {
        for (boolean[] worked = {true}; worked[0]; ) {
            long took = time(Phase.UPKEEP, files, () -> worked[0] = files.work());
            slowestStepNanos = Math.max(slowestStepNanos, took);
        }
        time(Phase.REOPEN, files, () -> {
            try (Reading reading = files.reading()) {
                leader.reopen(reading, DAY);
            }
        });
    }

    private static void lookUp(ShardFiles files, IdQueries suspects) throws IOException {
        if (suspects.size() > 0) {
            try (Reading reading = files.reading()) {
                reading.findIds(DAY, suspects);
            }
        }
        for (int index = 0; index < suspects.size(); index++) {
            if (suspects.mark(index) != Effects.NO_MARK) {
                throw new IllegalStateException("the files have an id that is new");
            }
        }
    }

    /** As a Raft host does. */
    private static void snapshot(ShardFiles files, Path folder) throws IOException {
        Path draft = Files.createDirectory(folder.resolve("draft"));
        try (Capture capture = files.capture(HashRange.ALL)) {
            capture.writeInto(draft);
        }
        Manifest.seal(draft);
        Directories.deleteTree(folder.resolve("snapshot"));
        Directories.move(draft, folder.resolve("snapshot"));
    }

    /** A file with two links has one name in both places, and counts once. */
    private static long diskBytesIn(Path folder) throws IOException {
        Map<Path, Long> sizes = new HashMap<>();
        for (Path file : Directories.filesUnder(folder)) {
            sizes.put(file.getFileName(), Files.size(file));
        }
        return sizes.values().stream().mapToLong(Long::longValue).sum();
    }

    private long time(Phase phase, ShardFiles files, Step step) throws IOException {
        long readsBefore = files.traffic().reads();
        long start = THREADS.getCurrentThreadCpuTime();
        step.run();
        long took = THREADS.getCurrentThreadCpuTime() - start;
        nanos.merge(phase, took, Long::sum);
        reads.merge(phase, files.traffic().reads() - readsBefore, Long::sum);
        return took;
    }

    private static long sum(Map<Phase, Long> figures, Phase... phases) {
        return List.of(phases).stream()
                .mapToLong(phase -> figures.getOrDefault(phase, 0L))
                .sum();
    }

    /** Each round restores the snapshot anew, so nothing that an earlier one has read is kept in this process. */
    private Figures openAll(Path snapshot, Path scratch) throws Exception {
        List<Slot> slots = new ArrayList<>();
        List<Double> shardSeconds = new ArrayList<>();
        long start = System.nanoTime();
        long memoryBytes = 0;
        long readBytes = 0;
        long readCount = 0;
        try (var threads = Executors.newFixedThreadPool(readers)) {
            while (memoryBytes < gigabytes * 1e9) {
                try (var files = ShardFiles.restore(Environment.SYSTEM, scratch, snapshot, Limits.DEFAULT);
                        Reading reading = files.reading()) {
                    List<Future<Slot>> opening = new ArrayList<>();
                    for (SlotInfo slot : reading.slots(DAY)) {
                        opening.add(threads.submit(() -> reading.open(DAY, slot.range())));
                    }
                    for (Future<Slot> opened : opening) {
                        slots.add(opened.get());
                        memoryBytes += slots.getLast().bytes();
                    }
                    readBytes += files.traffic().readBytes();
                    readCount += files.traffic().reads();
                }
                shardSeconds.add(Math.round((System.nanoTime() - start) / 1e7) / 100.0);
            }
        }
        return new Figures()
                .put("slots", slots.size())
                .put("memory_gigabytes", memoryBytes / 1e9)
                .put("read_gigabytes", readBytes / 1e9)
                .put("reads", readCount)
                .put("seconds_until_each_shard", shardSeconds)
                .put("process_seconds", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3)
                .put(
                        "process_cpu_seconds",
                        ProcessHandle.current()
                                        .info()
                                        .totalCpuDuration()
                                        .orElseThrow()
                                        .toMillis()
                                / 1e3);
    }
}
