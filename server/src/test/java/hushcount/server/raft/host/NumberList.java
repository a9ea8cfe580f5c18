package hushcount.server.raft.host;

import hushcount.server.raft.ErasableEntries;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine that lists the number at the start of each entry, and answers with its place in the list. */
public final class NumberList implements ReplicatedMachine, ErasableEntries {
    private static final FileFormat FORMAT = new FileFormat("NUMS", 1);

    private final List<Long> numbers = new ArrayList<>();
    final AtomicBoolean failNextApply = new AtomicBoolean();
    volatile boolean putsOffLoad;
    volatile boolean loadsLater;
    volatile boolean succeedsLeader;
    volatile boolean checksLater;
    /** How often it has asked for a load or a check to be put off. */
    final AtomicInteger waits = new AtomicInteger();

    volatile boolean failsReads;
    volatile long sparedByWaiting;

    /** Is told each place and number that an apply or a restore puts to use. */
    public volatile BiConsumer<Integer, Long> onUse = (_, _) -> {};

    public volatile Function<byte[], List<Part>> erasableParts = _ -> List.of();

    public volatile @Nullable Thread restoring;
    /** If set, snapshots link to the files in it, and a restore links them back. */
    volatile @Nullable Path stateFolder;

    public volatile Runnable beforeCapture = () -> {};
    public volatile Remainder beforeWriting = Remainder.NONE;
    public volatile CompletableFuture<?> mayApply = CompletableFuture.completedFuture(null);

    public volatile CompletableFuture<?> mayRestore = CompletableFuture.completedFuture(null);

    public static byte[] entry(long number, int bytes) {
        return ByteBuffer.allocate(bytes).putLong(number).array();
    }

    static void write(Path directory, List<Long> numbers) throws IOException {
        try (var output = new ChecksummedOutput(directory.resolve("numbers"), FORMAT)) {
            for (long number : numbers) {
                output.writeLong(number);
            }
            output.commitUnsynced();
        }
    }

    public synchronized List<Long> numbers() {
        return List.copyOf(numbers);
    }

    @Override
    public synchronized byte[] apply(long index, byte[] entry) throws IOException {
        mayApply.join();
        if (failsReads) {
            throw new IOException("Input/output error");
        }
        use(ByteBuffer.wrap(entry).getLong());
        if (failNextApply.getAndSet(false)) {
            throw new IOException("No space left on device");
        }
        return entry(numbers.size() - 1, Long.BYTES);
    }

    @Override
    public List<Part> erasablePartsOf(byte[] entry) {
        return erasableParts.apply(entry);
    }

    @Override
    public Remainder snapshot(Path directory) {
        beforeCapture.run();
        List<Long> captured = numbers();
        return () -> {
            beforeWriting.write();
            write(directory, captured);
            linkStateFiles(stateFolder, directory);
        };
    }

    @Override
    public void restore(Path directory) throws IOException {
        restoring = Thread.currentThread();
        mayRestore.join();
        if (failsReads) {
            throw new DamagedFileException(directory, "it cannot be read");
        }
        linkStateFiles(directory, stateFolder);
        List<Long> restored = new ArrayList<>();
        try (var input = new ChecksummedInput(directory.resolve("numbers"), FORMAT)) {
            while (input.hasMore()) {
                restored.add(input.readLong());
            }
        }
        synchronized (this) {
            reset();
            restored.forEach(this::use);
        }
    }

    @Override
    public boolean mayLoad(Optional<Path> snapshot) {
        return !putsOffLoad;
    }

    @Override
    public boolean succeedsLeader() {
        return succeedsLeader;
    }

    @Override
    public boolean loadsLater() {
        return counted(loadsLater);
    }

    @Override
    public boolean checksLater() {
        return counted(checksLater);
    }

    private boolean counted(boolean later) {
        waits.addAndGet(later ? 1 : 0);
        return later;
    }

    @Override
    public synchronized void reset() {
        numbers.clear();
    }

    @Override
    public boolean keepsStateInFiles() {
        return stateFolder != null;
    }

    @Override
    public long bytesSparedByWaiting() {
        return sparedByWaiting;
    }

    @Override
    public boolean isStateFile(Path file) {
        return file.toString().endsWith(".state");
    }

    private void linkStateFiles(@Nullable Path from, @Nullable Path to) throws IOException {
        if (from == null || to == null) {
            return;
        }
        for (Path old : Directories.list(to).stream().filter(this::isStateFile).toList()) {
            Files.delete(old);
        }
        for (Path file :
                Directories.list(from).stream().filter(this::isStateFile).toList()) {
            Files.createLink(Files.createDirectories(to).resolve(file.getFileName()), file);
        }
    }

    private void use(long number) {
        onUse.accept(numbers.size(), number);
        numbers.add(number);
    }
}
