package hushcount.bench;

import hushcount.env.Environment;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.protocol.Committed;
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
import java.util.List;

/** A leader, a warm follower and a cold one on the calling thread, without Raft or an outbox. Each one's work is timed apart. */
final class ThreeCopies implements AutoCloseable {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    final Copy leader;
    final Copy warm;
    final Copy cold;
    long loggedBytes;

    private final Genesis genesis;
    private final Deque<byte[]> proposed = new ArrayDeque<>();
    private final List<Copy> copies = new ArrayList<>();

    private interface Work {
        void run() throws IOException;
    }

    ThreeCopies(Genesis genesis, Origin origin, Path folder) throws IOException {
        this.genesis = genesis;
        leader = new Copy(origin, folder.resolve("leader"), InlineHost.ROOM_FOR_ALL_SLOTS);
        warm = new Copy(origin, folder.resolve("warm"), InlineHost.ROOM_FOR_ALL_SLOTS);
        cold = new Copy(origin, folder.resolve("cold"), 0);
        copies.addAll(List.of(leader, warm, cold));
    }

    /** Returns once the request is answered, and every copy has done all its upkeep. */
    void submit(Request request) {
        leader.time(() -> leader.judging.submit(request));
        for (byte[] entry = proposed.poll(); entry != null; entry = proposed.poll()) {
            byte[] logged = entry;
            loggedBytes += entry.length;
            copies.forEach(copy -> copy.time(() -> copy.apply(logged)));
        }
    }

    void takeSnapshots() {
        copies.forEach(copy -> copy.time(copy::takeSnapshot));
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
        long nanos;

        private final Path snapshot;
        private final InlineHost host;
        private final Committed committed;

        private Copy(Origin origin, Path folder, long allowance) throws IOException {
            host = new InlineHost(proposed::add, allowance);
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

        private void apply(byte[] bytes) throws IOException {
            JudgedEntry entry = JudgedEntry.decode(bytes);
            committed
                    .apply(entry)
                    .orElseThrow()
                    .effects()
                    .forEach(part -> files.append(part.day(), part.calibration(), part.effects()));
            judging.applied(entry, committed.commit(files.reading()));
            while (files.work()) {
                judging.filesChanged(committed.commit(files.reading()));
            }
        }

        private void takeSnapshot() throws IOException {
            Directories.deleteTree(snapshot);
            try (Capture capture = files.capture(files.range())) {
                capture.writeInto(Files.createDirectories(snapshot));
            }
            Manifest.seal(snapshot);
        }

        /** With the reads that the work starts. */
        private void time(Work work) {
            long start = THREADS.getCurrentThreadCpuTime();
            try {
                work.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            host.runTasks();
            nanos += THREADS.getCurrentThreadCpuTime() - start;
        }
    }
}
