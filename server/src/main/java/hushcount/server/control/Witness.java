package hushcount.server.control;

import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest published minute, kept outside the data directory. Rolling back every disk looks like a power cut from
 * inside; this file is how the cluster can tell. Each write makes a new file that records its own {@link FileIdentity},
 * so a copy that is put back cannot vouch that nothing later was published.
 */
final class Witness {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final FileFormat FORMAT = new FileFormat("HCWT", 2);
    private static final FileFormat WITHOUT_IDENTITY = new FileFormat("HCWT", 1);

    /** @param adopt whether a copy is to count as the original from now on */
    record Request(int minute, boolean adopt) {}

    /** @param vouches false for a copy, whose original may have seen later minutes */
    record Answer(int minute, boolean vouches) {}

    private record Content(int minute, FileIdentity identity) {}

    private final Path file;
    private volatile int minute;
    private boolean vouches;

    Witness(NodeDirectory directory) throws IOException {
        file = directory.witness();
        // Data with this mark has had a witness with an identity, so a missing or older one is no first start.
        Path mark = directory.data().resolve("witnessed");
        boolean identified = Files.exists(file) && load();
        if (!Files.exists(mark)) {
            if (!identified) {
                write(minute);
            }
            Directories.create(directory.data());
            Directories.syncParentOf(Files.createFile(mark));
        }
        if (!vouches) {
            LOG.warn("{} is a copy or is missing, so only other nodes can show that this folder is not old", file);
        }
    }

    int minute() {
        return minute;
    }

    /** Makes the minute durable unless a later one is, or this is a copy that is not adopted. */
    synchronized Answer record(Request request) {
        if (vouches ? request.minute() > minute : request.adopt()) {
            try {
                write(Math.max(minute, request.minute()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return new Answer(minute, vouches);
    }

    /** Returns whether the file records an identity. */
    private boolean load() throws IOException {
        try {
            if (ChecksummedInput.formatOf(file, FORMAT).equals(WITHOUT_IDENTITY)) {
                minute = Json.read(AtomicFile.read(file, WITHOUT_IDENTITY), Integer.class);
                return false;
            }
            Content content = Json.read(AtomicFile.read(file, FORMAT), Content.class);
            minute = content.minute();
            vouches = content.identity().equals(FileIdentity.of(file));
            return true;
        } catch (DamagedFileException e) {
            throw new IOException(
                    file + " is damaged. Copy the file of the same name from another node of this cluster, or delete it"
                            + " if there is none.",
                    e);
        }
    }

    private void write(int newest) throws IOException {
        Path next = file.resolveSibling(file.getFileName() + ".next");
        try (var output = new ChecksummedOutput(next, FORMAT)) {
            FileIdentity identity = FileIdentity.of(output.draft());
            output.write(Json.write(new Content(newest, identity)));
            output.commitUnsynced();
            identity.preserveOn(next);
        }
        Directories.sync(next);
        replaceWith(next);
        minute = newest;
        vouches = true;
    }

    private void replaceWith(Path next) throws IOException {
        if (!Files.exists(file) || !FileIdentity.isShared(file)) {
            Directories.move(next, file);
            return;
        }
        // A copy made of hard links would keep the old file, identity and all.
        try (FileChannel old = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Directories.move(next, file);
            old.truncate(0).force(true);
        }
    }
}
