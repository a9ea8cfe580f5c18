package hushcount.server.raft.log;

import java.time.Duration;

/**
 * How long a log may grow before the next snapshot. A long log saves snapshots under heavy load, but a restart must
 * replay it. So once enough time has passed to make another snapshot cheap, only a short log is allowed.
 *
 * @param jitter a factor near 1
 */
public record LogLimit(long snapshotBytes, long leastBytes, double jitter) {
    /** The most that a replica writes for snapshots that only shorten a restart: under 1% of a core. */
    private static final long LEISURE_BYTES_PER_SECOND = 512 << 10;

    private static final Duration LEISURE_GAP = Duration.ofMinutes(1);

    /** This many times the least log is an eighth of the disk, up to 4 GiB, which includes the reserve. */
    private static final int LOGS_LEFT_FREE = 16;
    /** More than a node has of large shards. */
    private static final int REPLICAS_ON_A_DISK = 32;

    /**
     * How much log outlives the snapshots of a machine that keeps its state in files. Each copy makes its own, so a member that has
     * missed more than the log holds lacks all of the leader's. Entries are the cheaper way to catch up while they are well below
     * that size. But they only save time, so they give way before the disk is so full that events are refused.
     */
    public long keptForAbsentMembers(long usableDiskBytes) {
        long spareBytes = usableDiskBytes - LOGS_LEFT_FREE * leastBytes;
        return Math.clamp(spareBytes / REPLICAS_ON_A_DISK, 0, Math.min(snapshotBytes / 4, 2 * leastBytes));
    }

    public long most() {
        return (long) (jitter * Math.max(snapshotBytes * 3 / 2, 2 * leastBytes));
    }

    public long after(Duration sinceSnapshot) {
        if (sinceSnapshot.toSeconds() * LEISURE_BYTES_PER_SECOND <= jitter * snapshotBytes) {
            return most();
        }
        // A quiet group's log is all small entries, which are slow to replay, while its snapshot costs next to nothing.
        boolean quiet = sinceSnapshot.compareTo(LEISURE_GAP) > 0;
        return (long) (jitter * (quiet ? Math.clamp(snapshotBytes / 2, leastBytes / 64, leastBytes) : leastBytes));
    }
}
