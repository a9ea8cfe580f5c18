package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import hushcount.server.counter.file.DamageException;
import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;
import hushcount.wire.Varint;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The keys themselves, each after its length. Saved keys are read from the log's mapping, so the system may page cold
 * ones out; newer ones wait in memory. A place is an offset in the log, or {@link #UNSAVED} plus an offset among the
 * waiting keys.
 */
final class KeyBytes implements AutoCloseable {
    static final int PLACE_BITS = 40;
    private static final long UNSAVED = 1L << (PLACE_BITS - 1);
    private static final long LEAST_BYTES = 256;
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private MemorySegment log = MemorySegment.NULL;
    private OffHeap waiting = OffHeap.NONE;
    private long waitingBytes;

    /** Fresh memory is dear, so room is made in one step for as many keys as the last checkpoint had. */
    private long expectedBytes = LEAST_BYTES;

    /** Returns the key's place. */
    long append(byte[] bytes, int offset, int length) {
        long start = waitingBytes;
        long end = start + Varint.size(length) + length;
        if (end > waiting.memory().byteSize()) {
            waiting = waiting.move(0, start, end <= expectedBytes ? expectedBytes : 2 * end);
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

    /** Brings a key of about this length into the processor's cache. */
    int touch(long place, int length) {
        MemorySegment memory = memory(place);
        long end = Math.min(offset(place) + length, memory.byteSize() - 1);
        return memory.get(JAVA_BYTE, offset(place)) + memory.get(JAVA_BYTE, end);
    }

    boolean holds(long place, byte[] bytes, int offset, int length) {
        MemorySegment memory = memory(place);
        long start = offset(place) + Varint.size(length);
        if (length(memory, offset(place)) != length || start + length > memory.byteSize()) {
            return false;
        }
        if (length < Long.BYTES) {
            return Arrays.equals(read(place), 0, length, bytes, offset, offset + length);
        }
        int lastWord = length - Long.BYTES;
        long difference = memory.get(WORD, start + lastWord) ^ LittleEndian.getLong(bytes, offset + lastWord);
        for (int at = 0; at < lastWord; at += Long.BYTES) {
            difference |= memory.get(WORD, start + at) ^ LittleEndian.getLong(bytes, offset + at);
        }
        return difference == 0;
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
        expectedBytes = LEAST_BYTES + bytes + bytes / 8;
        if (bytes > 0) {
            waiting = waiting.move(bytes, waitingBytes, waitingBytes - bytes);
            waitingBytes -= bytes;
        }
    }

    long offHeapBytes() {
        return waiting.memory().byteSize();
    }

    @Override
    public void close() {
        waiting.close();
    }

    private static int length(MemorySegment memory, long at) {
        int low = memory.get(JAVA_BYTE, at);
        return low >= 0 ? low : (low & 0x7f) | (memory.get(JAVA_BYTE, at + 1) & 0x7f) << 7;
    }

    private MemorySegment memory(long place) {
        return place >= UNSAVED ? waiting.memory() : log;
    }
}
