package hushcount.server.counter.file;

import hushcount.server.counter.file.Section.Kind;
import hushcount.wire.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a day's file holds, up to its last commit.
 *
 * @param file its bytes, up to the end of that commit
 * @param sections all but commits and the runs that were merged into others
 * @param commit the last one, with the stamps of all
 */
public record DayContents(MemorySegment file, List<Section> sections, Commit commit) {
    private static final long FINGERPRINT_MIXER = 0x9e37_79b9_7f4a_7c15L;

    /** Empty if the file has no whole checkpoint. It verifies no more than a power cut could have torn. */
    static Optional<DayContents> scan(MemorySegment file, boolean mayBeTorn) {
        List<Section> all = SectionHeader.walk(file, 0);
        dropAfterLastCommit(all);
        if (mayBeTorn && !lastCheckpointIsWhole(all)) {
            all.removeLast();
            dropAfterLastCommit(all);
        }
        return all.isEmpty() ? Optional.empty() : Optional.of(extend(null, file, all));
    }

    /** Adds sections that end with a commit. */
    static DayContents extend(@Nullable DayContents before, MemorySegment file, List<Section> added) {
        List<Section> sections = new ArrayList<>();
        List<MinuteStamp> stamps = new ArrayList<>();
        if (before != null) {
            sections.addAll(before.sections);
            stamps.addAll(before.commit.stamps());
        }
        for (Section section : added) {
            if (section.kind() == Kind.COMMIT) {
                stamps.addAll(Commit.read(section).stamps());
            } else {
                if (section.kind() == Kind.RUN) {
                    sections.removeIf(old -> old.kind() == Kind.RUN && old.first() >= section.first());
                }
                sections.add(section);
            }
        }
        Section end = added.getLast();
        Commit last = Commit.read(end);
        return new DayContents(
                file.asSlice(0, endIn(file, end)),
                List.copyOf(sections),
                new Commit(last.identity(), last.last(), last.keyCount(), List.copyOf(stamps), last.position()));
    }

    public List<Section> sections(Kind kind) {
        return sections.stream().filter(section -> section.kind() == kind).toList();
    }

    /** Tells apart logs that give their keys other ordinals, as those of two copies do. A log that is null has its own. */
    public static long fingerprintOfKeys(@Nullable DayContents log) {
        if (log == null) {
            return 0;
        }
        long fingerprint = 1;
        for (Section section : log.sections) {
            if (section.kind() == Kind.KEYS && section.content().byteSize() > 0) {
                fingerprint = fingerprint * FINGERPRINT_MIXER + section.checksum();
            }
        }
        return fingerprint;
    }

    /** Only an archive has one. */
    public Optional<KeyDirectory> directory() {
        return sections(Kind.KEY_DIRECTORY).stream().findFirst().map(KeyDirectory::new);
    }

    /** Throws if a key is damaged, but perhaps only after visiting it. */
    public void forEachKey(KeyId.Visitor visitor) {
        directory().ifPresent(keys -> keys.forEachKey(visitor));
        for (Section section : sections(Kind.KEYS)) {
            section.copyTo((bytes, length) -> {
                for (int at = 0; at < length; at += KeyId.BYTES) {
                    visitor.key(LittleEndian.getInt(bytes, at), LittleEndian.getLong(bytes, at + Integer.BYTES));
                }
            });
        }
    }

    long lastCheckpointStart() {
        List<Section> earlier = SectionHeader.walk(file.asSlice(0, file.byteSize() - 1), 0);
        dropAfterLastCommit(earlier);
        return earlier.isEmpty() ? 0 : endIn(file, earlier.getLast());
    }

    private static long endIn(MemorySegment file, Section section) {
        return section.content().address() - file.address() + section.content().byteSize();
    }

    private static void dropAfterLastCommit(List<Section> sections) {
        while (!sections.isEmpty() && sections.getLast().kind() != Kind.COMMIT) {
            sections.removeLast();
        }
    }

    /** A checkpoint is synced once, so its commit can reach the disk without the sections before it. */
    private static boolean lastCheckpointIsWhole(List<Section> sections) {
        try {
            for (int i = sections.size() - 1; i >= 0; i--) {
                if (i < sections.size() - 1 && sections.get(i).kind() == Kind.COMMIT) {
                    break;
                }
                sections.get(i).verify();
            }
            return true;
        } catch (DamageException torn) {
            return false;
        }
    }
}
