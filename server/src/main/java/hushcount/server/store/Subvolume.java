package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * A Btrfs subvolume, as any user may ask for it since Linux 4.18. The layouts are those of {@code linux/btrfs.h}.
 *
 * @param number unique within its file system, and the name of its quota group
 * @param uuid never changes, and a snapshot gets a new one
 */
record Subvolume(long number, UUID uuid, boolean isSnapshot, Instant created) {
    private static final long GET_SUBVOL_INFO = 0x81F8943CL;
    private static final int UUID_AT = 296;
    private static final int PARENT_UUID_AT = 312;
    private static final int CREATED_AT = 392;

    private static final long FS_INFO = 0x8400941FL;
    private static final int FS_UUID_AT = 16;

    private static final UUID NONE = new UUID(0, 0);
    private static final ValueLayout.OfLong HALF_A_UUID = JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

    /** Empty on any other file system. */
    static Optional<Subvolume> holding(Path path) {
        return ask(path, GET_SUBVOL_INFO)
                .map(info -> new Subvolume(
                        info.get(JAVA_LONG, 0),
                        uuidAt(info, UUID_AT),
                        !uuidAt(info, PARENT_UUID_AT).equals(NONE),
                        Instant.ofEpochSecond(
                                info.get(JAVA_LONG, CREATED_AT), info.get(JAVA_INT, CREATED_AT + Long.BYTES))));
    }

    /** Where the kernel shows the quota of the subvolume that holds the path, while quotas are on. */
    static Optional<Path> quotaGroupOf(Path path) {
        return holding(path)
                .flatMap(subvolume -> ask(path, FS_INFO)
                        .map(info -> path.getFileSystem()
                                .getPath(
                                        "/sys/fs/btrfs",
                                        uuidAt(info, FS_UUID_AT).toString(),
                                        "qgroups",
                                        "0_" + subvolume.number)));
    }

    private static Optional<MemorySegment> ask(Path path, long request) {
        return SystemCalls.Kind.BTRFS.holds(path) ? SystemCalls.ioctl(path, request) : Optional.empty();
    }

    private static UUID uuidAt(MemorySegment info, int offset) {
        return new UUID(info.get(HALF_A_UUID, offset), info.get(HALF_A_UUID, offset + Long.BYTES));
    }
}
