package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import hushcount.server.counter.file.DamageException;
import hushcount.wire.ByteWriter;
import hushcount.wire.Varint;
import java.lang.foreign.MemorySegment;

/**
 * The keys themselves, each after its length. Saved keys are read from the log's mapping, so the system may page cold
 * ones out; newer ones wait in memory. A place is an offset in the log, or {@link #UNSAVED} plus an offset among the
 * waiting keys.
 */
final class KeyBytes implements AutoCloseable {
    static final int PLACE_BITS = 40;
    private static final long UNSAVED = 1L << (PLACE_BITS - 1);
    private static final long LEAST_BYTES = 256;
    /** Room that is not used yet takes no memory, while moving does. */
    private static final int GROWTH = 8;

    private MemorySegment log = MemorySegment.NULL;
    private OffHeap waiting = OffHeap.NONE;
    private long waitingBytes;

    /** Returns the key's place. */
    long append(byte[] bytes, int offset, int length) {
        long start = waitingBytes;
        long end = start + Varint.size(length) + length;
        if (end > waiting.memory().byteSize()) {
            waiting = waiting.resize(start, LEAST_BYTES + GROWTH * end);
        }
        MemorySegment memory = waiting.memory();
        if (length < 0x80) {
            memory.set(JAVA_BYTE, start, (byte) length);
        } else {
            memory.set(JAVA_BYTE, start, (byte) (length | 0x80));
            memory.set(JAVA_BYTE, start + 1, (byte) (length >>> 7));
        }
        MemorySegment.copy(bytes, offset, memory, JAVA_BYTE, end - length, length);
        waitingBytes = end;
        return UNSAVED + start;
    }

    byte[] read(long place) {
        MemorySegment memory = memory(place);
        byte[] key = new byte[length(memory, offset(place))];
        long start = offset(place) + Varint.size(key.length);
        if (start + key.length > memory.byteSize()) {
            throw new DamageException("a saved key's length is damaged");
        }
        MemorySegment.copy(memory, JAVA_BYTE, start, key, 0, key.length);
        return key;
    }

    long waitingBytes() {
        return waitingBytes;
    }

    /** Where the waiting key at this place starts among the waiting keys. */
    static long offset(long place) {
        return place & (UNSAVED - 1);
    }

    ByteWriter firstWaiting(long bytes) {
        ByteWriter out = new ByteWriter(Math.toIntExact(bytes));
        out.reserve((int) bytes);
        MemorySegment.copy(waiting.memory(), JAVA_BYTE, 0, out.array(), 0, (int) bytes);
        return out;
    }

    /** The first of the waiting bytes are now in the log. */
    void saved(MemorySegment longerLog, long bytes) {
        if (longerLog.byteSize() >= UNSAVED) {
            throw new IllegalStateException("one shard's day is larger than 512 GiB");
        }
        log = longerLog;
        // Fresh memory is dear, so the room is kept for the next minute unless it is far too large.
        if (waiting.memory().byteSize() > LEAST_BYTES + 2 * GROWTH * waitingBytes) {
            waiting = waiting.resize(waitingBytes, LEAST_BYTES + 2 * waitingBytes);
        }
        waitingBytes -= bytes;
        MemorySegment.copy(waiting.memory(), bytes, waiting.memory(), 0, waitingBytes);
    }

    long offHeapBytes() {
        return waiting.memory().byteSize();
    }

    @Override
    public void close() {
        waiting.close();
        waiting = OffHeap.NONE;
    }

    private static int length(MemorySegment memory, long at) {
        int low = memory.get(JAVA_BYTE, at);
        return low >= 0 ? low : (low & 0x7f) | (memory.get(JAVA_BYTE, at + 1) & 0x7f) << 7;
    }

    private MemorySegment memory(long place) {
        return place >= UNSAVED ? waiting.memory() : log;
    }
}
