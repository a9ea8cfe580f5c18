package hushcount.server.ledger.files;

import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import hushcount.wire.HashRange;

/** Arithmetic on ranges of unsigned hashes. */
public final class Ranges {
    private Ranges() {}

    public static boolean overlap(HashRange one, HashRange other) {
        return one.contains(other.first()) || other.contains(one.first());
    }

    static boolean covers(HashRange outer, HashRange inner) {
        return outer.contains(inner.first()) && outer.contains(inner.last());
    }

    /** They must overlap. */
    public static HashRange common(HashRange one, HashRange other) {
        return new HashRange(
                one.contains(other.first()) ? other.first() : one.first(),
                one.contains(other.last()) ? other.last() : one.last());
    }

    /** How much of an amount that is spread evenly over the whole falls into a part of it. */
    static long share(long amount, HashRange part, HashRange whole) {
        return part.equals(whole) ? amount : (long) Math.ceil(amount * (width(part) / width(whole)));
    }

    static void write(HashRange range, ByteWriter out) {
        out.writeLong(range.first()).writeLong(range.last());
    }

    static HashRange read(ByteReader in) {
        return new HashRange(in.readLong(), in.readLong());
    }

    /** In pairs of hashes, so that the widest range does not overflow. */
    private static double width(HashRange range) {
        return ((range.last() - range.first()) >>> 1) + 1.0;
    }
}
