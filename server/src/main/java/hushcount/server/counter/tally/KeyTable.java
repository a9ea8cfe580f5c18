package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hushcount.server.counter.file.DamageException;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.file.KeyIndex;
import hushcount.wire.ByteWriter;
import hushcount.wire.Varint;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;

/**
 * A day's keys and their exact counts, off the heap.
 *
 * <p>A slot holds 32 bits of a key's hash and its ordinal plus one. Slots lie nearly in the order of those bits, so
 * growing is one pass that reads no key. An entry, by ordinal, holds the key's place and 24 bits of count; the few
 * larger counts are in a map.
 *
 * <p>An entry also holds a second hash of 64 bits, so counting never reads a saved key, which may be paged out. With
 * the bits that pick the shard that makes 103 secret bits: two of 300 million keys share them once in 10¹⁴ days.
 */
final class KeyTable implements KeyIndex, AutoCloseable {
    private static final int COUNT_BITS = Long.SIZE - KeyBytes.PLACE_BITS;
    private static final long LARGE = (1L << COUNT_BITS) - 1;
    private static final double MOST_LOAD = 0.8;
    private static final double GOLDEN_RATIO = 1.618034;

    private final KeyHasher hasher;
    private final KeyBytes keys = new KeyBytes();
    private final Map<Integer, Long> largeCounts = new HashMap<>();
    private final Entries entries = new Entries();
    private OffHeap slots;
    private long slotCount;
    private int size;
    private int savedSize;

    /** Shards fill at the same pace, so each starts with different room, and they do not all pause to grow at once. */
    KeyTable(KeyHasher hasher, int shard, int expectedKeys) {
        this.hasher = hasher;
        slotCount = (long) ((expectedKeys + 64) / MOST_LOAD * (1.02 + 0.5 * (shard * GOLDEN_RATIO % 1)));
        slots = emptySlots(slotCount * Long.BYTES);
    }

    /** Takes in a log's keys, each with a count of 0, and returns their hashes by ordinal. */
    long[] restore(DayContents log) {
        long[] hashes = new long[log.commit().keyCount()];
        log.forEachKey(hasher, (ordinal, hash, fingerprint, offset, length) -> {
            hashes[ordinal] = hash;
            entries.append((offset - Varint.size(length)) << COUNT_BITS, fingerprint);
        });
        for (; size < hashes.length; size++) {
            place(slots.memory(), slotCount, slot(hashes[size], size));
        }
        savedSize = size;
        keys.saved(log.file(), 0);
        return hashes;
    }

    int size() {
        return size;
    }

    /**
     * Reads the slots, and then the entries, that these hashes lead to. The reads of one pass do not depend
     * on each other, so their cache misses overlap. The result means nothing, but must be kept.
     */
    long warm(long[] hashes, int count, long[] work) {
        MemorySegment table = slots.memory();
        for (int i = 0; i < count; i++) {
            work[i] = table.getAtIndex(JAVA_LONG, home(hashes[i], slotCount));
        }
        int found = 0;
        for (int i = 0; i < count; i++) {
            long slot = work[i];
            for (long at = home(hashes[i], slotCount); slot != 0 && !sameBits(slot, hashes[i]); ) {
                at = at + 1 == slotCount ? 0 : at + 1;
                slot = table.getAtIndex(JAVA_LONG, at);
            }
            work[found] = ordinal(slot);
            found += slot == 0 ? 0 : 1;
        }

        long sum = 0;
        for (int i = 0; i < found; i++) {
            sum += entries.get((int) work[i]);
        }
        return sum;
    }

    /** The key's ordinal, which is the next one if the key is new. */
    int intern(byte[] bytes, int offset, int length, long hash) {
        long fingerprint = hasher.fingerprint(bytes, offset, length);
        int ordinal = find(hash, fingerprint);
        if (ordinal != ABSENT) {
            return ordinal;
        }
        if (size >= slotCount * MOST_LOAD) {
            growSlots();
        }
        entries.append(keys.append(bytes, offset, length) << COUNT_BITS, fingerprint);
        place(slots.memory(), slotCount, slot(hash, size));
        return size++;
    }

    @Override
    public int ordinalOf(byte[] key, long hash) {
        if (slots.equals(OffHeap.NONE)) {
            throw new IllegalStateException("the day was closed");
        }
        // The saved key is not read: whether its page is cached would show in a look-up's duration.
        return find(hash, hasher.fingerprint(key, 0, key.length));
    }

    /** The key's bytes, verified. */
    byte[] key(int ordinal) {
        byte[] key = keys.read(entries.get(ordinal) >>> COUNT_BITS);
        if (hasher.fingerprint(key, 0, key.length) != entries.fingerprint(ordinal)) {
            throw new DamageException("a saved key is damaged");
        }
        return key;
    }

    long count(int ordinal) {
        long count = entries.get(ordinal) & LARGE;
        return count == LARGE ? largeCounts.getOrDefault(ordinal, LARGE) : count;
    }

    void setCount(int ordinal, long count) {
        if (count > LARGE) {
            largeCounts.put(ordinal, count);
        }
        entries.set(ordinal, (entries.get(ordinal) & ~LARGE) | Math.min(count, LARGE));
    }

    /** The keys below an ordinal that the log lacks. */
    ByteWriter unsaved(int keyCount) {
        return keys.firstWaiting(waitingBytesBefore(keyCount));
    }

    /** The log's newest checkpoint holds what {@link #unsaved} gave. */
    void saved(DayContents log) {
        int keyCount = log.commit().keyCount();
        long bytes = waitingBytesBefore(keyCount);
        long logOffset = log.newestKeysOffset();
        keys.saved(log.file(), bytes);
        for (int ordinal = savedSize; ordinal < size; ordinal++) {
            long place = entries.get(ordinal) >>> COUNT_BITS;
            long moved = ordinal < keyCount ? logOffset + KeyBytes.offset(place) : place - bytes;
            entries.set(ordinal, moved << COUNT_BITS | (entries.get(ordinal) & LARGE));
        }
        savedSize = keyCount;
    }

    long offHeapBytes() {
        return slots.memory().byteSize() + entries.bytes() + keys.offHeapBytes();
    }

    @Override
    public void close() {
        slots.close();
        slots = OffHeap.NONE;
        entries.close();
        keys.close();
    }

    private int find(long hash, long fingerprint) {
        MemorySegment table = slots.memory();
        for (long at = home(hash, slotCount); ; at = at + 1 == slotCount ? 0 : at + 1) {
            long slot = table.getAtIndex(JAVA_LONG, at);
            if (slot == 0) {
                return ABSENT;
            }
            if (sameBits(slot, hash) && entries.fingerprint(ordinal(slot)) == fingerprint) {
                return ordinal(slot);
            }
        }
    }

    private void growSlots() {
        OffHeap grown = emptySlots(slots.grownBytes());
        long grownCount = grown.memory().byteSize() / Long.BYTES;
        for (long at = 0; at < slotCount; at++) {
            long slot = slots.memory().getAtIndex(JAVA_LONG, at);
            if (slot != 0) {
                place(grown.memory(), grownCount, slot);
            }
        }
        slots.close();
        slots = grown;
        slotCount = grownCount;
    }

    /** A fresh page that is read before it is written faults twice, and the second fault interrupts every core. */
    private static OffHeap emptySlots(long bytes) {
        OffHeap empty = OffHeap.allocate(bytes);
        empty.memory().fill((byte) 0);
        return empty;
    }

    /** The size of the keys below an ordinal that the log lacks. */
    long waitingBytesBefore(int ordinal) {
        return ordinal == size ? keys.waitingBytes() : KeyBytes.offset(entries.get(ordinal) >>> COUNT_BITS);
    }

    private static void place(MemorySegment table, long slotCount, long slot) {
        long at = home(slot >>> Integer.SIZE, slotCount);
        while (table.getAtIndex(JAVA_LONG, at) != 0) {
            at = at + 1 == slotCount ? 0 : at + 1;
        }
        table.setAtIndex(JAVA_LONG, at, slot);
    }

    private static long home(long hash, long slotCount) {
        return (Integer.toUnsignedLong((int) hash) * slotCount) >>> Integer.SIZE;
    }

    private static long slot(long hash, int ordinal) {
        return hash << Integer.SIZE | (ordinal + 1L);
    }

    private static int ordinal(long slot) {
        return (int) slot - 1;
    }

    private static boolean sameBits(long slot, long hash) {
        return (int) (slot >>> Integer.SIZE) == (int) hash;
    }
}
