package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/**
 * What tells a file from its copies: no copying tool can choose an inode or a birth time. The device, host and path are
 * left out, since a reboot or a remount may change them.
 */
public record FileIdentity(long inode, Instant birth) {
    public static FileIdentity of(Path file) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(file, "unix:ino,creationTime");
        return new FileIdentity(
                (Long) Objects.requireNonNull(attributes.get("ino")),
                ((FileTime) Objects.requireNonNull(attributes.get("creationTime"))).toInstant());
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
