package hushcount.server.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How much this process may still write under a directory: the least that the file system and any quota allow. Project quotas and
 * those of ZFS datasets show in the file system's own figures. Those of users, groups and Btrfs subvolumes do not.
 */
public final class DiskSpace {
    private static final int QUOTA_BLOCK_BYTES = 1024;

    record Allowance(long totalBytes, long usableBytes) {
        static final Allowance UNLIMITED = new Allowance(Long.MAX_VALUE, Long.MAX_VALUE);

        /** A limit of 0 is none. */
        static Allowance of(long limitBytes, long usedBytes) {
            return limitBytes <= 0 ? UNLIMITED : new Allowance(limitBytes, Math.max(0, limitBytes - usedBytes));
        }

        Allowance and(Allowance other) {
            return new Allowance(Math.min(totalBytes, other.totalBytes), Math.min(usableBytes, other.usableBytes));
        }
    }

    private final Path directory;
    private final FileStore disk;
    private final Optional<Path> quotaGroup;

    /** For an existing directory. */
    public DiskSpace(Path directory) throws IOException {
        this.directory = directory;
        disk = Files.getFileStore(directory);
        quotaGroup = Subvolume.quotaGroupOf(directory);
    }

    public long usableBytes() {
        return now().usableBytes();
    }

    /** Quotas can be set at any time, so each call asks. A disk that does not answer has no room. */
    Allowance now() {
        try {
            List<Allowance> limits = new ArrayList<>();
            limits.add(new Allowance(disk.getTotalSpace(), disk.getUsableSpace()));
            for (SystemCalls.Owner owner : SystemCalls.Owner.values()) {
                SystemCalls.quota(directory, owner).map(DiskSpace::ofOwner).ifPresent(limits::add);
            }
            quotaGroup.filter(Files::isDirectory).map(DiskSpace::ofGroup).ifPresent(limits::add);
            return limits.stream().reduce(Allowance.UNLIMITED, Allowance::and);
        } catch (IOException e) {
            return new Allowance(Long.MAX_VALUE, 0);
        }
    }

    /** From the hard limit, the soft limit and the bytes in use. A soft limit turns hard after some days, so it counts too. */
    static Allowance ofOwner(MemorySegment quota) {
        long usedBytes = quota.getAtIndex(JAVA_LONG, 2);
        return Allowance.of(quota.getAtIndex(JAVA_LONG, 0) * QUOTA_BLOCK_BYTES, usedBytes)
                .and(Allowance.of(quota.getAtIndex(JAVA_LONG, 1) * QUOTA_BLOCK_BYTES, usedBytes));
    }

    /** Btrfs counts a write as reserved until its next transaction, up to 30 s later. */
    private static Allowance ofGroup(Path group) {
        try {
            long reservedBytes =
                    read(group, "rsv_data") + read(group, "rsv_meta_pertrans") + read(group, "rsv_meta_prealloc");
            return Allowance.of(read(group, "max_referenced"), read(group, "referenced") + reservedBytes)
                    .and(Allowance.of(read(group, "max_exclusive"), read(group, "exclusive") + reservedBytes));
        } catch (IOException quotasWereTurnedOff) {
            return Allowance.UNLIMITED;
        }
    }

    private static long read(Path group, String figure) throws IOException {
        return Long.parseUnsignedLong(Files.readString(group.resolve(figure)).strip());
    }
}
