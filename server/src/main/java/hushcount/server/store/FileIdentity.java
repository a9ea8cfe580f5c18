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

    /** To be called after the last write. Where a file system keeps no birth time, Java gives the modification time. */
    public void preserveOn(Path file) throws IOException {
        Files.setLastModifiedTime(file, FileTime.from(birth));
    }
}
