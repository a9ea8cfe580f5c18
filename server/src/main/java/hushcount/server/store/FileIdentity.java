package hushcount.server.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What tells a file from its copies. No copying tool can choose an inode or a birth time. A snapshot keeps both, but is often a
 * volume with a name of its own. The device, host and path are left out, since a reboot or a remount may change them.
 *
 * @param volume null if it has {@linkplain Volumes no name}, and in stored formats 1 to 3
 */
public record FileIdentity(
        long inode, Instant birth, @Nullable String volume) {
    public static FileIdentity of(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
        return new FileIdentity(
                (Long) Objects.requireNonNull(attributes.get("ino")),
                ((FileTime) Objects.requireNonNull(attributes.get("creationTime"))).toInstant(),
                Volumes.nameOf(file).orElse(null));
    }

    /** Whether that is the very file of which this identity was recorded, and no copy or snapshot of it. */
    public boolean identifies(Path file) throws IOException {
        liftFromLowerLayer(file);
        FileIdentity present = of(file);
        if (inode != present.inode || !birth.equals(present.birth)) {
            return false;
        }
        if (volume == null) {
            return !isUntouchedSinceSnapshot(file);
        }
        // A container may hide the name that was visible before.
        return present.volume == null || volume.equals(present.volume);
    }

    /** Whether a snapshot of the file would pass for it, unless its identity is recorded again. */
    public boolean lacksVolumeOf(Path file) throws IOException {
        return volume == null && Volumes.nameOf(file).isPresent();
    }

    /**
     * An overlay's lower layers are snapshots, which show their files' own inodes and birth times. Opening such a file for writing
     * copies it to the upper layer, where it gets a new birth time. No byte changes.
     */
    private static void liftFromLowerLayer(Path file) throws IOException {
        if (SystemCalls.Kind.OVERLAY.holds(file) && Files.isRegularFile(file) && Files.isWritable(file)) {
            FileChannel.open(file, StandardOpenOption.WRITE).close();
        }
    }

    /** A running node replaces or renames its marks every minute, so this shows that none has run on the Btrfs snapshot. */
    private static boolean isUntouchedSinceSnapshot(Path file) throws IOException {
        Optional<Subvolume> snapshot = Subvolume.holding(file).filter(Subvolume::isSnapshot);
        return snapshot.isPresent()
                && ((FileTime) Files.getAttribute(file, "unix:ctime"))
                        .toInstant()
                        .isBefore(snapshot.get().created());
    }

    /**
     * For a file that records no identity, and is replaced whole at each write. A copy that keeps times, and a snapshot on which
     * nothing has run, still show. Any other copy passes.
     */
    public static boolean looksCopied(Path file) throws IOException {
        liftFromLowerLayer(file);
        Instant written = Files.getLastModifiedTime(file).toInstant();
        return of(file).birth().isAfter(written.plusSeconds(1)) || isUntouchedSinceSnapshot(file);
    }

    /** Whether a hard link elsewhere has the same identity. */
    public static boolean isShared(Path file) throws IOException {
        return (Integer) Files.getAttribute(file, "unix:nlink") > 1;
    }

    /** Refuses a file system that keeps no birth times: Java then gives the modification time, which a copy keeps. */
    public static void requireKeptIn(Path directory) throws IOException {
        Instant birth = of(directory).birth();
        if (birth.equals(Files.getLastModifiedTime(directory).toInstant())) {
            Files.setLastModifiedTime(directory, FileTime.from(birth.plusSeconds(2)));
        }
        if (birth.equals(Instant.EPOCH) || !birth.equals(of(directory).birth())) {
            throw new IOException(directory
                    + " is on a file system that keeps no birth times, so an old copy of it could not be told from the"
                    + " original. Move the node's folder to one that does, such as ext4 with inodes of 256 bytes, XFS, Btrfs or"
                    + " ZFS.");
        }
    }
}
