package hushcount.server.control.witness;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.ChecksummedInput;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.IdentifiedFile;
import hushcount.server.store.UnreadableFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest published minute, kept outside the data directory. Rolling back every disk looks like a power cut from
 * inside; this file is how the cluster can tell.
 *
 * <p>Every witness records, but only one that has forgotten nothing <i>vouches</i>.
 *
 * <ul>
 *   <li>It begins to when it is adopted: at the cluster's birth, by a {@code WitnessQuorum}, or on the operator's word.
 *   <li>It ceases to when its file is not the one that it wrote, which the {@link FileIdentity} shows; when the data beside
 *       it ran with another witness; and when it hears that another folder of this node was adopted since.
 * </ul>
 *
 * <p>While its file cannot be read it gives no answer, since it could record nothing without losing what the file holds.
 */
public final class Witness {
    private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
    private static final FileFormat FORMAT = new FileFormat("HCWT", 3);
    private static final FileFormat WITHOUT_IDENTITY = new FileFormat("HCWT", 1);

    /** A read error that lasts so long is taken for a bad sector. */
    private static final Duration LONGEST_UNREAD = Duration.ofMinutes(5);

    /** Which witnesses that do not vouch are to do so from now on. */
    public enum Adopt {
        NONE,
        /** Those of folders that have seen nothing, since the cluster is being created. */
        UNUSED,
        ALL
    }

    public record Request(int minute, Adopt adopt, Generations generations) {}

    /**
     * What a node's witness file holds.
     *
     * @param vouches that no later minute was ever recorded for this node
     */
    public record Answer(int minute, boolean vouches, Generations generations) {}

    /**
     * @param identity null unless it vouches
     * @param lineage names the adoption, here and in the data's mark; empty before format 3
     */
    private record Content(int minute, @Nullable FileIdentity identity, String lineage, Generations generations) {
        Content {
            lineage = Objects.requireNonNullElse(lineage, "");
            generations = Objects.requireNonNullElse(generations, Generations.NONE);
        }
    }

    private final String self;
    private final Path file;
    private final Path mark;
    private final LongSupplier steadyNanos;
    private final long startNanos;
    private volatile Answer state = new Answer(0, false, Generations.NONE);
    private String lineage = "";
    private boolean unread = true;

    public Witness(String self, NodeDirectory directory, LongSupplier steadyNanos) throws IOException {
        this.steadyNanos = steadyNanos;
        startNanos = steadyNanos.getAsLong();
        this.self = self;
        file = directory.witness();
        mark = directory.data().resolve("witnessed");
        try {
            readOnce();
        } catch (UnreadableFileException e) {
            LOG.warn("{}. It is tried again for {} minutes.", e.getMessage(), LONGEST_UNREAD.toMinutes());
        }
    }

    public int minute() {
        return state.minute();
    }

    public boolean vouches() {
        return state.vouches();
    }

    /** Makes the minute durable unless a later one is. */
    public synchronized Answer record(Request request) {
        try {
            readOnce();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int minute = Math.max(minute(), request.minute());
        Generations known = state.generations().merge(request.generations());
        boolean vouches = vouches() && known.of(self) == state.generations().of(self);
        boolean adopted = switch (request.adopt()) {
            case NONE -> false;
            case UNUSED -> minute() == 0 && !Files.exists(mark);
            case ALL -> true;
        };
        if (adopted && !vouches) {
            adopt(minute, known.next(self));
        } else {
            save(new Answer(minute, vouches, known), false);
        }
        return state;
    }

    /** Vouches from now on, in this node's newest generation. */
    public synchronized void adopt(int minute, Generations generations) {
        save(new Answer(Math.max(minute(), minute), true, state.generations().merge(generations)), true);
    }

    private void save(Answer next, boolean newLineage) {
        try {
            if (newLineage || !next.equals(state)) {
                write(next, newLineage);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readOnce() throws IOException {
        if (!unread) {
            return;
        }
        // A file of which the disk says nothing is not missing.
        if (!Files.notExists(file)) {
            load();
        }
        unread = false;
        if (Files.exists(mark) && !vouches()) {
            LOG.warn(
                    "{} is a copy, is missing or has not followed this data, so only other nodes can show that this folder is not old",
                    file);
        }
    }

    private void load() throws IOException {
        try {
            FileFormat format = ChecksummedInput.formatOf(file, FORMAT);
            byte[] bytes = AtomicFile.read(file, format);
            if (format.equals(WITHOUT_IDENTITY)) {
                // Data with a mark has had a witness with an identity, so this one is older.
                int minute = Json.read(bytes, Integer.class);
                boolean original = minute > 0 && !Files.exists(mark) && !FileIdentity.looksCopied(file);
                write(new Answer(minute, original, Generations.NONE), false);
                return;
            }
            Content content = Json.read(bytes, Content.class);
            lineage = content.lineage();
            // Earlier releases gave every new witness an identity, whether or not it followed anything.
            FileIdentity recorded = content.identity();
            boolean original =
                    recorded != null && recorded.identifies(file) && (content.minute() > 0 || !lineage.isEmpty());
            if (original && !Files.exists(mark)) {
                mark();
            }
            String marked = original ? new String(Files.readAllBytes(mark), UTF_8) : "";
            state = new Answer(
                    content.minute(),
                    original && marked.lines().findFirst().orElse("").equals(lineage),
                    content.generations());
            if (vouches() && !marked.equals(markFor(mark))) {
                // The data was copied here, and its original must not pass for it again.
                write(state, true);
            } else if (vouches() && recorded != null && recorded.lacksVolumeOf(file)) {
                write(state, false);
            }
        } catch (DamagedFileException e) {
            if (e instanceof UnreadableFileException
                    && steadyNanos.getAsLong() - startNanos < LONGEST_UNREAD.toNanos()) {
                throw e;
            }
            LOG.warn("{} is damaged, and is written anew", file);
            // The mark keeps it from passing for the witness of an unused folder.
            mark();
            write(state, false);
        }
    }

    private void write(Answer next, boolean newLineage) throws IOException {
        IdentifiedFile.write(file, FORMAT, identity -> {
            if (newLineage) {
                lineage = nameOf(identity);
            }
            return Json.write(
                    new Content(next.minute(), next.vouches() ? identity : null, lineage, next.generations()));
        });
        if (newLineage || (next.vouches() && !Files.exists(mark))) {
            mark();
        }
        state = next;
        unread = false;
    }

    private String markFor(Path markFile) throws IOException {
        return lineage + "\n" + nameOf(FileIdentity.of(markFile));
    }

    private static String nameOf(FileIdentity identity) {
        return identity.inode() + "@" + identity.birth() + (identity.volume() == null ? "" : "@" + identity.volume());
    }

    private void mark() throws IOException {
        Path draft = mark.resolveSibling(mark.getFileName() + ".next");
        Directories.create(Objects.requireNonNull(mark.getParent()));
        Directories.sync(Files.writeString(draft, markFor(Files.writeString(draft, ""))));
        Directories.move(draft, mark);
    }
}
