package hushcount.server.ledger;

import hushcount.formats.Json;
import hushcount.server.raft.Continuity;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import hushcount.server.store.IdentifiedFile;
import hushcount.server.view.LedgerShard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether this node can have taken part in a split's child before. If it cannot, its empty copy of the child has forgotten
 * nothing, and counts as intact. An emptied disk looks the same, so the proof comes from the parent:
 *
 * <ul>
 *   <li>This folder has not opened the child. It records each child here before it does.
 *   <li>No other folder of this node has. Such a folder would have vouched for the parent first, or have passed the child's own restart
 *       gate, and either makes the other members retire this one's files.
 * </ul>
 *
 * <p>So a child waits to be opened until the parent's other members have confirmed this node's files.
 */
final class NewChildren {
    private static final Logger LOG = LoggerFactory.getLogger(NewChildren.class);
    private static final FileFormat FORMAT = new FileFormat("HCLC", 1);

    enum Past {
        /** The parent's copy has yet to be confirmed. */
        UNDECIDED,
        /** This process saw the shards before the child was listed. */
        NONE,
        /** The same by the record, which an old image of the disk would show too. */
        NONE_ON_RECORD,
        POSSIBLE
    }

    /** A parent's children that may have been opened here, while its copy had that {@linkplain Continuity.Confirmed number}. */
    private record Family(long succession, List<Integer> children) {}

    private record Content(FileIdentity identity, Map<Integer, Family> parents) {}

    private final Path file;
    private final Map<Integer, Copy> copies;
    private @Nullable Map<Integer, Family> recorded;
    /** The same children, for the parents that this process has held. */
    private Map<Integer, List<Integer>> followed = Map.of();

    NewChildren(Path directory, Map<Integer, Copy> copies) {
        this.file = directory.resolve("children");
        this.copies = copies;
    }

    /** For a listed shard that is not open yet. Its parent must be open already, if this node holds it. */
    Past pastOf(LedgerShard child) throws IOException {
        Copy parent = copies.get(child.parent());
        Family family = recorded().get(child.parent());
        List<Integer> seen = followed.get(child.parent());
        boolean newToProcess = seen != null && !seen.contains(child.id());
        boolean newToFolder = family != null && !family.children().contains(child.id());
        if (parent == null || !(newToProcess || newToFolder)) {
            return Past.POSSIBLE;
        }
        return switch (parent.replica.continuity()) {
            case Continuity.Unchecked() -> Past.UNDECIDED;
            case Continuity.Broken() -> Past.POSSIBLE;
            case Continuity.Confirmed _ when newToProcess -> Past.NONE;
            case Continuity.Confirmed(long succession) ->
                family != null && family.succession() == succession ? Past.NONE_ON_RECORD : Past.POSSIBLE;
        };
    }

    /** Must precede the opening of a shard. */
    void noteOpening(LedgerShard child) throws IOException {
        Family family = recorded().get(child.parent());
        if (family != null && !family.children().contains(child.id())) {
            Map<Integer, Family> next = new TreeMap<>(recorded());
            next.put(
                    child.parent(),
                    new Family(
                            family.succession(),
                            Stream.concat(family.children().stream(), Stream.of(child.id()))
                                    .toList()));
            save(next);
        }
    }

    /**
     * Notes which children the open shards have. To be repeated, since their copies are confirmed at any time.
     *
     * @param listed by a view that is newer than the process
     * @param undecided those that wait to be opened
     */
    void follow(List<LedgerShard> listed, Set<Integer> undecided) throws IOException {
        Map<Integer, List<Integer>> seen = new HashMap<>();
        Map<Integer, Family> next = new TreeMap<>();
        for (Map.Entry<Integer, Copy> parent : copies.entrySet()) {
            int id = parent.getKey();
            Family earlier = recorded().get(id);
            // Opening a newer view's shards may have broken off, so the record can be ahead of the list.
            List<Integer> children = Stream.concat(
                            earlier == null ? Stream.empty() : earlier.children().stream(),
                            listed.stream()
                                    .filter(shard -> shard.parent() == id)
                                    .map(LedgerShard::id))
                    .distinct()
                    .toList();
            boolean waits = children.stream().anyMatch(undecided::contains);
            List<Integer> known = waits ? followed.get(id) : children;
            if (known != null) {
                seen.put(id, known);
            }
            if (!waits && parent.getValue().replica.continuity() instanceof Continuity.Confirmed(long succession)) {
                next.put(id, new Family(succession, children));
            } else if (earlier != null) {
                next.put(id, earlier);
            }
        }
        followed = seen;
        save(next);
    }

    private Map<Integer, Family> recorded() throws IOException {
        if (recorded == null) {
            recorded = read();
        }
        return recorded;
    }

    /** A record that is lost proves nothing, and so costs only what it would have proved. */
    private Map<Integer, Family> read() throws IOException {
        try {
            if (Files.exists(file)) {
                Content content = Json.read(AtomicFile.read(file, FORMAT), Content.class);
                if (content.identity().identifies(file)) {
                    return content.parents();
                }
            }
        } catch (DamagedFileException e) {
            LOG.warn("{} is damaged, and is written anew", file);
            // It may read again later, and must not then deny a child that was opened meanwhile.
            Files.delete(file);
        }
        return Map.of();
    }

    private void save(Map<Integer, Family> next) throws IOException {
        if (!next.equals(recorded())) {
            Directories.create(Objects.requireNonNull(file.getParent()));
            IdentifiedFile.write(file, FORMAT, identity -> Json.write(new Content(identity, next)));
            recorded = next;
        }
    }
}
