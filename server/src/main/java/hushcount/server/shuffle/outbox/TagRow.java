package hushcount.server.shuffle.outbox;

import hushcount.wire.ByteWriter;
import hushcount.wire.LittleEndian;

/**
 * Carries the random tag of the leader that sealed a minute to every counter shard. It is the one row of each of the seal's
 * slices, so the chain and the sums cover it like any other. Once the ledger's caps have risen, one more byte has the factor by which it divided the minute's charges.
 */
public final class TagRow {
    /** No key has this index. */
    private static final byte KEY_INDEX = -1;

    private static final int KEY_BYTES = 1 + Long.BYTES;
    private static final int TAG_OFFSET = 2;

    private TagRow() {}

    /** The chunk that follows a minute's rows, and seals through {@code sealedMinute}. */
    public static Chunk seal(Cursor from, int counterShards, int sealedMinute, int child, long tag, int factor) {
        byte[] key = new ByteWriter()
                .writeByte(KEY_INDEX)
                .writeLong(tag)
                .writeByte((byte) factor)
                .toByteArray();
        ByteWriter row = new ByteWriter();
        Slice.writeRow(row, key, 0, factor > 1 ? KEY_BYTES + 1 : KEY_BYTES, 0);
        return Chunk.Builder.forEveryShard(counterShards, row.toByteArray(), tag)
                .build(from, sealedMinute, child);
    }

    /** Of a slice that is not read yet. */
    public static boolean isIn(Slice slice) {
        return (slice.bytes() == Slice.rowBytes(KEY_BYTES, 0) || hasFactor(slice))
                && slice.array()[slice.position() + 1] == KEY_INDEX;
    }

    public static int factorOf(Slice slice) {
        return hasFactor(slice) ? Byte.toUnsignedInt(slice.array()[slice.position() + TAG_OFFSET + Long.BYTES]) : 1;
    }

    private static boolean hasFactor(Slice slice) {
        return slice.bytes() == Slice.rowBytes(KEY_BYTES + 1, 0);
    }

    public static long tagOf(Slice slice) {
        return LittleEndian.getLong(slice.array(), slice.position() + TAG_OFFSET);
    }
}
