package hushcount.server.ledger;

import hushcount.env.Environment;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Footprint;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.NodeMemory;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Whether this node has the memory and the disk for more events, and for more copies. {@link PeerCapacity} tells the others. */
final class Capacity {

    /** A copy's snapshot and log take up to this many times its image. */
    static final int DISK_PER_IMAGE = 3;
    /** The smallest events take about twice as many bytes in a log as in a table. */
    private static final int LOG_PER_MEMORY = 2;

    private static final long HELD_BYTES_A_PROCESSOR = 128 << 20;
    /** The log that waits for the snapshot, and the rows themselves if that comes early. */
    private static final int DISK_PER_HELD_BYTE = 4;

    private static final Duration STEADY_ROOM = Duration.ofMinutes(1);

    private final Environment env;
    private final DiskGuard disk;
    private final MemoryShares shares;
    private final LongSupplier listenerBytes;
    private final LongSupplier slotBytes;
    private final Footprint footprint;
    private volatile LongSupplier counterBytes = () -> 0;
    private volatile BooleanSupplier countersHaveRoom = () -> true;
    private volatile long largestImageBytes;
    /** What the process's footprint leaves for listeners, those that it holds included. */
    private volatile long mostListenerBytes = Long.MAX_VALUE;

    private volatile boolean hasDisk = true;
    private volatile long diskRoomBytes;
    private volatile long lackedDiskNanos;

    /** @param slotBytes the part of the listeners' memory that can be given up at any time */
    Capacity(Environment env, DiskGuard disk, LongSupplier listenerBytes, LongSupplier slotBytes) {
        this.slotBytes = slotBytes;
        this.env = env;
        this.listenerBytes = listenerBytes;
        shares = new MemoryShares(env.memoryBytes());
        footprint = new Footprint(env);
        this.disk = disk;
        diskRoomBytes = disk.roomBytes();
        lackedDiskNanos = env.nanoTime() - STEADY_ROOM.toNanos();
    }

    void shareMemory(LongSupplier counterBytes, BooleanSupplier countersHaveRoom) {
        this.counterBytes = counterBytes;
        this.countersHaveRoom = countersHaveRoom;
    }

    /**
     * Takes note of each ledger copy's memory and image, and of what their logs will add to the memory, and looks at the disk.
     *
     * @param rowBytes that the counters have yet to save. They write about as much before the rows can be deleted.
     */
    void measure(
            LongSummaryStatistics copyBytes, LongSummaryStatistics imageBytes, long unappliedBytes, long rowBytes) {
        mostListenerBytes = copyBytes.getSum() + footprint.spareBytes(unappliedBytes / LOG_PER_MEMORY, env.nanoTime());
        long largest = Math.max(0, imageBytes.getMax());
        largestImageBytes = largest;
        // Only a snapshot shortens a log, and it is written beside the last one.
        disk.alsoReserve(largest + largest / 2 + rowBytes);
        diskRoomBytes = disk.roomBytes();
        hasDisk = diskRoomBytes > 0;
        if (!hasDisk) {
            lackedDiskNanos = env.nanoTime();
        }
    }

    void makeRoomForLoad() {
        footprint.makeRoom(env.nanoTime());
    }

    /** As of the last measurement. */
    boolean hasDisk() {
        return hasDisk;
    }

    /** Under load, a disk at its reserve gains a little room with each shortened log, and loses it again within seconds. */
    boolean hasSteadyDisk() {
        return env.nanoTime() - lackedDiskNanos >= STEADY_ROOM.toNanos();
    }

    boolean hasMemory() {
        return !memory().full();
    }

    /** How much more the listeners can take before the system may kill the node. */
    long survivableBytes() {
        return Math.min(mostListenerBytes, shares.machine()) + shares.lastResort() - listenerBytes.getAsLong();
    }

    boolean needsShortLogs() {
        return diskRoomBytes < DISK_PER_IMAGE * largestImageBytes;
    }

    /** As of the last measurement. */
    long diskRoomBytes() {
        return diskRoomBytes;
    }

    /** All that open slots may take, what they hold included. Only leaders may use the last of it. */
    long slotBudgetBytes() {
        return memoryWith(0).roomBytes() + slotBytes.getAsLong() + shares.lentToLeaders();
    }

    /**
     * What all outboxes may hold without writing it. That puts off snapshots, so it also bounds the log that a start must replay. Only
     * a large machine replays fast enough, and it gives the memory back long before the slots need it.
     */
    long heldRowBytes() {
        long room = Math.min(memoryWith(0).roomBytes() / 2, diskRoomBytes / DISK_PER_HELD_BYTE);
        return LedgerLimits.isLarge(env) ? Math.clamp(room, 0, env.processors() * HELD_BYTES_A_PROCESSOR) : 0;
    }

    /**
     * What slots have taken of the margin counts as free, so that they alone never make the node warn or refuse. They give way within
     * a second, where a node that was full would hand all its leads to others that are just as short.
     */
    NodeMemory memory() {
        return memoryWith(Math.clamp(-memoryWith(0).roomBytes(), 0, slotBytes.getAsLong()));
    }

    /** The nearest of three limits: on the whole process, on all tables, and on the counters' alone. */
    private NodeMemory memoryWith(long freedBytes) {
        long counters = counterBytes.getAsLong();
        long spare = Math.min(mostListenerBytes, shares.listenersAndCounters() - counters)
                - listenerBytes.getAsLong()
                + freedBytes;
        // Scaled to the tables' limit, so that both warn at the same share of theirs.
        double countersLeft =
                countersHaveRoom.getAsBoolean() ? 1 - (double) counters / shares.countersBeforeRefusing() : 0;
        return new NodeMemory(
                shares.machine(), Math.min(spare, (long) (countersLeft * shares.listenersAndCounters())), counters);
    }
}
