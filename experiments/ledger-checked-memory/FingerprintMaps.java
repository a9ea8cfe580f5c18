package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.lang.foreign.MemorySegment;

/**
 * Very many small maps from a fingerprint to 16 bits, where 0 means absent. Each listener has one for its event ids and
 * one for its keys.
 *
 * <p>A map is a cell and a byte for its depth, both the caller's and at first zero. At depth 0 the cell points to its one
 * bucket; otherwise to an array of 2^depth cells, which point to buckets. A full bucket doubles the array, so a look-up
 * scans one short bucket however large the map is. Buckets are packed with no empty slots:
 *
 * <pre>owner (4) | count (4) | tags (2 each) | rests (each: the value in 2 bytes, then the fingerprint above its tag)</pre>
 */
final class FingerprintMaps {
    private static final int COUNT = RecordPool.OWNER_BYTES;
    private static final int TAGS = COUNT + Integer.BYTES;
    private static final int TAG_MASK = 0xffff;
    /** Buckets grow by as many entries as a long holds tags. */
    private static final int STEP = 4;

    private static final int MOST_ENTRIES = 96;
    private static final long EACH_LANE = 0x0001_0001_0001_0001L;
    private static final long LANE_SIGNS = 0x8000_8000_8000_8000L;

    private final Memory memory;
    private final int restBytes;
    private final int depthOffset;
    private final long salt;
    private final RecordPool[] pools = new RecordPool[MOST_ENTRIES / STEP + 1];
    private final long[] movingTags = new long[MOST_ENTRIES];
    private final long[] movingRests = new long[MOST_ENTRIES];

    /**
     * @param fingerprintBytes 8, or 4 for fingerprints that are unsigned ints
     * @param depthOffset from a map's cell to its depth
     */
    FingerprintMaps(Memory memory, RecordPool.Pages pages, int fingerprintBytes, int depthOffset, long salt) {
        this.depthOffset = depthOffset;
        this.memory = memory;
        this.restBytes = fingerprintBytes;
        this.salt = salt;
        for (int steps = 1; steps < pools.length; steps++) {
            pools[steps] = new RecordPool(pages, TAGS + steps * STEP * (Character.BYTES + restBytes));
        }
    }

    int get(long map, long fingerprint) {
        long rest = find(bucketOf(map, fingerprint), fingerprint);
        return rest == 0 ? 0 : memory.getChar(rest);
    }

    void put(long map, long fingerprint, int value) {
        long rest = find(bucketOf(map, fingerprint), fingerprint);
        if (rest == 0) {
            add(map, fingerprint, value);
        } else {
            memory.putChar(rest, value);
        }
    }

    /** The bucket that holds the fingerprint if the map does, or 0. */
    long bucketOf(long map, long fingerprint) {
        return memory.getAddress(cellOf(map, fingerprint));
    }

    /** Loads the start of a bucket, for its effect on the cache. */
    int touchHead(long bucket) {
        return bucket == 0 ? 0 : memory.getInt(bucket + COUNT);
    }

    /** Loads the last tag and the last rest, next to which a new entry goes. */
    int touchTail(long bucket) {
        if (bucket == 0) {
            return 0;
        }
        int count = memory.getInt(bucket + COUNT);
        int middleTag = memory.getByte(bucket + TAGS + count);
        return middleTag + memory.getByte(tagAt(bucket, count - 1)) + memory.getByte(restAt(bucket, count, count) - 1);
    }

    /** Writes each bucket as its count, tags and rests, and then a count of 0. */
    void write(long map, ByteWriter out) {
        int depth = memory.getByte(map + depthOffset);
        long cells = depth == 0 ? map : memory.getAddress(map);
        for (long index = 0; index < 1L << depth; index++) {
            long bucket = memory.getAddress(cells + index * Integer.BYTES);
            if (bucket != 0) {
                int count = memory.getInt(bucket + COUNT);
                out.writeByte(count);
                memory.copyTo(out, bucket + TAGS, count * Character.BYTES);
                memory.copyTo(out, restAt(bucket, count, 0), count * restBytes);
            }
        }
        out.writeByte(0);
    }

    /** Writes the fingerprint's present value as a bucket of {@link #write}'s. */
    void writeOne(long map, long fingerprint, ByteWriter out) {
        out.writeByte(1).writeByte((int) fingerprint).writeByte((int) fingerprint >>> Byte.SIZE);
        long rest = (fingerprint & ~TAG_MASK) | get(map, fingerprint);
        if (restBytes == Long.BYTES) {
            out.writeLong(rest);
        } else {
            out.writeInt((int) rest);
        }
    }

    /** Puts what {@link #write} wrote. */
    void read(long map, ByteReader in) {
        byte[] bytes = in.array();
        for (int count = in.readByte(); count != 0; count = in.readByte()) {
            int tags = in.skip(count * Character.BYTES);
            for (int index = 0; index < count; index++) {
                int tag = (bytes[tags + 2 * index] & 0xff) | (bytes[tags + 2 * index + 1] & 0xff) << Byte.SIZE;
                long rest = restBytes == Long.BYTES ? in.readLong() : Integer.toUnsignedLong(in.readInt());
                put(map, (rest & ~TAG_MASK) | tag, (int) rest & TAG_MASK);
            }
        }
    }

    private long cellOf(long map, long fingerprint) {
        int depth = memory.getByte(map + depthOffset);
        return depth == 0 ? map : memory.getAddress(map) + (Scramble.of(fingerprint ^ salt) >>> -depth) * Integer.BYTES;
    }

    /** The address of the fingerprint's rest, or 0. Compares four tags at a time. */
    private long find(long bucket, long fingerprint) {
        if (bucket == 0) {
            return 0;
        }
        MemorySegment slab = memory.slab(bucket);
        long tags = Memory.offset(bucket) + TAGS;
        int count = memory.getInt(bucket + COUNT);
        long wanted = (fingerprint & TAG_MASK) * EACH_LANE;
        for (int first = 0; first < count; first += STEP) {
            long differences = slab.get(Memory.LONG, tags + 2L * first) ^ wanted;
            long zeroLanes = ~((differences & ~LANE_SIGNS) + ~LANE_SIGNS | differences) & LANE_SIGNS;
            for (; zeroLanes != 0; zeroLanes &= zeroLanes - 1) {
                int index = first + Long.numberOfTrailingZeros(zeroLanes) / Character.SIZE;
                long rest = restAt(bucket, count, index);
                if (index < count && (getRest(rest) ^ fingerprint) >>> Character.SIZE == 0) {
                    return rest;
                }
            }
        }
        return 0;
    }

    private void add(long map, long fingerprint, int value) {
        long cell = cellOf(map, fingerprint);
        long bucket = memory.getAddress(cell);
        int count = bucket == 0 ? 0 : memory.getInt(bucket + COUNT);
        if (count == MOST_ENTRIES) {
            deepen(map);
            add(map, fingerprint, value);
            return;
        }
        if (count % STEP == 0) {
            bucket = grow(cell, bucket, count);
        }
        memory.putInt(bucket + COUNT, count + 1);
        putEntry(bucket, count + 1, count, fingerprint, (fingerprint & ~TAG_MASK) | value);
    }

    private long grow(long cell, long bucket, int count) {
        long grown = poolFor(count + 1).allocate(cell);
        if (count > 0) {
            memory.copy(bucket + TAGS, grown + TAGS, count * Character.BYTES);
            memory.copy(restAt(bucket, count, 0), restAt(grown, count + 1, 0), count * restBytes);
            poolFor(count).free(bucket);
        }
        return grown;
    }

    /** Splits every bucket in two. The old array is left behind: it is a few bytes for each hundred entries. */
    private void deepen(long map) {
        int depth = memory.getByte(map + depthOffset);
        long cells = depth == 0 ? map : memory.getAddress(map);
        long doubled = memory.allocate((2 * Integer.BYTES) << depth);
        for (long index = 0; index < 1L << depth; index++) {
            long bucket = memory.getAddress(cells + index * Integer.BYTES);
            if (bucket != 0) {
                split(bucket, depth, doubled + 2 * index * Integer.BYTES);
            }
        }
        memory.putAddress(map, doubled);
        memory.putByte(map + depthOffset, depth + 1);
    }

    private void split(long bucket, int depth, long twoCells) {
        int count = memory.getInt(bucket + COUNT);
        int lower = 0;
        int upper = count;
        for (int index = 0; index < count; index++) {
            long tag = memory.getChar(tagAt(bucket, index));
            long rest = getRest(restAt(bucket, count, index));
            int place = Scramble.of(((rest & ~TAG_MASK) | tag) ^ salt) << depth < 0 ? --upper : lower++;
            movingTags[place] = tag;
            movingRests[place] = rest;
        }
        poolFor(count).free(bucket);
        fill(twoCells, 0, lower);
        fill(twoCells + Integer.BYTES, lower, count - lower);
    }

    private void fill(long cell, int from, int count) {
        if (count > 0) {
            long bucket = poolFor(count).allocate(cell);
            memory.putInt(bucket + COUNT, count);
            for (int index = 0; index < count; index++) {
                putEntry(bucket, count, index, movingTags[from + index], movingRests[from + index]);
            }
        }
    }

    private void putEntry(long bucket, int count, int index, long tag, long rest) {
        memory.putChar(tagAt(bucket, index), (int) tag);
        if (restBytes == Long.BYTES) {
            memory.putLong(restAt(bucket, count, index), rest);
        } else {
            memory.putInt(restAt(bucket, count, index), (int) rest);
        }
    }

    private long getRest(long address) {
        return restBytes == Long.BYTES ? memory.getLong(address) : Integer.toUnsignedLong(memory.getInt(address));
    }

    private RecordPool poolFor(int count) {
        return pools[(count + STEP - 1) / STEP];
    }

    private static long tagAt(long bucket, int index) {
        return bucket + TAGS + 2L * index;
    }

    private long restAt(long bucket, int count, int index) {
        return tagAt(bucket, count + STEP - 1 & -STEP) + (long) index * restBytes;
    }
}
