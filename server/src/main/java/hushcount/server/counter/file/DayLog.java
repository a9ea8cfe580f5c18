package hushcount.server.counter.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.server.counter.file.Section.Kind;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.DiskReads;
import hushcount.server.store.FileChannels;
import hushcount.server.store.MappedFiles;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An open day's file. It holds agreed minutes only, and only grows, so any prefix of it is an older checkpoint. It
 * is written with ordinary writes, read through a mapping, and keeps no file descriptor between checkpoints.
 */
public final class DayLog implements AutoCloseable {
    /** Runs are merged into spans of this many minutes, and no run crosses the end of one. */
    public static final int LONG_SPAN = 144;

    private static final int SHORT_SPAN = 12;

    /** Of a long span, while the log keeps up with the releases: its short spans but the last, and that one's minutes. */
    public static final int MOST_RUNS_IN_SPAN = LONG_SPAN / SHORT_SPAN - 1 + SHORT_SPAN;

    private static final List<Integer> SPANS = List.of(LONG_SPAN, SHORT_SPAN);

    private static final long FIRST_MAPPING_BYTES = 1L << 28;
    private static final int MAPPING_GROWTH = 8;

    private final Path path;
    private final DiskGuard disk;
    private final Arena arena = Arena.ofShared();
    private MemorySegment mapping = MemorySegment.NULL;
    private volatile @Nullable DayContents contents;

    /** An empty log, whose first checkpoint replaces any file at the path. */
    public DayLog(Path path) {
        this(path, DiskGuard.none());
    }

    /** The same, on a disk that it shares. */
    public DayLog(Path path, DiskGuard disk) {
        this.disk = disk;
        this.path = path;
    }

    /** Reads the file as far as its last whole checkpoint, and makes sure that the disk has it. */
    public void recover() throws IOException {
        requireReadableEnd(Files.size(path));
        try (FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            // A killed process may have written a checkpoint that it never synced.
            channel.force(false);
            Directories.syncParentOf(path);
            DayContents found = DayContents.scan(map(channel), true).orElse(null);
            // Its sync may have failed, unless another checkpoint was begun after it.
            if (found != null && FileChannels.unpaddedSize(path) <= found.file().byteSize()) {
                FileChannels.writeAgain(
                        path, found.lastCheckpointStart(), found.file().byteSize());
                // The cache may have let a page go in between.
                found = DayContents.scan(found.file(), true).orElse(null);
            }
            contents = found;
        }
    }

    /** Null before the first checkpoint. */
    public @Nullable DayContents contents() {
        return contents;
    }

    /**
     * Returns once the checkpoint would survive a power cut. After a failure it may be tried again.
     *
     * <p>A release waits for a checkpoint of one minute, so a span which that minute completes is left to {@link #mergeRuns}, or
     * else to the next checkpoint.
     */
    public DayContents append(Checkpoint checkpoint) throws IOException {
        Commit commit = checkpoint.commit();
        return append(checkpoint, commit.stamps().size() == 1 ? commit.last() - 1 : commit.last());
    }

    /** False if the file was removed or cut short. */
    public boolean isInPlace() {
        DayContents saved = contents;
        try {
            return saved == null || Files.size(path) >= saved.file().byteSize();
        } catch (IOException e) {
            return false;
        }
    }

    /** Whether the last checkpoint has completed a span, and left it in several runs. */
    public boolean hasRunsToMerge() {
        DayContents saved = contents;
        if (saved == null) {
            return false;
        }
        int end = saved.commit().last() + 1;
        return SPANS.stream()
                .filter(span -> end % span == 0)
                .anyMatch(span -> saved.sections(Kind.RUN).stream()
                                .filter(run -> run.first() >= end - span)
                                .count()
                        > 1);
    }

    /** Merges the spans that are complete, in a checkpoint of no minutes. The log must not be empty. */
    public DayContents mergeRuns() throws IOException {
        Commit saved = Objects.requireNonNull(contents).commit();
        var unchanged = new Commit(saved.identity(), saved.last(), saved.keyCount(), List.of(), saved.position());
        Section noKeys = Section.of(Kind.KEYS, saved.last(), saved.last(), new ByteWriter());
        return append(new Checkpoint(noKeys, List.of(), unchanged), saved.last());
    }

    /** Merges the spans that end by the minute {@code mergedThrough}. */
    private DayContents append(Checkpoint checkpoint, int mergedThrough) throws IOException {
        DayContents before = contents;
        List<List<Section>> runs =
                runsToWrite(before == null ? List.of() : before.sections(Kind.RUN), checkpoint, mergedThrough);
        // A merged run is hardly longer than its parts together.
        long mostBytes = Stream.of(
                        Stream.of(checkpoint.keys()),
                        runs.stream().flatMap(List::stream),
                        checkpoint.sections().stream().filter(section -> section.kind() != Kind.RUN))
                .flatMap(sections -> sections)
                .mapToLong(section -> section.content().byteSize())
                .sum();
        return disk.writeAboveFloor(mostBytes, () -> write(checkpoint, runs));
    }

    private DayContents write(Checkpoint checkpoint, List<List<Section>> runs) throws IOException {
        DayContents before = contents;
        long start = before == null ? 0 : before.file().byteSize();
        if (before == null) {
            Directories.create(Objects.requireNonNull(path.getParent()));
            // A file that was mapped and held no checkpoint may have been set aside since.
            mapping = MemorySegment.NULL;
        }
        try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
            if (channel.size() < start) {
                throw new DamageException(path + " was cut short or removed");
            }
            requireReadableEnd(start);
            if (channel.size() > start) {
                // What a failed attempt left must not show through a torn write.
                channel.truncate(start).force(false);
            }
            SectionWriter writer = new SectionWriter(channel, start);
            writer.write(checkpoint.keys());
            for (List<Section> group : runs) {
                writeAsOne(writer, group);
            }
            writer.join(ofKind(checkpoint, Kind.LISTINGS).toList());
            writer.join(ofKind(checkpoint, Kind.CANDIDATES).toList());
            writer.write(checkpoint.commit().toSection());
            writer.sync();
            if (before == null) {
                Directories.syncParentOf(path);
            }
            MemorySegment file = map(channel);
            DayContents after = DayContents.extend(before, file, SectionHeader.walk(file, start));
            contents = after;
            return after;
        }
    }

    /** Throws if the file at the path no longer holds every checkpoint. It may run beside {@link #append}. */
    public void verify() throws IOException {
        DayContents known = contents;
        if (known == null) {
            return;
        }
        long size = known.file().byteSize();
        try (FileChannel channel = FileChannel.open(path);
                Arena scratch = Arena.ofConfined()) {
            if (channel.size() < size) {
                throw new DamageException(path + " was cut short");
            }
            DayContents found = DayContents.scan(channel.map(FileChannel.MapMode.READ_ONLY, 0, size, scratch), false)
                    .filter(scanned -> scanned.file().byteSize() == size)
                    .orElseThrow(() -> new DamageException(path + " has lost checkpoints"));
            found.sections().forEach(Section::verify);
        }
    }

    /** Readers of its sections fail from now on. */
    @Override
    public void close() {
        arena.close();
    }

    /** The new runs, grouped with each other and with saved ones wherever a span is now complete. */
    private static List<List<Section>> runsToWrite(List<Section> saved, Checkpoint checkpoint, int mergedThrough) {
        List<List<Section>> groups = new ArrayList<>();
        List<Section> runs = new ArrayList<>(saved);
        ofKind(checkpoint, Kind.RUN).forEach(runs::add);
        for (int from = 0, to; from < runs.size(); from = to) {
            int minute = runs.get(from).first();
            int span = SPANS.stream()
                    .filter(size -> minute / size * size + size - 1 <= mergedThrough)
                    .findFirst()
                    .orElse(1);
            to = from + 1;
            while (to < runs.size() && runs.get(to).first() / span == minute / span) {
                to++;
            }
            if (to - from > 1 || from >= saved.size()) {
                groups.add(runs.subList(from, to));
            }
        }
        return groups;
    }

    private static void writeAsOne(SectionWriter writer, List<Section> runs) throws IOException {
        int first = runs.getFirst().first();
        int last = runs.getLast().last();
        if (runs.size() > 1) {
            writer.write(Kind.RUN, first, last, sink -> RunMerge.write(runs, first, last, sink));
        } else {
            writer.write(runs.getFirst());
        }
    }

    private static Stream<Section> ofKind(Checkpoint checkpoint, Kind kind) {
        return checkpoint.sections().stream().filter(section -> section.kind() == kind);
    }

    /** Extending a file reads its last block. A bad sector there would look like a failed write, and never be mended. */
    private void requireReadableEnd(long end) throws IOException {
        if (end > 0) {
            try (FileChannel channel = FileChannel.open(path)) {
                DiskReads.attempt(path, () -> channel.read(ByteBuffer.allocate(1), end - 1));
            } catch (DamagedFileException e) {
                throw new DamageException(String.valueOf(e.getMessage()));
            }
        }
    }

    /** Maps far past the end, so that the file can grow into the mapping. Older mappings stay valid for readers. */
    private MemorySegment map(FileChannel channel) throws IOException {
        long size = channel.size();
        if (size >= mapping.byteSize()) {
            long reach = Math.max(FIRST_MAPPING_BYTES, size * MAPPING_GROWTH);
            mapping = MappedFiles.readAtRandom(channel.map(FileChannel.MapMode.READ_ONLY, 0, reach, arena));
            // The JDK has extended the file to the mapping's size.
            channel.truncate(size);
        }
        return mapping.asSlice(0, size);
    }
}
