package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Names the volume that holds a file, where a snapshot is a new volume whose files keep their inodes and birth times.
 *
 * <p>Only names that are stored on the volume are used. Device numbers are not, nor is the {@code f_fsid} of other file systems, which
 * XFS derives from the device number: a reboot can change those.
 */
final class Volumes {
    private static final String BLOCK_DEVICES = "/sys/dev/block";
    private static final int FSID_AT = 56;

    private static final String LVM_PREFIX = "LVM-";
    private static final int LVM_ID_LENGTH = 32;

    private Volumes() {}

    /** Empty if the volume has no such name. */
    static Optional<String> nameOf(Path file) throws IOException {
        if (!SystemCalls.reach(file)) {
            return Optional.empty();
        }
        if (SystemCalls.Kind.ZFS.holds(file)) {
            return fileSystemId(file).map(id -> "zfs:" + id);
        }
        Optional<Subvolume> subvolume = Subvolume.holding(file);
        return subvolume.isPresent()
                ? Optional.of("btrfs:" + subvolume.get().uuid())
                : logicalVolume(
                        file.getFileSystem().getPath(BLOCK_DEVICES), (Long) Files.getAttribute(file, "unix:dev"));
    }

    /** ZFS gives the dataset's own stored id here. */
    static Optional<String> fileSystemId(Path file) {
        return SystemCalls.statfs(file).map(answer -> Long.toHexString(answer.get(JAVA_LONG, FSID_AT)));
    }

    /** LVM names a device by its group's id and then its own. Only the second outlasts {@code vgmerge} and {@code vgsplit}. */
    static Optional<String> logicalVolume(Path blockDevices, long device) throws IOException {
        long major = (device >>> 8) & 0xFFF;
        long minor = (device & 0xFF) | ((device >>> 12) & 0xFFF00);
        Path file = blockDevices.resolve(major + ":" + minor).resolve("dm/uuid");
        String uuid = Files.isReadable(file) ? Files.readString(file) : "";
        int start = LVM_PREFIX.length() + LVM_ID_LENGTH;
        return uuid.startsWith(LVM_PREFIX) && uuid.length() >= start + LVM_ID_LENGTH
                ? Optional.of("lvm:" + uuid.substring(start, start + LVM_ID_LENGTH))
                : Optional.empty();
    }
}
