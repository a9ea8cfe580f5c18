package hushcount.server.shuffle.outbox;

import hushcount.wire.Crc;

/**
 * The terms of the sums that vouch for rows. They are added modulo 2⁶⁴, so sums merge in any order and grouping, and a
 * slice that comes twice does not cancel out. They guard against faults, not against a node that lies.
 */
final class SliceSums {
    private SliceSums() {}

    static long ofSlice(int counterShard, SliceBytes slice) {
        return ofSlice(counterShard, slice.length(), Crc.of(slice.array(), slice.offset(), slice.length()));
    }

    static long ofSlice(int counterShard, int length, int checksum) {
        return mix(mix(counterShard) + ((long) length << Integer.SIZE | Integer.toUnsignedLong(checksum)));
    }

    /** The terms of consecutive ways add up to that of the whole way. */
    static long ofWay(int counterShard, Cursor from, Cursor next, int child) {
        return ofPlace(counterShard, next) - ofPlace(counterShard, from) + (child == 0 ? 0 : mix(child));
    }

    private static long ofPlace(int counterShard, Cursor at) {
        long minuteAndShard = (long) at.sealedMinute() << Integer.SIZE | counterShard;
        return mix(mix(mix(at.head() + at.shard()) + at.seq()) + minuteAndShard);
    }

    /** SplitMix64's step. */
    private static long mix(long value) {
        long bits = value + 0x9e37_79b9_7f4a_7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58_476d_1ce4_e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d0_49bb_1331_11ebL;
        return bits ^ (bits >>> 31);
    }
}
