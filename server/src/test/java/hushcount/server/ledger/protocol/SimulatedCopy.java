package hushcount.server.ledger.protocol;

import static hushcount.server.ledger.Fixtures.GENESIS;

import hushcount.env.Environment;
import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.ledger.LedgerLimits;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.store.Directories;
import hushcount.server.store.Manifest;
import hushcount.server.view.Origin;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One copy of a shard, with real slots and files. What its threads would do waits in queues, and the simulation chooses what
 * runs next.
 */
final class SimulatedCopy implements AutoCloseable {
    interface Log {
        void propose(SimulatedCopy from, Position position, byte[] entry);
    }

    /** Hears of a split on the parent's judging thread. */
    interface Splits {
        void childBorn(Snapshot seed, SplitSlots slots);
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Snapshot(Path directory, byte[] committed, int applied) {}

    /** The calls that wait for the judging thread. */
    final Deque<Runnable> mailbox = new ArrayDeque<>();
    /** The reads that wait for a thread. */
    final List<Runnable> reads = new ArrayList<>();

    Committed committed;
    Judging judging;
    /** How many of the log's entries it has passed. */
    int applied;

    long allowance = Long.MAX_VALUE / 4;

    long heldBackBytes;
    long mostHeldBackBytes = Long.MAX_VALUE;
    LocalFiles sharedFiles = _ -> Optional.empty();

    /** If null, no seed is written. */
    @Nullable
    Splits splits;

    private final Path directory;
    private final Origin origin;
    private final Log log;
    private final RandomGenerator random;
    private ShardFiles files;
    private @Nullable Snapshot snapshot;
    private int snapshots;
    private int firstKeptDay;

    SimulatedCopy(Path directory, Origin origin, Log log, RandomGenerator random) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.origin = origin;
        this.log = log;
        this.random = random;
        committed = Committed.empty(GENESIS, origin, origin.shards().getFirst());
        files = loadFiles();
        judging = newJudging();
    }

    /** Returns what the entry led to, if it was applied. */
    Optional<Committed.Outcome> apply(byte[] bytes) {
        JudgedEntry entry = JudgedEntry.decode(bytes);
        Optional<Committed.Outcome> outcome = committed.apply(entry);
        outcome.ifPresent(led -> {
            Runnable handOver =
                    led.child() == null ? () -> {} : splitOff(led.child().state());
            led.effects().forEach(part -> files.append(part.day(), part.calibration(), part.effects()));
            Commit commit = committed.commit(files.reading());
            Judging present = judging;
            mailbox.add(() -> {
                handOver.run();
                present.applied(entry, commit);
            });
            keepFrom(committed.standing().firstKeptDay());
        });
        return outcome;
    }

    /** Becomes a copy of the child that begins with that seed. */
    void beginFrom(Snapshot seed) throws IOException {
        snapshot = seed;
        crash();
    }

    void keepFrom(int day) {
        firstKeptDay = Math.max(firstKeptDay, day);
    }

    void tendFiles() throws IOException {
        files.eraseBefore(firstKeptDay);
        var _ = files.work();
        Commit commit = committed.commit(files.reading());
        Judging present = judging;
        mailbox.add(() -> present.filesChanged(commit));
    }

    void takeSnapshot() throws IOException {
        Path next = write(files.range());
        if (snapshot != null) {
            Directories.deleteTree(snapshot.directory);
        }
        snapshot = new Snapshot(next, committed.encode(), applied);
    }

    /** It starts again from its last snapshot, and has forgotten all else. Its requests are never answered. */
    void crash() throws IOException {
        close();
        committed = snapshot == null
                ? Committed.empty(GENESIS, origin, origin.shards().getFirst())
                : Committed.decode(GENESIS, snapshot.committed);
        applied = snapshot == null ? 0 : snapshot.applied;
        files = loadFiles();
        firstKeptDay = files.firstKeptDay();
        judging = newJudging();
    }

    @Override
    public void close() {
        judging.close();
        while (!reads.isEmpty() || !mailbox.isEmpty()) {
            (reads.isEmpty() ? mailbox.removeFirst() : reads.removeFirst()).run();
        }
        files.close();
    }

    private Path write(HashRange part) throws IOException {
        Path next = Files.createDirectory(directory.resolve("snapshot-" + ++snapshots));
        try (Capture capture = files.capture(part)) {
            capture.writeInto(next);
        }
        Manifest.seal(next);
        return next;
    }

    /** Returns the judging thread's part. */
    private Runnable splitOff(Committed child) {
        HashRange range = child.standing().range();
        Snapshot seed;
        try {
            seed = splits == null ? null : new Snapshot(write(range), child.encode(), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        files.narrowTo(committed.standing().range());
        Judging present = judging;
        return () -> {
            try (var slots = new SplitSlots()) {
                present.handOver(range, slots);
                if (seed != null) {
                    splits.childBorn(seed, slots);
                }
            }
        };
    }

    private ShardFiles loadFiles() throws IOException {
        Path folder = directory.resolve("listeners");
        return snapshot == null
                ? ShardFiles.empty(
                        Environment.SYSTEM, folder, committed.standing().range(), LedgerLimits.TINY.files())
                : ShardFiles.restore(
                        Environment.SYSTEM,
                        folder,
                        Objects.requireNonNull(snapshot).directory,
                        LedgerLimits.TINY.files());
    }

    private Judging newJudging() {
        return new Judging(
                GENESIS.countKey(), new Node(), LedgerLimits.TINY.judging(), committed.commit(files.reading()));
    }

    private final class Node implements Host {
        @Override
        public void propose(Position position, byte[] entry) {
            log.propose(SimulatedCopy.this, position, entry);
        }

        @Override
        public void heldBack(long moreBytes) {
            heldBackBytes += moreBytes;
        }

        @Override
        public boolean holdsBackTooMuch() {
            return heldBackBytes > mostHeldBackBytes;
        }

        @Override
        public void start(Task task, Task.Kind kind) {
            reads.add(() -> {
                task.run();
                mailbox.add(task::finish);
            });
        }

        @Override
        public void filesFailed(IOException cause) {
            throw new AssertionError("no file was damaged", cause);
        }

        @Override
        public int firstKeptDay() {
            return firstKeptDay;
        }

        @Override
        public long slotAllowance() {
            return allowance;
        }

        @Override
        public void findOlderIds(EventColumns events, int[] countedMinutes) {
            Arrays.fill(countedMinutes, -1);
        }

        @Override
        public FrozenCatalogues catalogues() {
            return new FrozenCatalogues(id -> sharedFiles.content(id));
        }

        @Override
        public long randomLong() {
            return random.nextLong();
        }
    }
}
