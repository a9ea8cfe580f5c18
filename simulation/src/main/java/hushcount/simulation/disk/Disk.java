package hushcount.simulation.disk;

import hushcount.simulation.machine.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's disk. A file's content is durable once the file is synced. Changes of names go through one journal, as in
 * ext4: they become durable in their order, and a directory's sync takes the journal as far as its own last change.
 */
public final class Disk {
    public static final Duration USUAL_SYNC_TIME = Duration.ofMillis(1);

    private static final long NANOS_PER_BYTE = 3;

    private static final long HANG_POLL_NANOS = Duration.ofMillis(500).toNanos();

    public enum Condition {
        SOUND,
        /** No sync returns. */
        HANGS,
        FAILS_WRITES,
        /** As on Linux, a file's sync fails once and drops what it had to write. That can be read until the power goes. */
        DROPS_WRITES,
        /** Names, and what is mapped already, can still be read. */
        FAILS_READS
    }

    /** What one step did to the names: a rename is two of these. */
    record Naming(
            Inode.Directory directory,
            String name,
            @Nullable Inode inode) {}

    /** A directory as it was at one moment. */
    public static final class Image {
        private final Inode root;

        private Image(Inode root) {
            this.root = root;
        }
    }

    final Scheduler scheduler;
    final Inode.Directory root = new Inode.Directory();
    final long totalBytes = 1L << 30;

    /** How long a sync of nothing takes. */
    public Duration syncTime = USUAL_SYNC_TIME;

    public Condition condition = Condition.SOUND;

    /** What other programs take up. */
    private long foreignBytes;

    /** The steps that are not durable, each as the namings that undo it. */
    private final List<List<Naming>> journal = new ArrayList<>();

    private final Set<FileContent> dirty = new LinkedHashSet<>();
    private long files;
    private long journalled;
    private long usedBytes;
    private long busyUntilNanos;
    private @Nullable Mount mount;

    public Disk(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The root directory for a new process. Paths that earlier ones hold fail from now on. */
    public Path mount() {
        mount = new Mount(this);
        return mount.getPath("/");
    }

    /** For a process that has died. What it wrote is still in the system's cache. */
    public void unmount() {
        mount = null;
    }

    public void losePower() {
        unmount();
        RandomGenerator random = scheduler.random();
        dirty.forEach(file -> file.losePower(random));
        dirty.clear();
        int kept = random.nextBoolean() ? 0 : random.nextInt(journal.size() + 1);
        while (journal.size() > kept) {
            journal.removeLast().reversed().forEach(this::apply);
        }
        journal.clear();
        recount();
    }

    /** Has other programs take all but so many bytes. */
    public void leaveFree(long bytes) {
        foreignBytes = Math.max(0, totalBytes - usedBytes - Math.min(bytes, totalBytes));
    }

    public long freeBytes() {
        return Math.max(0, totalBytes - usedBytes - foreignBytes);
    }

    /** Copies one of the root's entries, as a backup of a running machine would. */
    public Image image(String name) {
        return new Image(copy(root.entries.getOrDefault(name, new Inode.Directory())));
    }

    /** Puts an image in the place of one of the root's entries, or deletes the entry. No process may be running. */
    public void replace(String name, @Nullable Image image) {
        journal.clear();
        apply(new Naming(root, name, image == null ? null : copy(image.root)));
        recount();
    }

    /** The whole disk block by block, as a hypervisor takes it. Unlike in a copy, each file keeps its identity. */
    public Image wholeImage() {
        return new Image(cloned(root, new IdentityHashMap<>()));
    }

    /** No process may be running, and an image serves once. */
    public void putBack(Image whole) {
        journal.clear();
        dirty.clear();
        root.entries.clear();
        root.entries.putAll(((Inode.Directory) whole.root).entries);
        recount();
    }

    /** Flips a bit in one of the files whose paths fit, and returns its path. */
    public Optional<String> damage(Predicate<String> paths) {
        List<Map.Entry<String, FileContent>> fitting = new ArrayList<>();
        forEachFile("", root, (path, file) -> {
            if (file.size() > 0 && paths.test(path)) {
                fitting.add(Map.entry(path, file));
            }
        });
        if (fitting.isEmpty()) {
            return Optional.empty();
        }
        Map.Entry<String, FileContent> chosen = fitting.get(scheduler.random().nextInt(fitting.size()));
        chosen.getValue().flipBit(scheduler.random());
        return Optional.of(chosen.getKey());
    }

    /** Whether a file that {@link #damage} has struck is still at a path that fits. */
    public boolean hasDamagedFile(Predicate<String> paths) {
        List<String> damaged = new ArrayList<>();
        forEachFile("", root, (path, file) -> {
            if (file.damaged) {
                damaged.add(path);
            }
        });
        return damaged.stream().anyMatch(paths);
    }

    FileContent newFile() {
        return new FileContent(++files);
    }

    boolean isMountedAs(Mount candidate) {
        return candidate.equals(mount);
    }

    /** Changes names in one step. */
    void name(Naming... step) {
        journal.add(Stream.of(step).map(this::apply).toList());
        journalled++;
    }

    void write(FileContent file, ByteBuffer source, long position) throws IOException {
        failIf(Condition.FAILS_WRITES);
        long growth = Math.max(0, position + source.remaining() - file.size());
        if (growth > freeBytes()) {
            throw new IOException("No space left on device");
        }
        file.write(source, Math.toIntExact(position));
        changed(file, growth);
    }

    void failIf(Condition failing) throws IOException {
        if (condition == failing) {
            throw new IOException("Input/output error");
        }
    }

    void truncate(FileContent file, long size) {
        if (size < file.size()) {
            long growth = size - file.size();
            file.truncate((int) size);
            changed(file, growth);
        }
    }

    /** Waits for the disk. A process that dies meanwhile has synced nothing. */
    void sync(Mount caller, Inode inode) throws IOException {
        if (inode instanceof FileContent file) {
            long through = file.changes();
            await(caller, file.unsyncedBytes());
            if (condition == Condition.DROPS_WRITES && file.dropUnsyncedGrowth()) {
                throw new IOException("Input/output error");
            }
            file.syncThrough(through);
            if (through == file.changes() && !file.hasDroppedBytes()) {
                dirty.remove(file);
            }
        } else {
            int length = journal.size();
            while (length > 0
                    && journal.get(length - 1).stream()
                            .noneMatch(naming -> naming.directory().equals(inode))) {
                length--;
            }
            long through = journalled - journal.size() + length;
            await(caller, 0);
            journal.subList(0, (int) Math.max(0, journal.size() - (journalled - through)))
                    .clear();
        }
    }

    /** Bytes are written one after another, but syncs that wait together share the rest of their time. */
    private void await(Mount caller, long bytes) throws IOException {
        long now = scheduler.nowNanos();
        busyUntilNanos = Math.max(busyUntilNanos, now) + bytes * NANOS_PER_BYTE;
        long latency = scheduler.random().nextLong(syncTime.toNanos() / 2, syncTime.toNanos() * 3 / 2);
        parkUntil(busyUntilNanos + latency);
        while (condition == Condition.HANGS && caller.isOpen()) {
            parkUntil(scheduler.nowNanos() + HANG_POLL_NANOS);
        }
        caller.requireMounted();
        failIf(Condition.FAILS_WRITES);
    }

    private void parkUntil(long endNanos) {
        Thread thread = Thread.currentThread();
        scheduler.after(endNanos - scheduler.nowNanos(), () -> LockSupport.unpark(thread));
        boolean interrupted = false;
        while (scheduler.nowNanos() < endNanos) {
            LockSupport.park();
            interrupted |= Thread.interrupted();
        }
        if (interrupted) {
            thread.interrupt();
        }
    }

    private void changed(FileContent file, long growth) {
        usedBytes += file.links > 0 ? growth : 0;
        file.modifiedMillis = scheduler.nowMillis();
        dirty.add(file);
    }

    /** Returns what undoes it. */
    private Naming apply(Naming naming) {
        Map<String, Inode> entries = naming.directory().entries;
        Inode before =
                naming.inode() == null ? entries.remove(naming.name()) : entries.put(naming.name(), naming.inode());
        if (naming.inode() instanceof FileContent file && file.links++ == 0) {
            usedBytes += file.size();
        }
        if (before instanceof FileContent file && --file.links == 0) {
            usedBytes -= file.size();
        }
        return new Naming(naming.directory(), naming.name(), before);
    }

    private void recount() {
        usedBytes = 0;
        forEachFile("", root, (_, file) -> file.links = 0);
        forEachFile("", root, (_, file) -> usedBytes += file.links++ == 0 ? file.size() : 0);
    }

    private static void forEachFile(String path, Inode inode, BiConsumer<String, FileContent> action) {
        switch (inode) {
            case FileContent file -> action.accept(path, file);
            case Inode.Directory directory ->
                directory.entries.forEach((name, entry) -> forEachFile(path + "/" + name, entry, action));
        }
    }

    private static Inode cloned(Inode root, IdentityHashMap<FileContent, FileContent> clones) {
        return copy(root, file -> clones.computeIfAbsent(file, _ -> file.copy(file.number)));
    }

    private Inode copy(Inode inode) {
        return copy(inode, file -> file.copy(++files));
    }

    private static Inode copy(Inode inode, UnaryOperator<FileContent> copier) {
        return switch (inode) {
            case FileContent file -> copier.apply(file);
            case Inode.Directory directory -> {
                Inode.Directory copy = new Inode.Directory();
                directory.entries.forEach((name, entry) -> copy.entries.put(name, copy(entry, copier)));
                yield copy;
            }
        };
    }
}
