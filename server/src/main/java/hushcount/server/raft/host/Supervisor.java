package hushcount.server.raft.host;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.rpc.RpcException;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.fold.FoldElection;
import hushcount.server.raft.fold.Folding;
import hushcount.server.raft.gate.Testifier;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotFetcher;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.raft.run.RatisRun;
import hushcount.server.raft.run.ReplicaParts;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps one replica running. Every mishap has the same cure: stop Ratis, mend the files, start again
 * behind the gate, and load the machine. A snapshot from beyond the log is installed on the same path.
 */
final class Supervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Supervisor.class);
    private static final long SEED_POLL_MILLIS = 10;

    private record Imposition(List<String> voters, boolean mayLose, CompletableFuture<Void> done) {}

    private final ReplicaParts parts;
    private final ReplicaFiles files;
    private final ReplicatedMachine machine;
    private final SnapshotIntake intake;
    private final Folding folding;
    private final FoldElection election;
    private final RaftMetrics metrics;
    private final Testifier testifier;
    private final Thread thread;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final AtomicReference<@Nullable Imposition> override = new AtomicReference<>();
    private volatile GroupView view;
    private volatile boolean takesPart;
    private volatile @Nullable RatisRun run;
    private volatile @Nullable FileWatch watch;
    private volatile String problem = "starting";
    /** Until the first run, the files alone know how far the replica was. They are read once. */
    private boolean owesTestimonyFromFiles = true;

    Supervisor(
            ReplicaParts parts,
            ReplicatedMachine machine,
            GroupView view,
            SnapshotFetcher fetcher,
            RaftMetrics metrics) {
        this.parts = parts;
        this.files = parts.files();
        this.machine = machine;
        this.view = view;
        this.intake = new SnapshotIntake(parts, fetcher);
        this.folding = new Folding(parts);
        this.election = new FoldElection(parts, fetcher, folding);
        this.metrics = metrics;
        GroupLink link = parts.link();
        this.testifier = new Testifier(
                Environment.SYSTEM,
                link.self(),
                link.tuning(),
                link::testify,
                () -> run().flatMap(RatisRun::readableStanding).or(election()::testimony));
        this.thread = Thread.ofPlatform()
                .daemon()
                .name("raft-" + parts.link().groupId())
                .unstarted(this::supervise);
    }

    synchronized void start() {
        if (thread.getState() == Thread.State.NEW) {
            thread.start();
        }
    }

    /** Until the first call, a replica that was {@linkplain #start started} only loads. */
    synchronized void takePart(GroupView newView) {
        view = newView;
        takesPart = true;
        start();
    }

    @SuppressWarnings("ReferenceEquality") // The very machine that it has loaded.
    boolean wasMadeFor(List<String> members, ReplicatedMachine other) {
        return view.members().equals(members) && machine == other;
    }

    Optional<RatisRun> run() {
        return Optional.ofNullable(run).filter(RatisRun::isUp);
    }

    Testifier testifier() {
        return testifier;
    }

    FoldElection election() {
        return election;
    }

    /** Why there is no run. */
    String problem() {
        return problem;
    }

    /** See {@link FileWatch#problem}. */
    String damage() {
        return Optional.ofNullable(watch).map(FileWatch::problem).orElse("");
    }

    void checkFilesSoon() {
        Optional.ofNullable(watch).ifPresent(FileWatch::readSoon);
    }

    GroupView view() {
        return view;
    }

    /**
     * The operator's override: goes on from this replica's log, with these voters.
     *
     * @param mayLose whether it does so even if the files turn out to be damaged
     */
    CompletableFuture<Void> impose(List<String> voters, boolean mayLose) {
        var order = new Imposition(voters, mayLose, new CompletableFuture<>());
        var earlier = override.compareAndExchange(null, order);
        if (earlier == null) {
            return order.done();
        }
        return earlier.voters().equals(voters)
                ? earlier.done()
                : CompletableFuture.failedFuture(new IOException("another order is under way"));
    }

    void beginClosing() {
        closing.countDown();
    }

    void awaitClosed() {
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(
                    "interrupted while group " + parts.link().groupId() + " was closing", e);
        }
    }

    private void supervise() {
        Tuning tuning = parts.link().tuning();
        try {
            awaitSeed(tuning.patience());
            Duration pause = Duration.ZERO;
            Duration backOff = tuning.heartbeat();
            long failedNanos = System.nanoTime();
            while (!closing.await(pause.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    if (takesPart) {
                        testifier.offerIfUnheard(view.members());
                        step();
                    } else {
                        loadAhead();
                    }
                    run().ifPresent(RatisRun::resignIfFarFromAll);
                    boolean passesOnLead = run().filter(RatisRun::passOnLead).isPresent();
                    boolean mayBeAwaited = passesOnLead || !parts.gate().isOpen();
                    (mayBeAwaited ? Urgency.VERDICT : Urgency.BULK).adopt();
                    pause = tuning.electionTimeout().dividedBy(mayBeAwaited ? 8 : 2);
                    // A short run proves nothing. A replica that fails as soon as it leads would win every election,
                    // if it always came back before the others' time-outs.
                    if (System.nanoTime() - failedNanos > tuning.patience().toNanos()) {
                        backOff = tuning.heartbeat();
                    }
                } catch (IOException | RuntimeException | Error e) {
                    failed(e);
                    failedNanos = System.nanoTime();
                    pause = backOff;
                    backOff = Collections.min(
                            List.of(backOff.multipliedBy(2), tuning.patience().dividedBy(2)));
                }
            }
            snapshotBeforeStop();
            boolean wasSound = run().isPresent() && damage().isEmpty();
            stopRun();
            if (wasSound) {
                files.stateFileCheck().noteOrderlyStop();
            }
        } catch (IOException e) {
            LOGGER.debug(
                    "Group {} will check its files after the next start",
                    parts.link().groupId(),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        finishOverride(done -> done.completeExceptionally(new IOException("the replica was closed")));
    }

    private void snapshotBeforeStop() throws InterruptedException {
        RatisRun sound = run().filter(_ -> damage().isEmpty()).orElse(null);
        if (sound != null) {
            try {
                Urgency.VERDICT.adopt();
                parts.snapshotter().writeBeforeStop(sound);
            } catch (IOException | RuntimeException e) {
                LOGGER.debug(
                        "Group {} will replay its log after the next start",
                        parts.link().groupId(),
                        e);
                stopRun();
            }
        }
    }

    /** A child is listed once one copy of its parent has split. Starting here without the seed would cost a restart. */
    private void awaitSeed(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        while (parts.gate().awaitsOnlySeed() && !Files.exists(files.seed()) && System.nanoTime() < deadline) {
            if (closing.await(SEED_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
                return;
            }
        }
    }

    private void loadAhead() throws IOException, InterruptedException {
        if (run == null && !election.isUnderWay()) {
            startRun();
        }
        RatisRun current = run;
        if (current != null) {
            current.loader().load();
        }
    }

    private void step() throws IOException, InterruptedException {
        Imposition order = override.get();
        if (order != null) {
            obey(order);
        }
        if (run == null && !election.isUnderWay()) {
            startRun();
        }
        RatisRun current = run;
        if (current == null) {
            problem = election.step(view);
            return;
        }
        if (folding.isDue(current)) {
            fold();
            return;
        }
        if (current.closedAsRemoved()) {
            problem = "leaving the group";
            stopRun();
            return;
        }
        current.check();
        if (current.driver().decides()) {
            machine.check();
        }
        files.checkPresent();
        current.loader().load();
        if (current.lagsFarBehind()) {
            current.loader().fallBehind();
        }
        Optional<Path> snapshot = intake.step(current);
        if (snapshot.isPresent()) {
            problem = "installing a snapshot";
            stopRun();
            // The entries that it skips may have asked for one.
            files.markErasing();
            install(snapshot.get());
        } else {
            advanceGate(current);
            if (parts.gate().isOpen()) {
                current.standDuringChange();
            }
            parts.snapshotter().step(current);
            Objects.requireNonNull(watch).step();
        }
    }

    private void advanceGate(RatisRun current) throws IOException {
        if (parts.gate().advance(current::standing, current::lastSynced, view)) {
            current.allowElections();
        }
    }

    /** The group lacks a member meanwhile, so it is urgent. Ratis's threads get their urgency from this one, too. */
    private void startRun() throws IOException, InterruptedException {
        Urgency.VERDICT.adopt();
        try {
            recoverFiles();
            if (files.snapshotLabel().isFold()) {
                election.begin();
                return;
            }
            folding.awaitLeader();
            var started = new RatisRun(parts, machine, view);
            watch = new FileWatch(parts, started);
            owesTestimonyFromFiles = false;
            testifier.forgetLastRun();
            run = started;
            // All producers wait for a split's child, and a busy node would give the next steps no time.
            if (parts.gate().awaitsOnlySeed() && files.snapshotLabel().equals(SnapshotLabel.SEED)) {
                started.loader().load();
                advanceGate(started);
            }
        } finally {
            Urgency.BULK.adopt();
        }
    }

    private void recoverFiles() throws IOException {
        // A sole member that begins with its group has no past to lose.
        boolean beginsAlone = view.mayStartEmpty()
                && view.members().equals(List.of(parts.link().self()))
                && !Files.exists(files.directory());
        BooleanSupplier isSpare = () -> takesPart && SpareRule.isSpare(parts, view);
        // Nobody waits for a sole member's vote, and nobody could mend what it had begun to build on.
        long lastIndex =
                (view.members().size() == 1 ? files.recover(isSpare) : files.recoverQuickly(isSpare)).getIndex();
        // A split's child takes no events until it runs, so it saves the restart that a later seed needs.
        if (SnapshotLabel.checkedIndex(files.seed()) > lastIndex) {
            install(files.seed());
            // Reading it through would take long. The machine checks what it reads, and may not need to.
            files.recoverLog(isSpare);
        }
        if (beginsAlone) {
            files.markIntact();
        }
        parts.snapshotter().measureSnapshot();
    }

    private void stopRun() throws InterruptedException {
        election.end();
        intake.cancel();
        RatisRun stopping = run;
        if (stopping != null) {
            // A restore cannot be cut short, and the replica can go on voting until it ends.
            stopping.loader().pause();
            Urgency.VERDICT.adopt();
            run = null;
            ReplicaStanding reached = stopping.stop();
            parts.gate().close(reached);
            testifier.runEnded(reached, stopping.lastAcknowledged());
        }
    }

    private void install(Path snapshot) throws IOException {
        files.adopt(snapshot);
        metrics.snapshotsInstalled().inc();
    }

    private void fold() throws IOException, InterruptedException {
        problem = "joining the copies that an older release has folded";
        stopAndSaveFromMemory();
        // A fold may change without a run.
        testifier.forgetLastRun();
        folding.fold(files.recover(() -> SpareRule.isSpare(parts, view)));
    }

    private void obey(Imposition order) throws IOException, InterruptedException {
        stopAndSaveFromMemory();
        TermIndex last = files.recover(order::mayLose);
        if (!order.mayLose()) {
            files.requireIntact();
        }
        if (files.snapshotLabel().isFold()) {
            if (!order.mayLose() || last.getIndex() < 0) {
                throw new IOException("it has folded its log meanwhile");
            }
            folding.unfold();
        }
        LOGGER.warn(
                "Group {} goes on from this copy with the voters {}, at the operator's word",
                parts.link().groupId(),
                order.voters());
        testifier.forgetLastRun();
        files.log().appendMembers(last, order.voters());
        files.markIntact();
        parts.gate().waive();
        finishOverride(done -> done.complete(null));
    }

    /** If the files have rotted under a deciding replica, its memory may hold the group's last copy. */
    private void stopAndSaveFromMemory() throws IOException, InterruptedException {
        RatisRun deciding = run().filter(current -> current.driver().decides()).orElse(null);
        if (deciding != null) {
            deciding.log().closeSegment();
            if (!files.areSound()) {
                LOGGER.warn(
                        "Group {} has damaged files here, and replaces them from memory",
                        parts.link().groupId());
                parts.snapshotter().writeNow(deciding);
                stopRun();
                files.log().trimThrough(files.snapshotLabel().index(), deciding.log()::entriesAfter);
            }
        }
        stopRun();
    }

    private void failed(Throwable cause) throws InterruptedException {
        String message = RpcException.describe(cause);
        if (!message.equals(problem)) {
            LOGGER.warn(
                    "Group {} failed here, and will start again", parts.link().groupId(), cause);
        }
        problem = message;
        metrics.failures().inc();
        if (Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                .anyMatch(DamagedFileException.class::isInstance)) {
            files.stateFileCheck().suspectDamage();
        }
        finishOverride(done -> done.completeExceptionally(cause));
        stopRun();
        if (owesTestimonyFromFiles) {
            testifyFromFiles();
        }
    }

    private void testifyFromFiles() {
        try {
            StoredReplica.standing(files).ifPresent(stored -> {
                owesTestimonyFromFiles = false;
                testifier.cannotStart(stored);
            });
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            LOGGER.debug(
                    "Group {} cannot tell how far its files reach", parts.link().groupId(), e);
        }
    }

    private void finishOverride(Consumer<CompletableFuture<Void>> finish) {
        Optional.ofNullable(override.getAndSet(null)).map(Imposition::done).ifPresent(finish);
    }
}
