package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.admin.FailedAudit;
import hushcount.server.catalogue.FrozenCatalogues;
import hushcount.server.identity.Genesis;
import hushcount.server.ledger.Inheritances.Inheritance;
import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.ledger.leader.Heirs;
import hushcount.server.ledger.leader.Proposer;
import hushcount.server.ledger.protocol.AppliedPositions;
import hushcount.server.ledger.protocol.Committed;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.protocol.MismatchException;
import hushcount.server.ledger.protocol.SplitSlots;
import hushcount.server.ledger.slot.AuditException;
import hushcount.server.ledger.state.Standing;
import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.NotLeaderException;
import hushcount.server.raft.Replica;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.shuffle.outbox.Chunk;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.Origin;
import hushcount.wire.EventColumns;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a copy of a shard to Raft and the disk. Applying an entry takes its effects to the files and its rows
 * to the outbox. A snapshot is the small {@link Committed} state and hard links to those files, so loading reads next to
 * nothing, and slots are opened afterwards as they are needed.
 */
sealed class LedgerMachine implements ReplicatedMachine, ErasableEntries, AutoCloseable permits UpgradingMachine {
    private static final String STATE_FILE = "committed";
    private static final FileFormat STATE_FORMAT = new FileFormat("HCLS", 1);
    private static final byte[] APPLIED = {1};
    static final byte[] NOT_APPLIED = {};
    /** Slots of this size are opened, or audited, in about a tenth of a second. */
    private static final long SMALL_SHARD_BYTES = 16 << 20;

    /** By then a child has its leader, and the node has divided its memory with the child's slots in view. */
    private static final Duration INHERITED_ALLOWANCE_FOR = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(LedgerMachine.class);

    /** What the machine needs of its node. None of these may wait for the machine. */
    interface Surroundings {
        /** Whether another node's snapshot of that size may be copied. Its room on the disk is kept until the copy has ended. */
        boolean admitsCopy(int shard, long bytes, long replacedBytes);

        void noteCopied(int shard, long bytes);

        void copyEnded(int shard);

        /** See {@link LoadOrder}. */
        boolean loadsLater(int shard);

        /** See {@link LedgerService#isBusyWithLeads}. */
        boolean isBusyWithLeads();

        void chunkAdded();

        /** The standing shows a new seal, whose sum a release waits for. */
        void sealed();

        void mayLead();

        /** There may be work for {@link #tendFiles}. */
        void filesGrew();

        /** Whether the effects that the node's copies have yet to write take more than their share of the heap. */
        boolean hasTooMuchUnwritten();

        /** See {@link hushcount.server.ledger.protocol.Host#allowanceAhead}. */
        long allowanceAhead(int shard);

        FrozenCatalogues catalogues();

        /** The log and the last snapshot hold listeners whose day is over. */
        void listenersDropped(int shard);

        void auditFailed(FailedAudit failure);

        /** Takes over a directory with the first snapshot of a new shard, durably. */
        void childBorn(int child, Path snapshot) throws IOException;

        /** See {@link ComingLeads}. */
        boolean succeedsLeader(int child);

        /** Whether this node is about to lead other new children, for which producers wait, and only follows this one. */
        boolean leadsAnotherChildFirst(int child);
    }

    /** @param directory scratch, on the same file system as Raft's snapshots */
    record Setting(
            Environment env,
            Genesis genesis,
            Origin origin,
            int shard,
            Path directory,
            Surroundings surroundings,
            JudgingThreads threads,
            LedgerLimits limits) {
        /** Empty for a shard that was split from another. */
        Optional<Origin.Shard> firstShard() {
            return origin.shards().stream().filter(first -> first.id() == shard).findFirst();
        }
    }

    /** All that a load makes, and the next one replaces. */
    private record Loaded(
            Committed committed, ShardFiles files, ShardJudge judge, AuditRounds rounds, SealAudit seals) {}

    private record InheritedAllowance(long bytes, long untilNanos) {}

    final Setting setting;
    final AppliedPositions positions = new AppliedPositions();

    private final int shard;
    private final Surroundings surroundings;
    private final Outbox outbox;
    private final AtomicInteger firstKeptDay = new AtomicInteger();

    /** Earlier days are over for the whole shard, and not only by this node's guess. */
    private final AtomicInteger agreedFirstDay = new AtomicInteger();
    /** Guards the committed state, and keeps the commits that the judge is given in their order. */
    private final Lock lock = new ReentrantLock();

    private final AtomicLong bytesSinceSnapshot = new AtomicLong();

    private volatile @Nullable Replica replica;
    private volatile @Nullable Loaded loaded;
    private volatile @Nullable Standing standing;
    private volatile long fenceFloor;
    /** Too little for any slot, until the node first divides its memory. */
    private volatile long slotAllowance = 1;

    private volatile InheritedAllowance inheritedAllowance = new InheritedAllowance(0, 0);

    private volatile boolean areSlotsAwaited;
    private volatile boolean lacksDisk;
    /** What another thread has found wrong with the loaded state. */
    private volatile @Nullable IOException failure;
    /** Loading again cannot mend this, since the log itself takes a listener over the caps. */
    private volatile @Nullable AuditException failedAudit;

    LedgerMachine(Setting setting) {
        this.setting = setting;
        shard = setting.shard;
        surroundings = setting.surroundings;
        outbox = new Outbox(setting.env, setting.directory.resolve("outbox"));
    }

    /** How a leader logs through this machine, which that replica feeds. */
    Proposer.Log logOn(Replica feeding) {
        replica = feeding;
        return entry -> Optional.ofNullable(loaded)
                .map(state -> state.judge.submit(entry))
                .orElseGet(this::notLeader);
    }

    boolean beginsAt(Origin other) {
        return setting.origin.firstMinute() == other.firstMinute();
    }

    Outbox outbox() {
        return outbox;
    }

    /** Null while the machine has no state. */
    @Nullable
    Standing standing() {
        return standing;
    }

    /** No batch with a lower try number is judged. */
    long fenceFloor() {
        return fenceFloor;
    }

    /** The memory that listeners take now. */
    long listenerBytes() {
        return slotBytes();
    }

    /** The memory that they would take if this copy led. */
    long neededBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.judge.neededBytes();
    }

    /** What its listeners' files take. */
    long diskBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.files.diskBytes();
    }

    /** About what the next snapshot will write. */
    long imageBytes() {
        return unwrittenBytes();
    }

    /** Of the entries that a start would have to apply again. */
    long bytesSinceSnapshot() {
        return bytesSinceSnapshot.get();
    }

    /** The effects that are only in the heap. */
    final long unwrittenBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.files.pendingBytes();
    }

    CopyBacklog backlog(long unappliedBytes) {
        Loaded state = loaded;
        return state == null
                ? CopyBacklog.NONE
                : new CopyBacklog(
                        unappliedBytes,
                        state.files.pendingBytes(),
                        state.files.overdueBytes(),
                        state.judge.neededBytes());
    }

    long slotBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.judge.slotBytes();
    }

    /** The part of {@link #slotBytes} that the process's footprint does not show yet. */
    long promisedBytes() {
        Loaded state = loaded;
        return state == null ? 0 : state.judge.promisedBytes();
    }

    boolean hasAllowance() {
        return slotAllowance > 0;
    }

    /** Whether its allowance is too small for all of its slots. */
    boolean lacksMemory() {
        return neededBytes() > slotAllowance;
    }

    /** Whether events would notice the time that its slots take to open. */
    boolean isLarge() {
        Loaded state = loaded;
        return state != null && state.judge.neededBytes() > SMALL_SHARD_BYTES;
    }

    Heirs.Warmth warmth() {
        Loaded state = loaded;
        if (state != null && hasAllowance() && !state.judge.isWarm()) {
            return Heirs.Warmth.WARMING;
        }
        if (!isLarge()) {
            return Heirs.Warmth.SMALL;
        }
        return hasAllowance() ? Heirs.Warmth.WARM : Heirs.Warmth.COLD;
    }

    /** Sets the memory that open slots may take. A new child keeps that of its parent's slots for a moment. */
    synchronized void allow(long share) {
        Loaded state = loaded;
        InheritedAllowance inherited = inheritedAllowance;
        long bytes = setting.env.nanoTime() - inherited.untilNanos < 0 ? Math.max(share, inherited.bytes) : share;
        boolean changed = bytes != slotAllowance;
        slotAllowance = bytes;
        if (state != null && changed) {
            state.judge.review();
        }
    }

    /** Whether events or a hand-over wait for its slots, which then open as urgently as verdicts are given. */
    void setSlotsAwaited(boolean awaited) {
        areSlotsAwaited = awaited;
    }

    /** See {@link ShardFiles#sizeTails}. */
    void sizeTails(double roomToGrow, double quickTailShare) {
        Loaded state = loaded;
        if (state != null) {
            state.files.sizeTails(roomToGrow, quickTailShare);
        }
    }

    /** See {@link Horizon#firstKeptDay}. */
    void keepFrom(int day) {
        Loaded state = loaded;
        if (firstKeptDay.getAndAccumulate(day, Math::max) < day && state != null) {
            state.judge.review();
            surroundings.filesGrew();
        }
    }

    /** The same for a day that the shard may log. */
    void agreeOn(int day) {
        agreedFirstDay.accumulateAndGet(day, Math::max);
        keepFrom(day);
    }

    int firstKeptDay() {
        return firstKeptDay.get();
    }

    /** The first day of which it has listeners, or else the largest number. */
    final int oldestDay() {
        Loaded state = loaded;
        return state == null
                ? Integer.MAX_VALUE
                : state.files.days().stream().findFirst().orElse(Integer.MAX_VALUE);
    }

    int agreedFirstDay() {
        return agreedFirstDay.get();
    }

    /** Whether it has given up a day that is not known to be over. See {@link EarlyErasures}. */
    boolean hasErasedEarly() {
        return isLoaded() && firstKeptDay.get() > agreedFirstDay.get();
    }

    /** The first day that may not be erased yet, since it is kept or awaits its last audit. Only the files' upkeep may ask. */
    int firstDayToSpare() {
        Loaded state = loaded;
        int kept = firstKeptDay.get();
        return state == null || failedAudit != null ? kept : Math.min(kept, state.rounds.firstUnauditedDay());
    }

    /** Takes one step of the files' upkeep, on the one thread that does so, and returns whether there may be more. */
    boolean tendFiles() throws IOException {
        Loaded state = loaded;
        if (state == null) {
            return false;
        }
        try {
            int kept = firstDayToSpare();
            boolean erases = state.files.days().stream().anyMatch(day -> day < kept);
            state.files.eraseBefore(kept);
            UpkeepTurn.Step due =
                    surroundings.isBusyWithLeads() ? state.files::workWithoutCheckpoints : state.files::work;
            if (erases) {
                surroundings.listenersDropped(shard);
            } else if (failedAudit != null) {
                return false;
            } else if (kept < firstKeptDay.get() || !setting.threads.upkeepTurn.take(due)) {
                Standing now = standing;
                return now != null && state.rounds.step(now.openMinute(), firstKeptDay.get());
            }
        } catch (IOException e) {
            takeFailure(state, e);
            if (e instanceof DamagedFileException) {
                return false;
            }
        }
        tellOfFiles(state);
        return true;
    }

    /** No release may have that minute or a later one by this copy's word. Ask for the standing first. */
    int firstUnauditedMinute(int firstUnagreedMinute) {
        Loaded state = loaded;
        return state == null ? Integer.MAX_VALUE : state.seals.firstUnauditedMinute(firstUnagreedMinute);
    }

    /** Audits what a release waits for, on the one thread that does so, and returns whether that has freed a seal. */
    boolean auditSeals(int firstUnagreedMinute) throws IOException {
        Loaded state = loaded;
        Standing now = standing;
        if (state == null || now == null || failedAudit != null) {
            return false;
        }
        try {
            return state.seals.catchUp(firstUnagreedMinute, now.openMinute());
        } catch (IOException e) {
            takeFailure(state, e);
            return false;
        }
    }

    private void takeFailure(Loaded state, IOException cause) throws IOException {
        if (cause instanceof AuditException finding) {
            failAudit(finding);
        } else if (cause instanceof DamagedFileException) {
            fail(state.files, cause);
        } else if (state.equals(loaded)) {
            throw cause;
        }
    }

    @Override
    public byte[] apply(long index, byte[] bytes) throws IOException {
        workOffDebt(current());
        lock.lock();
        try {
            check();
            Loaded state = current();
            bytesSinceSnapshot.addAndGet(bytes.length);
            JudgedEntry entry = JudgedEntry.decode(bytes);
            Standing before = state.committed.standing();
            Optional<Committed.Outcome> outcome = state.committed.apply(
                    entry, file -> surroundings.catalogues().priceTables().priceTable(file));
            if (outcome.isEmpty()) {
                return NOT_APPLIED;
            }
            positions.apply(entry.position());
            handOn(state, outcome.get());
            int heapBytes = bytes.length
                    + entry.days().stream()
                            .mapToInt(JudgedEntry.DayPart::effectBytes)
                            .sum();
            state.judge.applied(entry, heapBytes, state.committed.commit(state.files.reading()));
            if (before.forgetsDayBy(state.committed.standing())) {
                surroundings.listenersDropped(shard);
            }
            agreeOn(state.committed.standing().firstKeptDay());
            return APPLIED;
        } catch (MismatchException e) {
            AuditException mismatch = new AuditException(String.valueOf(e.getMessage()));
            failAudit(mismatch);
            throw mismatch;
        } catch (IOException | RuntimeException | Error e) {
            failure = new IOException("ledger " + shard + " could not apply an entry", e);
            throw e;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public List<Part> erasablePartsOf(byte[] entry) {
        return !JudgedEntry.isOne(entry)
                ? List.of()
                : JudgedEntry.packsIn(entry).stream()
                        .map(packs -> new Part(packs.day(), packs.offset(), packs.length()))
                        .toList();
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
    public long bytesSparedByWaiting() {
        return outbox.bytesAwaitingTrim();
    }

    @Override
    public boolean isStateFile(Path file) {
        return ShardFiles.isStoredFile(file);
    }

    @Override
    public boolean checksAsItReads(Path file) {
        return isStateFile(file) || Outbox.isSegment(file);
    }

    @Override
    public Remainder snapshot(Path snapshot) throws IOException {
        lock.lock();
        try {
            check();
            Loaded state = current();
            bytesSinceSnapshot.set(0);
            Remainder rows = linkOutbox(snapshot);
            byte[] committed = state.committed.encode();
            Capture capture = state.files.capture(state.files.range());
            return () -> {
                write(committed, capture, snapshot);
                rows.write();
            };
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void restore(Path snapshot) throws IOException {
        close();
        load(snapshot);
    }

    /** A shard that was split from another stays without state until it gets a snapshot. */
    @Override
    public void reset() throws IOException {
        close();
        Optional<Committed> first =
                setting.firstShard().map(own -> Committed.empty(setting.genesis, setting.origin, own));
        if (first.isPresent()) {
            outbox.restart(first.get().end(), null);
            takeOver(first.get());
        }
    }

    @Override
    public boolean loadsLater() {
        return setting.threads.inheritances.areLeftFor(shard)
                ? surroundings.leadsAnotherChildFirst(shard)
                : !succeedsLeader() && surroundings.loadsLater(shard);
    }

    @Override
    public boolean succeedsLeader() {
        return surroundings.succeedsLeader(shard);
    }

    @Override
    public boolean checksLater() {
        return surroundings.isBusyWithLeads();
    }

    @Override
    public boolean mayCopy(long bytes, long replacedBytes) {
        lacksDisk = !surroundings.admitsCopy(shard, bytes, replacedBytes);
        return !lacksDisk;
    }

    @Override
    public void noteCopied(long bytes) {
        surroundings.noteCopied(shard, bytes);
    }

    @Override
    public void copyEnded() {
        surroundings.copyEnded(shard);
    }

    /** Whether the last snapshot that was offered did not fit on the disk. */
    boolean lacksDisk() {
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
            bytesSinceSnapshot.set(0);
            if (state != null) {
                state.judge.close();
                state.files.close();
            }
            outbox.close();
            DayKeys.discard(setting.directory);
        } finally {
            lock.unlock();
        }
    }

    /** Whether the snapshot has a state of this kind. */
    static boolean isIn(Path snapshot) {
        return Files.exists(snapshot.resolve(STATE_FILE));
    }

    final boolean isLoaded() {
        return loaded != null;
    }

    /** Whether it has the first state of a shard that began empty. Only the applying thread may ask. */
    final boolean isBlank() {
        Loaded state = loaded;
        return state != null && state.committed.isBlank();
    }

    final void load(Path snapshot) throws IOException {
        Committed committed;
        try (var in = new ChecksummedInput(snapshot.resolve(STATE_FILE), STATE_FORMAT)) {
            committed = Committed.decode(setting.genesis, in.readSized());
        }
        ShardFiles files = ShardFiles.restore(
                setting.env,
                listenersFolder(),
                snapshot,
                setting.limits.files(),
                setting.threads.inheritances.runsFor(shard));
        outbox.restart(committed.end(), snapshot);
        begin(committed, files, inherit(snapshot));
    }

    /** Goes on from that state without any listeners. The outbox must end where the state does. */
    final void takeOver(Committed committed) throws IOException {
        HashRange range = committed.standing().range();
        begin(committed, ShardFiles.empty(setting.env, listenersFolder(), range, setting.limits.files()), noSlots());
    }

    /** See {@link hushcount.server.ledger.protocol.Host#findOlderIds}. */
    void findOlderIds(EventColumns events, int[] countedMinutes) {
        Arrays.fill(countedMinutes, -1);
    }

    /** Comes before a child's first snapshot is handed to Raft. */
    void addToSeed(Path seed) throws IOException {}

    final Remainder linkOutbox(Path snapshot) throws IOException {

        // A failure restarts the replica, which then finds its last snapshot damaged and is refilled.
        return outbox.linkInto(snapshot)::vouch;
    }

    /** Takes an entry's chunks to the outbox, and shows other threads how far the shard has come. */
    final void handOn(List<Chunk> chunks, Standing now, long floor) throws IOException {
        for (Chunk chunk : chunks) {
            outbox.append(chunk);
            surroundings.chunkAdded();
        }
        publish(now, floor);
        if (chunks.stream().anyMatch(chunk -> chunk.header().isSeal())) {
            surroundings.sealed();
        }
    }

    final void publish(Standing now, long floor) {
        fenceFloor = floor;
        standing = now;
    }

    final Path newSeed() throws IOException {
        Path seed = setting.directory.resolve("child");
        Directories.deleteTree(seed);
        return Files.createDirectories(seed);
    }

    private CompletableFuture<SplitSlots> inherit(Path snapshot) throws IOException {
        Inheritance left = setting.threads
                .inheritances
                .claim(shard, Capture.listingIn(snapshot))
                .orElse(null);
        if (left == null) {
            return noSlots();
        }
        inheritedAllowance =
                new InheritedAllowance(left.slotBytes(), setting.env.nanoTime() + INHERITED_ALLOWANCE_FOR.toNanos());
        allow(slotAllowance);
        return left.slots();
    }

    private static CompletableFuture<SplitSlots> noSlots() {
        return CompletableFuture.completedFuture(new SplitSlots());
    }

    private void begin(Committed committed, ShardFiles files, CompletableFuture<SplitSlots> inherited) {
        agreeOn(committed.standing().firstKeptDay());
        keepFrom(files.firstKeptDay());
        var judge = new ShardJudge(
                setting.env,
                setting.genesis,
                shard,
                new Owner(files),
                setting.threads,
                setting.limits.judging(),
                committed.commit(files.reading()),
                inherited);
        positions.load(committed.position());
        loaded = new Loaded(committed, files, judge, new AuditRounds(files), new SealAudit(files, SMALL_SHARD_BYTES));
        publish(committed.standing(), committed.fenceFloor());
        judge.review();
        surroundings.filesGrew();
    }

    /**
     * Leaders slow down only for the followers that a majority needs. So a copy whose upkeep is far behind does that work before
     * it applies more, and the entries wait in its log instead of its heap.
     */
    private void workOffDebt(Loaded state) {
        try {
            boolean mustWrite =
                    state.files.pendingBytes() >= setting.limits.files().runBytes() / 4
                            && surroundings.hasTooMuchUnwritten();
            if (mustWrite) {
                state.files.writePending();
            }
            if (backlog(0).hasOutrunUpkeep()) {
                setting.threads.upkeepTurn.takeUrgently(state.files::work);
            }
        } catch (IOException e) {
            LOG.debug("Ledger {} leaves a failed step to its upkeep, which will meet the same failure", shard, e);
        }
    }

    /** The rows go first, since a release waits for a seal. */
    private void handOn(Loaded state, Committed.Outcome outcome) throws IOException {
        handOn(outcome.chunks(), state.committed.standing(), state.committed.fenceFloor());
        if (outcome.firstWholeDay() > 0) {
            keepFrom(outcome.firstWholeDay());
            state.files.eraseBefore(outcome.firstWholeDay());
        }
        if (outcome.child() != null) {
            splitOff(state, outcome.child());
        }
        for (Committed.DayEffects part : outcome.effects()) {
            state.files.append(part.day(), part.calibration(), part.effects());
            state.rounds.noteEffects(part.day());
            state.seals.noteEffects(part.day(), state.committed.standing().openMinute());
        }
        if (state.files.pendingBytes() >= setting.limits.files().runBytes()) {
            surroundings.filesGrew();
        }
    }

    /**
     * The child links to the same files and takes the open slots, so nothing is copied. Entries wait for this, or a snapshot of the
     * parent could pass the split while the child's state is not safe.
     */
    private void splitOff(Loaded state, Committed.Child child) throws IOException {
        Path seed = newSeed();
        addToSeed(seed);
        HashRange range = child.state().standing().range();
        write(child.state().encode(), state.files.capture(range), seed);
        // A leader that is short closes its upper slots first, and those are the child's.
        long openBytes = state.judge.slotBytes() - (lacksMemory() ? state.judge.neededBytes() / 2 : 0);
        var left = new Inheritance(
                Capture.listingIn(seed), state.files.openRuns(), new CompletableFuture<>(), openBytes, oldestDay());
        setting.threads.inheritances.leave(child.shard(), left);
        try {
            surroundings.childBorn(child.shard(), seed);
        } finally {
            // Last, or the judge would have the time to open those slots again before it hears of the split.
            state.judge.handOver(range, left.slots());
        }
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
            if (state.equals(loaded) && failure == null && failedAudit == null) {
                state.judge.filesChanged(state.committed.commit(state.files.reading()));
            }
        } finally {
            lock.unlock();
        }
    }

    private void failAudit(AuditException finding) {
        failedAudit = finding;
        surroundings.auditFailed(
                new FailedAudit(setting.origin.firstMinute(), shard, String.valueOf(finding.getMessage())));
    }

    private void fail(ShardFiles files, IOException cause) {
        Loaded state = loaded;
        if (state != null && state.files.equals(files)) {
            failure = cause;
        }
    }

    private Loaded current() throws IOException {
        return Optional.ofNullable(loaded).orElseThrow(() -> new IOException("ledger " + shard + " has no state here"));
    }

    private Path listenersFolder() {
        return setting.directory.resolve("listeners");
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
            Loaded state = loaded;
            boolean isPresent = state != null && state.files.equals(files);
            return feeding == null || !isPresent
                    ? notLeader()
                    : feeding.propose(entry).thenApply(answer -> answer.length > 0);
        }

        @Override
        public long allowanceAhead() {
            return setting.surroundings.allowanceAhead(shard);
        }

        @Override
        public int firstKeptDay() {
            return firstKeptDay.get();
        }

        @Override
        public int agreedFirstDay() {
            return agreedFirstDay.get();
        }

        @Override
        public boolean areSlotsAwaited() {
            return areSlotsAwaited;
        }

        @Override
        public long slotAllowance() {
            return slotAllowance;
        }

        @Override
        public void findOlderIds(EventColumns events, int[] countedMinutes) {
            LedgerMachine.this.findOlderIds(events, countedMinutes);
        }

        @Override
        public FrozenCatalogues catalogues() {
            return surroundings.catalogues();
        }

        @Override
        public void failed(IOException cause) {
            fail(files, cause);
        }
    }
}
