package hushcount.server.ledger.table;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;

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
        return rest == 0 ? 0 : Memory.getChar(rest);
    }

    void put(long map, long fingerprint, int value) {
        long rest = find(bucketOf(map, fingerprint), fingerprint);
        if (rest != 0) {
            Memory.putChar(rest, value);
        } else if (value != 0) {
            add(map, fingerprint, value);
        }
    }

    /** Like {@link #put}, for a fingerprint that is known to be absent. */
    void add(long map, long fingerprint, int value) {
        long cell = cellOf(map, fingerprint);
        long bucket = memory.getAddress(cell);
        int count = countOf(bucket);
        if (count % STEP == 0) {
            if (count == MOST_ENTRIES) {
                deepen(map);
                put(map, fingerprint, value);
                return;
            }
            bucket = grow(cell, bucket, count);
        }
        Memory.putInt(bucket + COUNT, count + 1);
        putEntry(bucket, count + 1, count, fingerprint, (fingerprint & ~TAG_MASK) | value);
    }

    /** The cell that points to the bucket where the fingerprint belongs. A bucket may be empty. */
    long cellOf(long map, long fingerprint) {
        int depth = Memory.getByte(map + depthOffset);
        return depth == 0 ? map : memory.getAddress(map) + (Scramble.of(fingerprint ^ salt) >>> -depth) * Integer.BYTES;
    }

    static int countOf(long bucket) {
        return Memory.getInt(bucket + COUNT);
    }

    /** Loads the lines of a bucket that adding to it will need, for the effect on the cache. */
    int touch(long bucket) {
        int count = countOf(bucket);
        long last = restAt(bucket, count, count) - 1;
        long needed = count % STEP == 0 ? last : tagAt(bucket, count) - 1;
        int sum = Memory.getByte(last);
        for (long line = bucket | Memory.LINE_BYTES - 1; line < needed; line += Memory.LINE_BYTES) {
            sum += Memory.getByte(line + 1);
        }
        return sum;
    }

    /** Writes each bucket as its count, tags and rests, and then a count of 0. */
    void write(long map, ByteWriter out) {
        int depth = Memory.getByte(map + depthOffset);
        long cells = depth == 0 ? map : memory.getAddress(map);
        for (long index = 0; index < 1L << depth; index++) {
            long bucket = memory.getAddress(cells + index * Integer.BYTES);
            int count = countOf(bucket);
            if (count > 0) {
                out.writeByte(count);
                Memory.copyTo(out, bucket + TAGS, count * Character.BYTES);
                Memory.copyTo(out, restAt(bucket, count, 0), count * restBytes);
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

    /** Puts what {@link #write} wrote. A map that was empty needs no search for each entry. */
    void read(long map, ByteReader in) {
        boolean wasEmpty = Memory.getInt(map) == 0;
        byte[] bytes = in.array();
        for (int count = in.readByte(); count != 0; count = in.readByte()) {
            int tags = in.skip(count * Character.BYTES);
            for (int index = 0; index < count; index++) {
                int tag = (bytes[tags + 2 * index] & 0xff) | (bytes[tags + 2 * index + 1] & 0xff) << Byte.SIZE;
                long rest = restBytes == Long.BYTES ? in.readLong() : Integer.toUnsignedLong(in.readInt());
                long fingerprint = (rest & ~TAG_MASK) | tag;
                if (wasEmpty && (char) rest != 0) {
                    add(map, fingerprint, (char) rest);
                } else if (!wasEmpty) {
                    put(map, fingerprint, (char) rest);
                }
            }
        }
    }

    private long bucketOf(long map, long fingerprint) {
        return memory.getAddress(cellOf(map, fingerprint));
    }

    /** The address of the fingerprint's rest, or 0. Compares four tags at a time, and passes over entries set to 0. */
    private long find(long bucket, long fingerprint) {
        int count = countOf(bucket);
        long wanted = (fingerprint & TAG_MASK) * EACH_LANE;
        for (int first = 0; first < count; first += STEP) {
            long differences = Memory.getLong(tagAt(bucket, first)) ^ wanted;
            long zeroLanes = ~((differences & ~LANE_SIGNS) + ~LANE_SIGNS | differences) & LANE_SIGNS;
            for (; zeroLanes != 0; zeroLanes &= zeroLanes - 1) {
                int index = first + Long.numberOfTrailingZeros(zeroLanes) / Character.SIZE;
                long rest = restAt(bucket, count, index);
                if (index < count
                        && (getRest(rest) ^ fingerprint) >>> Character.SIZE == 0
                        && Memory.getChar(rest) != 0) {
                    return rest;
                }
            }
        }
        return 0;
    }

    private long grow(long cell, long bucket, int count) {
        long grown = poolFor(count + 1).allocate(cell);
        if (count > 0) {
            Memory.copy(bucket + TAGS, grown + TAGS, count * Character.BYTES);
            Memory.copy(restAt(bucket, count, 0), restAt(grown, count + 1, 0), count * restBytes);
            poolFor(count).free(bucket);
        }
        return grown;
    }

    /** Splits every bucket in two. The old array is left behind: it is a few bytes for each hundred entries. */
    private void deepen(long map) {
        int depth = Memory.getByte(map + depthOffset);
        long cells = depth == 0 ? map : memory.getAddress(map);
        long doubled = memory.allocate((2 * Integer.BYTES) << depth);
        for (long index = 0; index < 1L << depth; index++) {
            long bucket = memory.getAddress(cells + index * Integer.BYTES);
            if (countOf(bucket) > 0) {
                split(bucket, depth, doubled + 2 * index * Integer.BYTES);
            }
        }
        memory.putAddress(map, doubled);
        Memory.putByte(map + depthOffset, depth + 1);
    }

    private void split(long bucket, int depth, long twoCells) {
        int count = countOf(bucket);
        int lower = 0;
        int upper = count;
        for (int index = 0; index < count; index++) {
            long tag = Memory.getChar(tagAt(bucket, index));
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
            Memory.putInt(bucket + COUNT, count);
            for (int index = 0; index < count; index++) {
                putEntry(bucket, count, index, movingTags[from + index], movingRests[from + index]);
            }
        }
    }

    private void putEntry(long bucket, int count, int index, long tag, long rest) {
        Memory.putChar(tagAt(bucket, index), (int) tag);
        if (restBytes == Long.BYTES) {
            Memory.putLong(restAt(bucket, count, index), rest);
        } else {
            Memory.putInt(restAt(bucket, count, index), (int) rest);
        }
    }

    private long getRest(long address) {
        return restBytes == Long.BYTES ? Memory.getLong(address) : Integer.toUnsignedLong(Memory.getInt(address));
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
