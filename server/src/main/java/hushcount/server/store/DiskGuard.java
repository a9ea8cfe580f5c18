package hushcount.server.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Says when to refuse new events, so that the disk keeps room for seals, snapshots and repair. */
public final class DiskGuard {
    private static final long MAX_RESERVE_BYTES = 2L << 30;
    private static final int RESERVE_DIVISOR = 8;
    private static final int FLOOR_DIVISOR = 32;

    private static final Pattern OUT_OF_ROOM = Pattern.compile("No space left on device|(Disk q|Q)uota exceeded");

    public interface Write<T> {
        T run() throws IOException;
    }

    private record Figures(long freeBytes, long reserveBytes) {}

    private final Supplier<Figures> figures;
    private final long totalBytes;
    private final Map<Object, Long> claimedBytes = new HashMap<>();
    private volatile long furtherReserveBytes;

    public DiskGuard(LongSupplier freeBytes, long reserveBytes) {
        this(Long.MAX_VALUE, () -> new Figures(freeBytes.getAsLong(), reserveBytes));
    }

    private DiskGuard(long totalBytes, Supplier<Figures> figures) {
        this.totalBytes = totalBytes;
        this.figures = figures;
    }

    /** Guards the disk of an existing directory, reserving an eighth of it or of its quota, or 2 GiB if that is less. */
    public static DiskGuard of(Path directory) throws IOException {
        DiskSpace space = new DiskSpace(directory);
        return new DiskGuard(space.now().totalBytes(), () -> {
            DiskSpace.Allowance now = space.now();
            return new Figures(now.usableBytes(), Math.min(MAX_RESERVE_BYTES, now.totalBytes() / RESERVE_DIVISOR));
        });
    }

    /** For a disk that never fills. */
    public static DiskGuard none() {
        return new DiskGuard(() -> Long.MAX_VALUE, 0);
    }

    /** Whether a write failed on a full disk or quota. Java tells that only by the system's words. */
    public static boolean ranOutOfRoom(Exception failure) {
        return failure instanceof IOException
                && OUT_OF_ROOM.matcher(String.valueOf(failure.getMessage())).find();
    }

    /** Sets the part of the reserve that grows with the node's state. */
    public void alsoReserve(long bytes) {
        furtherReserveBytes = bytes;
    }

    /** What is free beyond the reserve; negative within it. Costs some system calls. */
    public long roomBytes() {
        Figures now = figures.get();
        return now.freeBytes - now.reserveBytes - furtherReserveBytes;
    }

    /** What is free beyond the reserve, and not claimed. */
    private long unclaimedBytes() {
        return roomBytes() - allClaimedBytes();
    }

    /**
     * Keeps room for files until {@link #release}, if they stay out of the reserve and of other claims. Files that are no
     * larger than those they replace may borrow from the reserve, since only that frees them.
     */
    public synchronized boolean claim(Object claimant, long bytes, long replacedBytes) {
        release(claimant);
        // An eighth more is for the logs, which go on growing.
        boolean fits = allClaimedBytes() + bytes + bytes / 8 <= freeBytes()
                && (bytes <= replacedBytes || bytes - replacedBytes <= unclaimedBytes());
        if (fits) {
            claimedBytes.put(claimant, bytes);
        }
        return fits;
    }

    /** What is free and not claimed, down to the floor: the last of the reserve, which is kept for the logs. */
    public synchronized long unclaimedAboveFloorBytes() {
        Figures now = figures.get();
        return now.freeBytes - now.reserveBytes / FLOOR_DIVISOR - allClaimedBytes();
    }

    /** Like {@link #claim}, for a file that a release may wait for. It may use the reserve down to the floor. */
    synchronized boolean claimAboveFloor(Object claimant, long bytes) {
        release(claimant);
        boolean fits = bytes <= unclaimedAboveFloorBytes();
        if (fits) {
            claimedBytes.put(claimant, bytes);
        }
        return fits;
    }

    /** Makes a write of up to so many bytes. If they would reach the floor, it fails as on a full disk, and the logs go on. */
    public <T> T writeAboveFloor(long bytes, Write<T> write) throws IOException {
        Object claimant = new Object();
        if (!claimAboveFloor(claimant, bytes)) {
            throw new IOException("No space left on device, but for what the logs need");
        }
        try {
            return write.run();
        } finally {
            release(claimant);
        }
    }

    /** That part of a claim now shows in the free bytes, and would otherwise count twice. */
    public synchronized void noteWritten(Object claimant, long bytes) {
        claimedBytes.computeIfPresent(claimant, (_, claimed) -> Math.max(0, claimed - bytes));
    }

    public synchronized void release(Object claimant) {
        claimedBytes.remove(claimant);
    }

    private long allClaimedBytes() {
        return claimedBytes.values().stream().mapToLong(Long::longValue).sum();
    }

    public boolean hasRoom() {
        return roomBytes() > 0;
    }

    /** Of the disk or its quota, when the node started. */
    public long totalBytes() {
        return totalBytes;
    }

    public long freeBytes() {
        return figures.get().freeBytes;
    }
}
