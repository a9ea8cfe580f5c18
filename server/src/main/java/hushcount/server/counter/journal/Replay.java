package hushcount.server.counter.journal;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Run;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the checkpoint that a shard's trail stands for. Loading the log then audits it against the minute's digest, like any other. */
final class Replay {
    private final int minute;
    /** By ordinal. */
    private final MemorySegment counts;

    private final BitSet changed = new BitSet();
    private final BitSet listed = new BitSet();
    private final Deque<ByteReader> ids = new ArrayDeque<>();
    private final Deque<Section> sections = new ArrayDeque<>();

    private Replay(int minute, MemorySegment counts) {
        this.minute = minute;
        this.counts = counts;
    }

    /**
     * Empty unless the file was sealed for that shard, on top of a log with the same ordinals. A peer's log has other ones.
     *
     * @param minute of the day
     * @param log it ends with the minute before; null if the day has none
     */
    static Optional<Checkpoint> checkpoint(Path path, int minute, int shard, @Nullable DayContents log)
            throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            ByteReader index = Entry.readIndex(file).content();
            index.expectVersion(Entry.VERSION, path.toString());
            while (index.hasRemaining()) {
                int itsShard = index.readInt();
                long savedKeys = index.readLong();
                long last = index.readLong();
                if (itsShard == shard && savedKeys == DayContents.fingerprintOfKeys(log)) {
                    return Optional.of(checkpoint(file, last, minute, log));
                }
            }
            return Optional.empty();
        }
    }

    private static Checkpoint checkpoint(FileChannel file, long last, int minute, @Nullable DayContents log)
            throws IOException {
        Entry entry = Entry.read(file, last);
        Commit commit = Commit.read(section(entry, minute));
        try (Arena arena = Arena.ofConfined()) {
            Replay replay = new Replay(minute, arena.allocate(JAVA_LONG, commit.keyCount()));
            if (log != null) {
                log.sections(Kind.RUN).forEach(replay::takeSavedCounts);
            }
            while (entry.previous() != Entry.NONE) {
                entry = Entry.read(file, entry.previous());
                replay.takeEarlier(entry);
            }
            return replay.finish(commit);
        }
    }

    private void takeSavedCounts(Section saved) {
        Run run = new Run(saved);
        Run.Points keep = (_, count, _) -> counts.setAtIndex(JAVA_LONG, run.ordinal(), count);
        while (run.next()) {
            run.points(keep);
        }
    }

    private void takeEarlier(Entry entry) {
        switch (entry.kind()) {
            case KEYS -> ids.addFirst(entry.content());
            case RUN -> addRows(entry.content());
            default -> sections.addFirst(section(entry, minute));
        }
    }

    private void addRows(ByteReader rows) {
        while (rows.hasRemaining()) {
            int ordinal = rows.readInt();
            counts.setAtIndex(JAVA_LONG, ordinal, counts.getAtIndex(JAVA_LONG, ordinal) + rows.readVarlong());
            changed.set(ordinal);
        }
    }

    private Checkpoint finish(Commit commit) {
        sections.stream()
                .filter(section -> section.kind() == Kind.LISTINGS)
                .forEach(section -> Listings.read(section, (_, ordinal, _, _, _) -> listed.set(ordinal)));
        changed.or(listed);
        if (!changed.isEmpty()) {
            var run = new Run.OfMinute(minute, changed.cardinality(), listed);
            changed.stream()
                    .forEach(ordinal ->
                            run.add(new int[] {ordinal}, new long[] {counts.getAtIndex(JAVA_LONG, ordinal)}, 1));
            sections.add(run.finish());
        }
        ByteWriter keys =
                new ByteWriter(ids.stream().mapToInt(ByteReader::remaining).sum());
        ids.forEach(part -> append(part, keys));
        return new Checkpoint(Section.of(Kind.KEYS, minute, minute, keys), List.copyOf(sections), commit);
    }

    private static Section section(Entry entry, int minute) {
        return Section.of(entry.kind(), minute, minute, append(entry.content(), new ByteWriter()));
    }

    private static ByteWriter append(ByteReader content, ByteWriter out) {
        return out.writeRaw(content.array(), content.position(), content.remaining());
    }
}
