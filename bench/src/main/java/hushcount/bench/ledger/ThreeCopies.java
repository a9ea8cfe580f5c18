package hushcount.bench.ledger;

import hushcount.bench.Figures;
import hushcount.bench.InlineHost;
import hushcount.env.Environment;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.Reading;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.files.SlotInfo;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.Host;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.protocol.Judging;
import hushcount.server.ledger.protocol.Request;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.server.view.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** A leader and two followers on the calling thread, without Raft or an outbox. Each one's work is timed apart. */
final class ThreeCopies implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final Copy leader;
    final Copy cold;
    final Copy warm;
    long loggedBytes;

    private final Genesis genesis;
    private final LocalFiles shared;
    private final Deque<byte[]> proposed = new ArrayDeque<>();
    private final List<Copy> copies = new ArrayList<>();

    enum Phase {
        /** From a batch to its entry. */
        JUDGE,
        LOOK_UP,
        /** Checking an entry, summing its rows, and keeping its effects for the next run. */
        APPLY,
        /** Keeping open slots up to date, by replaying effects and opening newer checkpoints. */
        REFRESH,
        /** Runs and checkpoints. */
        UPKEEP,
        /** Of the effects that no checkpoint has taken in when the day ends. */
        LAST_AUDIT,
        SNAPSHOT
    }

    private interface Work {
        void run() throws IOException;
    }

    ThreeCopies(Genesis genesis, Origin origin, Path folder, boolean withFollowers, LocalFiles shared)
            throws IOException {
        this.shared = shared;
        this.genesis = genesis;
        leader = new Copy(origin, folder.resolve("leader"), InlineHost.ROOM_FOR_ALL_SLOTS);
        cold = new Copy(origin, folder.resolve("cold"), 0);
        warm = new Copy(origin, folder.resolve("warm"), InlineHost.ROOM_FOR_ALL_SLOTS);
        copies.addAll(withFollowers ? List.of(leader, cold, warm) : List.of(leader));
    }

    /** Returns once the request is answered, and every copy has done all its upkeep. */
    void submit(Request request, Consumer<byte[]> logReader) {
        leader.time(Phase.JUDGE, () -> leader.judging.submit(request));
        for (byte[] entry = proposed.poll(); entry != null; entry = proposed.poll()) {
            loggedBytes += entry.length;
            for (Copy copy : copies) {
                copy.apply(entry);
            }
            logReader.accept(entry);
        }
    }

    void audit(int day) {
        copies.forEach(copy -> copy.time(Phase.LAST_AUDIT, () -> {
            try (Reading reading = copy.files.reading()) {
                for (SlotInfo stored : reading.slots(day)) {
                    reading.audit(day, stored.range());
                }
            }
        }));
    }

    void takeSnapshots() {
        copies.forEach(copy -> copy.time(Phase.SNAPSHOT, copy::takeSnapshot));
    }

    @Override
    public void close() {
        for (Copy copy : copies) {
            copy.judging.close();
            copy.files.close();
        }
    }

    final class Copy {
        final Judging judging;
        final ShardFiles files;

        private final Path snapshot;
        private final InlineHost host;
        private final Committed committed;
        private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);

        private Copy(Origin origin, Path folder, long allowance) throws IOException {
            host = new InlineHost(proposed::add, allowance, shared);
            snapshot = folder.resolve("snapshot");
            committed = Committed.empty(genesis, origin, origin.shards().getFirst());
            files = ShardFiles.empty(
                    Environment.SYSTEM,
                    folder.resolve("scratch"),
                    committed.standing().range(),
                    LedgerLimits.DEFAULT.files());
            judging = new Judging(
                    genesis.countKey(), host, LedgerLimits.DEFAULT.judging(), committed.commit(files.reading()));
        }

        long nanos() {
            return nanos.values().stream().mapToLong(Long::longValue).sum();
        }

        Figures nanosByPhase(long events) {
            Figures figures = new Figures().put("all", nanos() / events);
            nanos.forEach((phase, sum) -> figures.put(phase.name().toLowerCase(Locale.ROOT), sum / events));
            return figures;
        }

        private void apply(byte[] bytes) {
            List<JudgedEntry> decoded = new ArrayList<>();
            time(Phase.APPLY, () -> decoded.add(JudgedEntry.decode(bytes)));
            JudgedEntry entry = decoded.getFirst();
            time(
                    Phase.APPLY,
                    () -> committed
                            .apply(entry)
                            .orElseThrow()
                            .effects()
                            .forEach(part -> files.append(part.day(), part.calibration(), part.effects())));
            time(Phase.REFRESH, () -> judging.applied(entry, committed.commit(files.reading())));
            time(Phase.UPKEEP, () -> {
                while (files.work()) {
                    judging.filesChanged(committed.commit(files.reading()));
                }
            });
        }

        private void takeSnapshot() throws IOException {
            Directories.deleteTree(snapshot);
            try (Capture capture = files.capture(files.range())) {
                capture.writeInto(Files.createDirectories(snapshot));
            }
            Manifest.seal(snapshot);
        }

        /** With the reads that the work starts. */
        private void time(Phase phase, Work work) {
            timeAlone(phase, work);
            host.runTasks((task, kind) -> {
                boolean isLookUp = kind == Host.Task.Kind.LOOK_UP;
                timeAlone(isLookUp ? Phase.LOOK_UP : Phase.REFRESH, task::run);
                timeAlone(isLookUp ? Phase.JUDGE : Phase.REFRESH, task::finish);
            });
        }

        private void timeAlone(Phase phase, Work work) {
            long start = THREADS.getCurrentThreadCpuTime();
            try {
                work.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            nanos.merge(phase, THREADS.getCurrentThreadCpuTime() - start, Long::sum);
        }
    }
}
