package hushcount.server.counter.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.server.counter.file.Section.Kind;
import hushcount.server.store.MappedFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A closed day's file: its log without the runs that were merged, and with keys in the order of their hashes. */
public final class Archive implements AutoCloseable {
    private final Arena arena;
    private final DayContents contents;

    private Archive(Arena arena, DayContents contents) {
        this.arena = arena;
        this.contents = contents;
    }

    /** Writes and syncs the archive of a log. */
    public static void write(DayContents log, Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE)) {
            Commit commit = log.commit();
            SectionWriter writer = new SectionWriter(channel, 0);
            Renumbering numbers = new Renumbering(commit.keyCount());
            writer.write(Kind.KEY_DIRECTORY, commit.first(), commit.last(), to -> KeyDirectory.write(log, numbers, to));
            for (Section run : log.sections(Kind.RUN)) {
                writer.write(Kind.RUN, run.first(), run.last(), to -> numbers.writeRun(run, to));
            }
            writer.join(log.sections(Kind.LISTINGS), numbers::writeListings);
            writer.write(commit.toSection());
            writer.sync();
        }
    }

    /** The same for a log that nothing else has open. Returns the archive's path. */
    public static Path writeFromLog(Path log, Path path) throws IOException {
        try (DayLog opened = new DayLog(log)) {
            opened.recover();
            DayContents contents = opened.contents();
            if (contents == null) {
                throw new DamageException("it holds no checkpoint");
            }
            write(contents, path);
        }
        return path;
    }

    /** Maps the file, and reads only its headers and stamps. */
    @SuppressWarnings("MustBeClosedChecker") // The archive owns the arena.
    public static Archive open(Path path) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(path)) {
            return new Archive(
                    arena,
                    DayContents.scan(
                                    MappedFiles.readAtRandom(
                                            channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)),
                                    false)
                            .filter(contents -> contents.directory().isPresent())
                            .orElseThrow(() -> new DamageException(path + " is not a whole archive")));
        } catch (IOException | RuntimeException | InternalError e) {
            arena.close();
            throw e;
        }
    }

    public DayContents contents() {
        return contents;
    }

    /** Readers of its sections fail from now on. */
    @Override
    public void close() {
        arena.close();
    }
}
