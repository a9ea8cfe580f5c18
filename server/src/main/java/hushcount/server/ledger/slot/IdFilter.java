package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.server.store.RawMemory;

/**
 * A Bloom filter of a slot's ids, which spares reads of the files that hold them. An id sets one bit in each of the
 * eight words of one cache line. Listeners share the filter, so it must never decide a verdict.
 *
 * <p>A checkpoint sizes the filter for the ids that it expects before the next one. If more come, as when checkpoints fall
 * behind, they go into further <i>layers</i>. An overfull filter would send ever more new ids to the disk, and so slow down a
 * node that is already short of time.
 */
final class IdFilter {
    static final int MOST_LISTED_LINES = 2;

    /** A full filter takes about 2 in 1,000 new ids for known ones. It is half of a heavy listener's memory. */
    private static final int BITS_UNDER_LARGE_CAPS = 14;
    /** About 1 in 4,000. Further layers have this many too, since their mistakes add up. */
    private static final int AMPLE_BITS = 20;
    /** The first layer takes this part more than its capacity. That costs a few reads, which is less than more memory would. */
    private static final int GRACE_DIVISOR = 8;
    /** The second layer has this part of the first one's lines, and each later one twice those of the one before. */
    private static final int SECOND_LAYER_DIVISOR = 4;

    private static final int LINE_BITS = RawMemory.LINE_BYTES * Byte.SIZE;
    private static final int WORDS = RawMemory.LINE_BYTES / Long.BYTES;
    private static final int BITS_TO_PICK_BIT = 6;
    private static final long SPREAD = 0xbf58_476d_1ce4_e5b9L;

    /** The ids that the first layer was sized for. */
    final long capacity;
    /** Of the first layer. */
    final int lines;

    int layers;
    /** How many more ids the last layer takes. */
    long room;

    private long start;
    private long lastStart;
    private int lastLines;

    IdFilter(long capacity, int lines, int layers, long room) {
        this.capacity = capacity;
        this.lines = lines;
        this.layers = layers;
        this.room = room;
    }

    static IdFilter sizedFor(Calibration day, long ids) {
        int bits = day.hasLargeCaps() ? BITS_UNDER_LARGE_CAPS : AMPLE_BITS;
        return new IdFilter(
                ids, Math.toIntExact(Math.max(1, Math.ceilDiv(ids * bits, LINE_BITS))), 1, ids + ids / GRACE_DIVISOR);
    }

    /** The same sizes, for another region into which the bits are copied. */
    IdFilter copy() {
        return new IdFilter(capacity, lines, layers, room);
    }

    /** Says where the layers lie, and leaves that memory as it is. */
    void place(long address) {
        start = address;
        lastStart = address + bytesBefore(layers - 1);
        lastLines = linesOf(layers - 1);
    }

    long start() {
        return start;
    }

    long bytes() {
        return bytesBefore(layers);
    }

    /** The caller makes room for it, fills that with zeros and calls {@link #place}. */
    void addLayer() {
        room = (long) linesOf(layers++) * LINE_BITS / AMPLE_BITS;
    }

    static long hash(long listenerHash, long id) {
        return Hashing.mix(listenerHash, id);
    }

    /** Lists the id's lines in the first and the last layer. */
    void list(long hash, Lines wanted) {
        wanted.add(line(start, lines, hash));
        if (layers > 1) {
            wanted.add(line(lastStart, lastLines, hash));
        }
    }

    /** The caller has {@linkplain Region#makeRoomForIds made room}. */
    void add(long hash) {
        long line = line(lastStart, lastLines, hash);
        long bits = bits(hash);
        for (int word = 0; word < WORDS; word++, bits >>>= BITS_TO_PICK_BIT) {
            long at = line + (long) Long.BYTES * word;
            RawMemory.putLong(at, RawMemory.getLong(at) | 1L << bits);
        }
        room--;
    }

    /** The same for the first hashes of an array, whose lines are fetched together. */
    void addAll(long[] hashes, int count, Lines wanted) {
        for (int at = 0; at < count; at++) {
            wanted.add(line(lastStart, lastLines, hashes[at]));
        }
        wanted.fetch();
        for (int at = 0; at < count; at++) {
            add(hashes[at]);
        }
    }

    boolean mayHave(long hash) {
        return has(line(start, lines, hash), hash) || (layers > 1 && furtherLayersMayHave(hash));
    }

    private boolean furtherLayersMayHave(long hash) {
        for (int layer = 1; layer < layers; layer++) {
            if (has(line(start + bytesBefore(layer), linesOf(layer), hash), hash)) {
                return true;
            }
        }
        return false;
    }

    private int linesOf(int layer) {
        return layer == 0 ? lines : Math.ceilDiv(lines, SECOND_LAYER_DIVISOR) << (layer - 1);
    }

    private long bytesBefore(int layer) {
        return layer == 0 ? 0 : RawMemory.LINE_BYTES * ((long) lines + linesOf(layer) - linesOf(1));
    }

    private static long line(long layer, int layerLines, long hash) {
        return layer + (long) RawMemory.LINE_BYTES * Hashing.below(hash, layerLines);
    }

    private static boolean has(long line, long hash) {
        long bits = bits(hash);
        return hasHalf(line, bits) && hasHalf(line + RawMemory.LINE_BYTES / 2, bits >>> (WORDS / 2 * BITS_TO_PICK_BIT));
    }

    /** Nearly every new id fails in the first half of its line. */
    private static boolean hasHalf(long address, long bits) {
        long all = 1;
        for (int word = 0; word < WORDS / 2; word++) {
            all &= RawMemory.getLong(address + (long) Long.BYTES * word) >>> (bits >>> (BITS_TO_PICK_BIT * word));
        }
        return all != 0;
    }

    /** Ids of one line agree in the hash's high bits, so the bits within the line come from a further product. */
    private static long bits(long hash) {
        return (hash * SPREAD) >>> (Long.SIZE - WORDS * BITS_TO_PICK_BIT);
    }
}
