package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Footprint;
import hushcount.server.store.MemoryShares;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Whether this node has the memory and the disk for more events, and for more copies. {@link Room} tells the others. */
final class Capacity {

    /** A copy's snapshot and log take up to this many times its memory. */
    private static final int DISK_PER_MEMORY = 3;
    /** The smallest events take about twice as many bytes in a log as in a table. */
    private static final int LOG_PER_MEMORY = 2;

    private final Environment env;
    private final DiskGuard disk;
    private final long mostBytes;
    private final Footprint footprint;
    private volatile LongSupplier counterBytes = () -> 0;
    private volatile BooleanSupplier countersHaveRoom = () -> true;
    private volatile long listenerBytes;
    private volatile long largestCopyBytes;
    private volatile long spareFootprint = Long.MAX_VALUE;
    private volatile boolean hasDisk = true;

    Capacity(Environment env, DiskGuard disk) {
        this.env = env;
        mostBytes = new MemoryShares(env.memoryBytes()).listenersAndCounters();
        footprint = new Footprint(env);
        this.disk = disk;
    }

    void shareMemory(LongSupplier counterBytes, BooleanSupplier countersHaveRoom) {
        this.counterBytes = counterBytes;
        this.countersHaveRoom = countersHaveRoom;
    }

    /** Takes note of each ledger copy's memory and of what their logs will add to it, and looks at the disk. */
    void measure(LongSummaryStatistics copyBytes, long unappliedBytes) {
        spareFootprint = footprint.spareBytes(unappliedBytes / LOG_PER_MEMORY, env.nanoTime());
        long largest = Math.max(0, copyBytes.getMax());
        listenerBytes = copyBytes.getSum();
        largestCopyBytes = largest;
        // Only a snapshot shortens a log, and it is written beside the last one.
        disk.alsoReserve(largest + largest / 2);
        hasDisk = disk.hasRoom();
    }

    /** As of the last measurement. */
    boolean hasDisk() {
        return hasDisk;
    }

    boolean hasMemory() {
        return spareMemory() > 0 && countersHaveRoom.getAsBoolean();
    }

    boolean needsShortLogs() {
        return disk.roomBytes() < DISK_PER_MEMORY * largestCopyBytes;
    }

    /** The memory of the largest further copy that would fit. */
    long roomBytes() {
        return Math.max(0, Math.min(spareMemory(), disk.roomBytes() / DISK_PER_MEMORY));
    }

    private long spareMemory() {
        return Math.min(spareFootprint, mostBytes - listenerBytes - counterBytes.getAsLong());
    }
}
