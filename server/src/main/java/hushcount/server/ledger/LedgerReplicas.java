package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.server.ledger.leader.LeaderFitness;
import hushcount.server.ledger.state.Ledger;
import hushcount.server.raft.RaftHost;
import hushcount.server.raft.Replica;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Origin;
import hushcount.server.view.Progress;
import hushcount.server.view.Topology;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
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
        ShardMachine create(Origin origin, int shard, Path directory);
    }

    private final Environment env;
    private final Machines machines;
    private final String self;
    private final Path directory;
    private final RaftHost raft;
    private final Map<Integer, Copy> copies;
    private final LedgerMachine.Surroundings surroundings;
    private final LeaderFitness fitness;
    private final NeededCopies needed;
    private final Runnable wakeLeader;
    /** Removals go on in the background, since a restore that is under way cannot be cut short. */
    private final Map<Integer, CompletableFuture<Void>> leaving = new HashMap<>();

    private long followedVersion = NO_VERSION;
    private Set<Integer> followedShards = Set.of();

    LedgerReplicas(
            Environment env,
            Machines machines,
            String self,
            LeaderFitness fitness,
            NeededCopies needed,
            Path directory,
            RaftHost raft,
            Map<Integer, Copy> copies,
            LedgerMachine.Surroundings surroundings,
            Runnable wakeLeader) {
        this.env = env;
        this.machines = machines;
        this.self = self;
        this.fitness = fitness;
        this.needed = needed;
        this.directory = directory;
        this.raft = raft;
        this.copies = copies;
        this.surroundings = surroundings;
        this.wakeLeader = wakeLeader;
    }

    void follow(View view) throws IOException, InterruptedException {
        if (view.version() == followedVersion && leaving.isEmpty()) {
            return;
        }
        leaving.values().removeIf(CompletableFuture::isDone);
        if (followedVersion == NO_VERSION && copies.isEmpty()) {
            Directories.deleteTree(scratchIn(directory));
        }
        // A controller that was rolled back may have forgotten shards that hold the only record of a day.
        if (!view.progress().halted()) {
            removeStrays(view);
        }
        for (LedgerShard shard : view.topology().ledgers()) {
            if (shard.placement().heldBy(self) && !leaving.containsKey(shard.id())) {
                if (isNewHere(view, shard)) {
                    raft.expectNew(shard.id());
                }
                keep(view, shard);
                // No node opens a child before the controller lists it, and this view is newer than the process.
                if (shard.splitChild() != 0 && !leaving.containsKey(shard.splitChild())) {
                    raft.expectNew(shard.splitChild());
                }
            }
        }
        followedVersion = view.version();
        followedShards = view.topology().ledgers().stream().map(LedgerShard::id).collect(Collectors.toSet());
    }

    /**
     * Whether a shard has appeared while this node was running. It begins from nothing, as after an abandoned day, or is a
     * child whose order to split was in none of this node's views. A child's seed may be here already.
     */
    private boolean isNewHere(View view, LedgerShard shard) throws IOException {
        return followedVersion != NO_VERSION
                && !followedShards.contains(shard.id())
                && shard.placement().members().contains(self)
                && (followedShards.contains(shard.parent())
                        || (mayStartEmpty(view, shard) && !raft.storedGroups().contains((long) shard.id())));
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
        if (!shard.goesOnFrom(self)) {
            // A copy of the parent that was written off can seed this shard until it has stopped.
            if (leaving.containsKey(shard.parent())) {
                return;
            }
            // What this node held of the shard may go beyond the survivor's history, and must not rejoin it.
            LOG.info("Removing any copy of ledger {} that this node has from before its rescue", shard.id());
            leave(shard.id(), copies.remove(shard.id()), false);
            surroundings.claimFirstState(shard.id()).ifPresent(Ledger::close);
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
        ShardMachine machine = copy != null
                ? copy.machine
                : machines.create(
                        topology.origin(), shard.id(), scratchIn(directory).resolve("shard-" + shard.id()));
        needed.follow(shard);
        if (machine instanceof LedgerMachine inMemory) {
            inMemory.setStoresOnly(shard.isOnlyStoredBy(self));
        }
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
