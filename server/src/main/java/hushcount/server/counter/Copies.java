package hushcount.server.counter;

import hushcount.env.Environment;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.copy.Handover;
import hushcount.server.counter.copy.OpenArchives;
import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.counter.copy.ShardDirectory;
import hushcount.server.counter.copy.ShardStore;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.journal.Journal;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.view.Placement;
import hushcount.server.view.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntPredicate;

/** The copies that the topology gives this node, each in a directory named by its shard. */
final class Copies implements AutoCloseable {
    /** Closed minutes that wait for a checkpoint may take this part of the heap's size, mostly outside it. */
    private static final int UNSAVED_HEAP_DIVISOR = 6;

    /** Their checkpoint also has the new keys and the merged runs, and the next minutes are counted meanwhile. */
    private static final int DISK_PER_UNSAVED_BYTE = 16;

    private final Environment env;
    private final Path root;
    private final DiskGuard disk;
    private final String self;
    private final KeyHasher hasher;
    private final ShardCopy.KnownKeySource knownKeys;
    private final PriceTables priceTables;
    private final Pages pages;
    private final Journal journal;
    private final OpenArchives openArchives = new OpenArchives();
    private final Map<Integer, ShardCopy> byShard = new ConcurrentSkipListMap<>();

    /** More threads than processors would starve the compiler at a node's start, and so run slow code for longer. */
    private final Semaphore restoring;

    /** The version of the last view that gave this process each shard. */
    private final Map<Integer, Long> heldAtVersion = new HashMap<>();

    private final Map<Integer, ShardDirectory> toHandOver = new HashMap<>();
    private boolean closed;
    private volatile long freeDiskBytes = Long.MAX_VALUE;

    Copies(
            Environment env,
            Path root,
            DiskGuard disk,
            Journal journal,
            String self,
            KeyHasher hasher,
            ShardCopy.KnownKeySource knownKeys,
            PriceTables priceTables) {
        this.priceTables = priceTables;
        this.knownKeys = knownKeys;
        this.env = env;
        restoring = new Semaphore(env.processors());
        this.root = root;
        this.journal = journal;
        this.self = self;
        this.hasher = hasher;
        this.pages = new Pages(root, env.memoryBytes(), disk);
        this.disk = disk;
    }

    Pages pages() {
        return pages;
    }

    Optional<ShardCopy> get(int shard) {
        return Optional.ofNullable(byShard.get(shard));
    }

    /** In the order of their shards. */
    List<ShardCopy> all() {
        return List.copyOf(byShard.values());
    }

    /**
     * For each copy. A release cannot be made smaller once it is agreed, and its rows leave the disk only after it is saved. So on a disk
     * that is short, a backlog is closed a few minutes at a time.
     */
    long mostUnsavedBytes() {
        long ofNode = Math.min(env.maxHeapBytes() / UNSAVED_HEAP_DIVISOR, freeDiskBytes / DISK_PER_UNSAVED_BYTE);
        return ofNode / Math.max(1, byShard.size());
    }

    /** For a thread that may wait for the disk. */
    void measureDisk() {
        freeDiskBytes = Math.max(0, disk.unclaimedAboveFloorBytes());
    }

    /** Opens the copies that are new, and deletes those that have moved away. */
    synchronized void follow(View view) throws IOException {
        List<Placement> placements = view.topology().counters();
        toHandOver.clear();
        for (int shard = 0; shard < placements.size() && !closed; shard++) {
            if (placements.get(shard).heldBy(self)) {
                heldAtVersion.put(shard, view.version());
            }
            if (placements.get(shard).heldBy(self) && !byShard.containsKey(shard)) {
                byShard.put(
                        shard,
                        new ShardCopy(
                                new ShardStore(
                                        env,
                                        shard,
                                        directory(shard),
                                        hasher,
                                        pages,
                                        disk,
                                        journal,
                                        openArchives,
                                        restoring,
                                        priceTables),
                                knownKeys));
            }
        }
        // A controller that was rolled back may have forgotten a move or a whole shard, and this copy may be the last.
        byShard.keySet().stream().filter(shard -> shard >= placements.size()).forEach(this::forget);
        if (closed || view.progress().halted()) {
            return;
        }
        IntPredicate isElsewhere =
                shard -> shard >= placements.size() || !placements.get(shard).heldBy(self);
        byShard.keySet().stream().filter(isElsewhere::test).forEach(this::forget);
        for (Path path : Directories.list(root)) {
            String name = path.getFileName().toString();
            if (name.matches("\\d{1,9}") && isElsewhere.test(Integer.parseInt(name))) {
                letGo(view, Integer.parseInt(name));
            }
        }
    }

    /** The shards that are elsewhere, and whose holders may lack days that are here. */
    synchronized Map<Integer, ShardDirectory> toHandOver() {
        return new TreeMap<>(toHandOver);
    }

    /** Does nothing if the shard has come back since. */
    synchronized void deleteHandedOver(View view, int shard) throws IOException {
        ShardDirectory folder = toHandOver.remove(shard);
        if (folder != null) {
            folder.deleteAfterMove(view.schedule());
        }
    }

    /** The controller ends a move only once the successors have every day that is not given up. A rollback checks nothing. */
    private void letGo(View view, int shard) throws IOException {
        ShardDirectory folder = new ShardDirectory(directory(shard));
        Long held = heldAtVersion.get(shard);
        // The leap may begin at an older version than this node has seen.
        boolean movedInThisHistory = held != null && view.version() - held < View.ROLLBACK_LEAP / 2;
        List<Integer> unchecked = movedInThisHistory
                ? Handover.givenUpDays(view, shard, folder)
                : Handover.daysInDoubt(view, shard, folder);
        if (unchecked.isEmpty() && Handover.cutOffEnds(view, shard, folder).isEmpty()) {
            folder.deleteAfterMove(view.schedule());
        } else {
            folder.deleteExpired(view.schedule());
            toHandOver.put(shard, folder);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        byShard.values().forEach(copy -> copy.store().close());
        byShard.clear();
        openArchives.close();
    }

    private void forget(int shard) {
        Optional.ofNullable(byShard.remove(shard))
                .ifPresent(copy -> copy.store().close());
    }

    private Path directory(int shard) {
        return root.resolve(Integer.toString(shard));
    }
}
