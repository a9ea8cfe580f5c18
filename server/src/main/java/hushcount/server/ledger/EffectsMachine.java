package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.slot.AuditException;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.Manifest;
import hushcount.server.view.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Joins a shard whose leader alone judges to Raft and the disk. Applying an entry takes its effects to the files and its rows
 * to the outbox. A snapshot is the small {@link Committed} state and hard links to those files, so loading reads next to
 * nothing, and slots are opened afterwards as they are needed.
 */
final class EffectsMachine implements ShardMachine {
    private static final String STATE_FILE = "committed";
    private static final FileFormat STATE_FORMAT = new FileFormat("HCLS", 1);
    private static final byte[] APPLIED = {1};
    private static final byte[] NOT_APPLIED = {};

    /** What the machine needs of its node. None of these may wait for the machine. */
    interface Surroundings extends SnapshotRoom {
        void chunkAdded();

        /** The standing shows a new seal, whose sum a release waits for. */
        void sealed();

        void mayLead();

        /** There may be work for {@link #tendFiles}. */
        void filesGrew();

        /** The log and the last snapshot hold listeners whose day is over. */
        void listenersDropped(int shard);

        /** Takes over a directory with the first snapshot of a new shard, durably. */
        void childBorn(int child, Path snapshot) throws IOException;
    }

    /** All that a load makes, and the next one replaces. */
    private record Loaded(Committed committed, ShardFiles files, ShardJudge judge) {}

    private final Environment env;
    private final Genesis genesis;
    private final Origin origin;
    private final int shard;
    private final Path directory;
    private final Surroundings surroundings;
    private final JudgingThreads threads;
    private final LedgerLimits limits;
    private final Outbox outbox;
    private final AtomicInteger firstKeptDay = new AtomicInteger();
    /** Guards the committed state, and keeps the commits that the judge is given in their order. */
    private final Lock lock = new ReentrantLock();

    private volatile @Nullable Replica replica;
    private volatile @Nullable Loaded loaded;
    private volatile @Nullable Standing standing;
    private volatile long fenceFloor;
    private volatile long slotAllowance;
    private volatile boolean lacksDisk;
    /** What another thread has found wrong with the loaded state. */
    private volatile @Nullable IOException failure;
    /** Loading again cannot mend this, since the log itself takes a listener over the caps. */
    private volatile @Nullable AuditException failedAudit;

    EffectsMachine(
            Environment env,
            Genesis genesis,
            Origin origin,
            int shard,
            Path directory,
            Surroundings surroundings,
            JudgingThreads threads,
            LedgerLimits limits) {
        this.env = env;
        this.genesis = genesis;
        this.origin = origin;
        this.shard = shard;
        this.directory = directory;
        this.surroundings = surroundings;
        this.threads = threads;
        this.limits = limits;
        this.outbox = new Outbox(env, directory.resolve("outbox"));
    }

    @Override
    public Proposer.Log logOn(Replica feeding) {
        replica = feeding;
        return entry -> Optional.ofNullable(loaded)
                .map(state -> state.judge.submit(entry))
                .orElseGet(this::notLeader);
    }

    @Override
    public boolean beginsAt(Origin other) {
        return origin.firstMinute() == other.firstMinute();
    }

    @Override
    public Outbox outbox() {
        return outbox;
    }

    @Override
    public @Nullable Standing standing() {
        return standing;
    }

    @Override
    public long fenceFloor() {
        return fenceFloor;
    }

    @Override
    public long listenerBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.judge.slotBytes();
    }

    @Override
    public long neededBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.judge.neededBytes();
    }

    @Override
    public long imageBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.files.pendingBytes();
    }

    @Override
    public boolean isBehind() {
        Loaded state = loaded;
        return state != null && limits.isBehind(state.files, state.judge.neededBytes());
    }

    boolean isWarm() {
        return slotAllowance > 0;
    }

    /** Sets the memory that open slots may take. */
    void allow(long bytes) {
        Loaded state = loaded;
        boolean changed = bytes != slotAllowance;
        slotAllowance = bytes;
        if (state != null && changed) {
            state.judge.review();
        }
    }

    @Override
    public void keepFrom(int day) {
        Loaded state = loaded;
        if (firstKeptDay.getAndAccumulate(day, Math::max) < day && state != null) {
            state.judge.review();
            surroundings.filesGrew();
        }
    }

    /** Takes one step of the files' upkeep, on the one thread that does so, and returns whether there may be more. */
    boolean tendFiles() throws IOException {
        Loaded state = loaded;
        if (state == null) {
            return false;
        }
        try {
            int kept = firstKeptDay.get();
            boolean erases = state.files.days().stream().anyMatch(day -> day < kept);
            state.files.eraseBefore(kept);
            if (erases) {
                surroundings.listenersDropped(shard);
            } else if (!state.files.work()) {
                return false;
            }
        } catch (AuditException e) {
            failedAudit = e;
            return false;
        } catch (DamagedFileException e) {
            fail(state.files, e);
            return false;
        } catch (IOException e) {
            if (state.equals(loaded)) {
                throw e;
            }
        }
        tellOfFiles(state);
        return true;
    }

    @Override
    public byte[] apply(long index, byte[] bytes) throws IOException {
        lock.lock();
        try {
            check();
            Loaded state = current();
            JudgedEntry entry = JudgedEntry.decode(bytes);
            Standing before = state.committed.standing();
            Optional<Committed.Outcome> outcome = state.committed.apply(entry);
            if (outcome.isEmpty()) {
                return NOT_APPLIED;
            }
            handOn(state, outcome.get());
            state.judge.applied(entry, bytes.length, state.committed.commit(state.files.reading()));
            if (before.forgetsDayBy(state.committed.standing())) {
                surroundings.listenersDropped(shard);
            }
            keepFrom(state.committed.standing().firstKeptDay());
            return APPLIED;
        } catch (IOException | RuntimeException | Error e) {
            failure = new IOException("ledger " + shard + " could not apply an entry", e);
            throw e;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void check() throws IOException {
        IOException found = failedAudit != null ? failedAudit : failure;
        if (found != null) {
            throw found;
        }
    }

    @Override
    public boolean keepsStateInFiles() {
        return true;
    }

    @Override
    public Remainder snapshot(Path snapshot) throws IOException {
        lock.lock();
        try {
            check();
            Loaded state = current();
            List<Path> inherited = outbox.linkInto(snapshot);
            byte[] committed = state.committed.encode();
            Capture capture = state.files.capture(state.files.range());
            return () -> {
                write(committed, capture, snapshot);
                // A failure restarts the replica, which then finds its last snapshot damaged and is refilled.
                for (Path file : inherited) {
                    Manifest.verifyVouched(file);
                }
            };
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void restore(Path snapshot) throws IOException {
        lock.lock();
        try {
            close();
            Committed committed;
            try (var in = new ChecksummedInput(snapshot.resolve(STATE_FILE), STATE_FORMAT)) {
                committed = Committed.decode(genesis, in.readSized());
            }
            ShardFiles files = ShardFiles.restore(env, listenersFolder(), snapshot, limits.files());
            outbox.restart(committed.end(), snapshot);
            begin(committed, files);
        } finally {
            lock.unlock();
        }
    }

    /** A shard that was split from another stays without state until it gets a snapshot. */
    @Override
    public void reset() throws IOException {
        lock.lock();
        try {
            close();
            for (Origin.Shard first : origin.shards()) {
                if (first.id() == shard) {
                    Committed committed = Committed.empty(genesis, origin, first);
                    outbox.restart(committed.end(), null);
                    begin(committed, ShardFiles.empty(env, listenersFolder(), first.range(), limits.files()));
                }
            }
        } finally {
            lock.unlock();
        }
    }

    @Override
    public boolean mayCopy(long bytes, long replacedBytes) {
        lacksDisk = !surroundings.admitsCopy(shard, bytes, replacedBytes);
        return !lacksDisk;
    }

    @Override
    public void copyEnded() {
        surroundings.copyEnded(shard);
    }

    @Override
    public boolean lacksDisk() {
        return lacksDisk;
    }

    @Override
    public void mayLead() {
        surroundings.mayLead();
    }

    @Override
    public void close() throws IOException {
        lock.lock();
        try {
            Loaded state = loaded;
            loaded = null;
            standing = null;
            failure = null;
            if (state != null) {
                state.judge.close();
                state.files.close();
            }
            outbox.close();
            ShardFiles.discard(directory);
        } finally {
            lock.unlock();
        }
    }

    private void begin(Committed committed, ShardFiles files) {
        firstKeptDay.accumulateAndGet(Math.max(files.firstKeptDay(), committed.standing().firstKeptDay()), Math::max);
        var judge = new ShardJudge(
                env, genesis, shard, new Owner(files), threads, limits.judging(), committed.commit(files.reading()));
        loaded = new Loaded(committed, files, judge);
        publish(committed);
        judge.review();
        surroundings.filesGrew();
    }

    /** The rows go first, since a release waits for a seal. */
    private void handOn(Loaded state, Committed.Outcome outcome) throws IOException {
        for (Chunk chunk : outcome.chunks()) {
            outbox.append(chunk);
            surroundings.chunkAdded();
        }
        publish(state.committed);
        if (outcome.chunks().stream().anyMatch(chunk -> chunk.header().isSeal())) {
            surroundings.sealed();
        }
        if (outcome.child() != null) {
            splitOff(state, outcome.child());
        }
        outcome.effects().forEach(part -> state.files.append(part.day(), part.calibration(), part.effects()));
        if (state.files.pendingBytes() >= limits.files().runBytes()) {
            surroundings.filesGrew();
        }
    }

    /**
     * The child links to the same files, so nothing is copied. Entries wait for this, or a snapshot of the parent could pass the
     * split while the child's state is not safe.
     */
    private void splitOff(Loaded state, Committed.Child child) throws IOException {
        Path seed = directory.resolve("child");
        Directories.deleteTree(seed);
        Files.createDirectories(seed);
        write(child.state().encode(), state.files.capture(child.state().standing().range()), seed);
        surroundings.childBorn(child.shard(), seed);
        state.files.narrowTo(state.committed.standing().range());
    }

    /** Whoever adopts the snapshot syncs it. */
    private static void write(byte[] committed, Capture capture, Path snapshot) throws IOException {
        try (capture;
                var out = new ChecksummedOutput(snapshot.resolve(STATE_FILE), STATE_FORMAT)) {
            capture.writeInto(snapshot);
            out.writeSized(committed);
            out.commitUnsynced();
        }
    }

    /** After an entry has failed halfway, the files and the committed state no longer belong together. */
    private void tellOfFiles(Loaded state) {
        lock.lock();
        try {
            if (state.equals(loaded) && failure == null) {
                state.judge.filesChanged(state.committed.commit(state.files.reading()));
            }
        } finally {
            lock.unlock();
        }
    }

    private void fail(ShardFiles files, IOException cause) {
        Loaded state = loaded;
        if (state != null && state.files.equals(files)) {
            failure = cause;
        }
    }

    private void publish(Committed committed) {
        fenceFloor = committed.fenceFloor();
        standing = committed.standing();
    }

    private Loaded current() throws IOException {
        return Optional.ofNullable(loaded).orElseThrow(() -> new IOException("ledger " + shard + " has no state here"));
    }

    private Path listenersFolder() {
        return directory.resolve("listeners");
    }

    private <T> CompletableFuture<T> notLeader() {
        return CompletableFuture.failedFuture(new NotLeaderException(shard, Optional.empty()));
    }

    private final class Owner implements ShardJudge.Owner {
        private final ShardFiles files;

        Owner(ShardFiles files) {
            this.files = files;
        }

        @Override
        public CompletableFuture<Boolean> propose(byte[] entry) {
            Replica feeding = replica;
            return feeding == null ? notLeader() : feeding.propose(entry).thenApply(answer -> answer.length > 0);
        }

        @Override
        public int firstKeptDay() {
            return firstKeptDay.get();
        }

        @Override
        public long slotAllowance() {
            return slotAllowance;
        }

        @Override
        public void failed(IOException cause) {
            fail(files, cause);
        }
    }
}
