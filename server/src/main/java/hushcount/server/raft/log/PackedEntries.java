package hushcount.server.raft.log;

import hushcount.server.raft.LogRewriter;
import hushcount.server.raft.ReplicatedMachine;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * A file of log entries within a snapshot, which are applied whenever the snapshot is restored. With it a replica turns its log
 * into a fold without showing its machine any entry that may not be committed.
 */
public final class PackedEntries implements Closeable {
    private static final String PREFIX = ".entries-";
    private static final FileFormat FORMAT = new FileFormat("HCPE", 1);

    private final ChecksummedOutput output;

    /** The entries will follow those that the draft has already. */
    public PackedEntries(Path draft) throws IOException {
        String name = PREFIX + String.format(Locale.ROOT, "%09d", filesIn(draft).size());
        output = new ChecksummedOutput(draft.resolve(name), FORMAT);
    }

    /** Refuses an encrypted entry, whose key belongs to this replica's log. Its group has had a leader since the upgrade. */
    public void add(LogEntryProto entry) throws IOException {
        if (EntryCipher.isEncrypted(entry)) {
            throw new IOException(
                    "it has counted events since the upgrade, so the folded copies must wait for a leader");
        }
        if (entry.hasStateMachineLogEntry()) {
            output.writeLong(entry.getIndex());
            output.writeSized(entry.getStateMachineLogEntry().getLogData().toByteArray());
        }
    }

    /** Sealing the draft syncs the file. */
    public void commit() throws IOException {
        output.commitUnsynced();
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    /** Puts the machine in the state of a verified snapshot, which nearly always has no packed entries. */
    static void restore(Path snapshot, ReplicatedMachine machine) throws IOException {
        if (areAllOf(snapshot)) {
            machine.reset();
        } else {
            machine.restore(snapshot);
        }
        for (Path file : filesIn(snapshot)) {
            try (var input = new ChecksummedInput(file, FORMAT)) {
                while (input.hasMore()) {
                    machine.apply(input.readLong(), input.readSized());
                }
            }
        }
    }

    /** The first entry, if the snapshot has no state but packed entries. */
    static Optional<byte[]> firstOfWholeLog(Path snapshot) throws IOException {
        if (!areAllOf(snapshot)) {
            return Optional.empty();
        }
        try (var input = new ChecksummedInput(filesIn(snapshot).getFirst(), FORMAT)) {
            if (!input.hasMore()) {
                return Optional.empty();
            }
            var _ = input.readLong();
            return Optional.of(input.readSized());
        }
    }

    /** Replaces the draft's links to the snapshot's packed entries. */
    static void rewrite(Path snapshot, Path draft, LogRewriter rewriter) throws IOException {
        for (Path file : filesIn(snapshot)) {
            Path link = draft.resolve(file.getFileName());
            Files.delete(link);
            try (var input = new ChecksummedInput(file, FORMAT);
                    var rewritten = new ChecksummedOutput(link, FORMAT)) {
                while (input.hasMore()) {
                    rewritten.writeLong(input.readLong());
                    rewritten.writeSized(rewriter.rewriteEntry(input.readSized()));
                }
                rewritten.commitUnsynced();
            }
        }
    }

    private static boolean areAllOf(Path snapshot) throws IOException {
        return !filesIn(snapshot).isEmpty()
                && Directories.list(snapshot).stream().allMatch(file -> isNamed(file, "."));
    }

    private static List<Path> filesIn(Path snapshot) throws IOException {
        return Directories.list(snapshot).stream()
                .filter(file -> isNamed(file, PREFIX))
                .toList();
    }

    private static boolean isNamed(Path file, String prefix) {
        return file.getFileName().toString().startsWith(prefix);
    }
}
