package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.ledger.leader.LeaderFitness;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Progress;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the copies that the topology gives this node, removes the others, and obeys rescue orders. */
final class LedgerReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerReplicas.class);

    private static final long NO_VERSION = -1;
    private static final Duration FOR_RESCUE = Duration.ofSeconds(30);
    private static final FileFormat RESCUE_FORMAT = new FileFormat("HCLR", 1);

    interface Machines {
        UpgradingMachine create(Origin origin, int shard, Path directory);
    }

    private final Environment env;
    private final Machines machines;
    private final String self;
    private final Path directory;
    private final RaftHost raft;
    private final Map<Integer, Copy> copies;
    private final LeaderFitness fitness;
    private final Runnable wakeLeader;
    /** Removals go on in the background, since a restore that is under way cannot be cut short. */
    private final Map<Integer, CompletableFuture<Void>> leaving = new HashMap<>();

    private final Lock following = new ReentrantLock();
    private final NewChildren children;
    private final HeadStart headStart;
    private boolean hasBegun;
    /** The children that wait to be opened. */
    private final Set<Integer> undecided = new HashSet<>();

    private long followedVersion = NO_VERSION;
    private Set<Integer> followedShards = Set.of();
    private List<LedgerShard> followedLedgers = List.of();

    LedgerReplicas(
            Environment env,
            Machines machines,
            String self,
            LeaderFitness fitness,
            Path directory,
            RaftHost raft,
            Map<Integer, Copy> copies,
            Runnable wakeLeader) {
        this.env = env;
        this.machines = machines;
        this.self = self;
        this.fitness = fitness;
        this.directory = directory;
        this.raft = raft;
        this.copies = copies;
        this.wakeLeader = wakeLeader;
        children = new NewChildren(directory, copies);
        headStart = new HeadStart(env, self, raft, directory);
    }

    /** To be repeated until there is a view. See {@link HeadStart}. */
    void awaitView(long slotBudgetBytes, int firstKeptDay) throws IOException {
        following.lock();
        try {
            if (!hasBegun) {
                begin();
                headStart.begin(slotBudgetBytes, this::newMachine);
            }
            headStart.goOn(firstKeptDay);
        } finally {
            following.unlock();
        }
    }

    private void begin() throws IOException {
        DayKeys.discard(scratchIn(directory));
        hasBegun = true;
    }

    void follow(View view) throws IOException, InterruptedException {
        following.lock();
        try {
            if (view.version() != followedVersion || !leaving.isEmpty() || !undecided.isEmpty()) {
                openAndRemove(view);
            }
            noteChildren();
        } finally {
            following.unlock();
        }
    }

    /** Records the copies that were confirmed after the last view was followed. It does not wait for a step that is under way. */
    void prepareToStop() throws IOException {
        if (following.tryLock()) {
            try {
                headStart.end();
                noteChildren();
            } finally {
                following.unlock();
            }
        }
    }

    /**
     * Stops a shard's copy if it is open, and keeps it closed until the caller closes the result. Throws if the copy is being stopped or
     * removed already.
     */
    Closeable suspend(int shard) throws IOException {
        var over = new CompletableFuture<Void>();
        Copy copy;
        following.lock();
        try {
            if (!leaving.getOrDefault(shard, CompletableFuture.completedFuture(null))
                    .isDone()) {
                throw new IOException("it is being stopped or removed");
            }
            leaving.put(shard, over);
            copy = copies.remove(shard);
        } finally {
            following.unlock();
        }
        try {
            leave(shard, copy, true);
        } catch (IOException | RuntimeException e) {
            over.complete(null);
            throw e;
        }
        return () -> over.complete(null);
    }

    /** Deletes a shard's copy. It is then opened again, empty, and the others fill it. */
    void refill(int shard) {
        following.lock();
        try {
            if (copies.containsKey(shard)) {
                leaving.put(shard, beginLeaving(shard, false));
            }
        } finally {
            following.unlock();
        }
    }

    private void noteChildren() {
        if (followedVersion == NO_VERSION) {
            return;
        }
        try {
            children.follow(followedLedgers, undecided);
        } catch (IOException e) {
            // The older record proves less, and the copies must go on beside a full disk.
            LOG.debug("Cannot note the ledgers' children", e);
        }
    }

    private void openAndRemove(View view) throws IOException, InterruptedException {
        leaving.values().removeIf(CompletableFuture::isDone);
        if (!hasBegun) {
            begin();
        }
        headStart.dropUnlessBorneOutBy(view.topology());
        // A controller that was rolled back may have forgotten shards that hold the only record of a day.
        if (!view.progress().halted()) {
            removeStrays(view);
        }
        undecided.clear();
        // A parent has a lower id than its children, which ask its copy.
        for (LedgerShard shard : view.topology().ledgers().stream()
                .filter(listed -> listed.placement().heldBy(self) && !leaving.containsKey(listed.id()))
                .sorted(Comparator.comparingInt(LedgerShard::id))
                .toList()) {
            if (copies.containsKey(shard.id()) || prepare(view, shard)) {
                keep(view, shard);
            } else {
                undecided.add(shard.id());
            }
        }
        headStart.end();
        headStart.remember(view.topology());
        followedVersion = view.version();
        followedLedgers = view.topology().ledgers();
        followedShards = view.topology().ledgers().stream().map(LedgerShard::id).collect(Collectors.toSet());
    }

    /** Tells Raft if this node has never taken part in a shard that is about to open. Returns false if that cannot be told yet. */
    private boolean prepare(View view, LedgerShard shard) throws IOException {
        if (shard.placement().members().contains(self)) {
            switch (beginsFromNothing(view, shard) ? NewChildren.Past.NONE : children.pastOf(shard)) {
                case UNDECIDED -> {
                    return false;
                }
                case NONE -> raft.expectNew(shard.id());
                case NONE_ON_RECORD -> raft.noteNeverJoined(shard.id());
                case POSSIBLE -> {}
            }
        }
        children.noteOpening(shard);
        return true;
    }

    /** Whether a shard without a parent has appeared while this node was running, as after an abandoned day. */
    private boolean beginsFromNothing(View view, LedgerShard shard) throws IOException {
        return followedVersion != NO_VERSION
                && !followedShards.contains(shard.id())
                && mayStartEmpty(view, shard)
                && !raft.storedGroups().contains((long) shard.id());
    }

    private static boolean mayStartEmpty(View view, LedgerShard shard) {
        return shard.parent() == 0
                && view.progress().nextMinute() <= view.topology().origin().firstMinute();
    }

    /** Whether the view gives this node a copy of that shard. */
    boolean gives(View view, int shard) {
        return view.topology()
                .ledger(shard)
                .filter(listed -> listed.placement().heldBy(self))
                .isPresent();
    }

    private void keep(View view, LedgerShard shard) throws IOException, InterruptedException {
        if (shard.lastRescue() == 0 || Files.exists(receipt(shard))) {
            open(view, shard);
            return;
        }
        headStart.drop(shard.id());
        if (!shard.goesOnFrom(self)) {
            // A copy of the parent that was written off can seed this shard until it has stopped.
            if (leaving.containsKey(shard.parent())) {
                return;
            }
            // What this node held of the shard may go beyond the survivor's history, and must not rejoin it.
            LOG.info("Removing any copy of ledger {} that this node has from before its rescue", shard.id());
            leave(shard.id(), copies.remove(shard.id()), false);
        } else if (shard.rescue() != null && shard.placement().members().size() == 1) {
            LOG.warn("Ledger {} goes on from this node's copy alone, on the operator's order", shard.id());
            try {
                env.await(open(view, shard).continueAlone(), FOR_RESCUE);
            } catch (ExecutionException | TimeoutException e) {
                throw new IOException("cannot go on alone with ledger " + shard.id(), e);
            }
        }
        Directories.create(directory);
        AtomicFile.write(receipt(shard), RESCUE_FORMAT, new byte[0]);
        open(view, shard);
    }

    private Replica open(View view, LedgerShard shard) {
        Topology topology = view.topology();
        Copy copy = copies.get(shard.id());
        UpgradingMachine machine = copy != null
                ? copy.machine
                : headStart.take(shard.id()).orElseGet(() -> newMachine(topology.origin(), shard.id()));
        Replica replica = raft.open(shard.id(), shard.placement().members(), mayStartEmpty(view, shard), machine);
        // Counters may need its rows for published minutes. Only declare-moved lets it count again.
        if (view.progress().holds().contains(Progress.Hold.COPIED)
                || view.progress().rolledBack()) {
            replica.adoptCopy();
        }
        if (copy == null) {
            copies.put(shard.id(), new Copy(env, shard, machine, replica, fitness, wakeLeader));
        } else {
            copy.shard = shard;
        }
        return replica;
    }

    private UpgradingMachine newMachine(Origin origin, int shard) {
        return machines.create(origin, shard, scratchIn(directory).resolve("shard-" + shard));
    }

    /** A child may be seeded here before this node's view lists it, or even shows the order to split. */
    private void removeStrays(View view) throws IOException {
        Set<Long> groups = new HashSet<>(raft.storedGroups());
        copies.keySet().forEach(id -> groups.add((long) id));
        int newestListed = 0;
        for (LedgerShard shard : view.topology().ledgers()) {
            newestListed = Math.max(newestListed, shard.id());
            groups.remove((long) shard.splitChild());
            if (shard.placement().heldBy(self)) {
                groups.remove((long) shard.id());
            } else if (shard.awaitsProof(view.progress().firstUnagreedMinute())) {
                groups.remove((long) shard.id());
                if (copies.containsKey(shard.id())) {
                    leaving.computeIfAbsent(shard.id(), id -> beginLeaving(id, true));
                }
            }
        }
        for (long group : groups) {
            if (group > 0 && group <= newestListed) {
                leaving.computeIfAbsent((int) group, id -> beginLeaving(id, false));
            }
        }
    }

    /** If it fails, the files are found again as strays. */
    private CompletableFuture<Void> beginLeaving(int shard, boolean keepsFiles) {
        LOG.info("{} this node's copy of ledger {}", keepsFiles ? "Stopping" : "Removing", shard);
        Copy copy = copies.remove(shard);
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        leave(shard, copy, keepsFiles);
                    } catch (IOException e) {
                        LOG.warn("Cannot remove this node's copy of ledger {}", shard, e);
                    }
                },
                task -> env.threads("ledger-removal", Urgency.BULK)
                        .newThread(task)
                        .start());
    }

    private void leave(int shard, @Nullable Copy copy, boolean keepsFiles) throws IOException {
        try {
            if (keepsFiles) {
                raft.stop(shard);
            } else {
                raft.remove(shard);
            }
        } finally {
            if (copy != null) {
                copy.proposer.close();
                copy.machine.close();
            }
        }
    }

    /** What is in it does not outlast the process. */
    static Path scratchIn(Path directory) {
        return directory.resolve("scratch");
    }

    private Path receipt(LedgerShard shard) {
        return directory.resolve("rescued-" + shard.id() + "-" + shard.lastRescue());
    }
}
