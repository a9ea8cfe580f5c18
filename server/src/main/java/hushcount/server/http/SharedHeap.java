package hushcount.server.http;

import org.jspecify.annotations.Nullable;

/** The heap that the requests of several lanes may hold together, those beyond their lanes' budgets included. Its {@link #lock} guards it. */
final class SharedHeap {
    private final long mostBytes;
    private final @Nullable SharedHeap whole;
    private long usedBytes;

    SharedHeap(long mostBytes) {
        this(mostBytes, null);
    }

    private SharedHeap(long mostBytes, @Nullable SharedHeap whole) {
        this.mostBytes = mostBytes;
        this.whole = whole;
    }

    /** For lanes that may hold only so much of this. */
    SharedHeap part(long bytes) {
        return new SharedHeap(bytes, this);
    }

    /** The same for all parts, since what one lane gives back may be what another waits for. */
    Object lock() {
        return whole == null ? this : whole.lock();
    }

    long mostBytes() {
        return mostBytes;
    }

    boolean hasRoomFor(long bytes) {
        return usedBytes + bytes <= mostBytes && (whole == null || whole.hasRoomFor(bytes));
    }

    void charge(long bytes) {
        usedBytes += bytes;
        if (whole != null) {
            whole.charge(bytes);
        }
    }
}
