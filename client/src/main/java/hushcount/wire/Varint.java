package hushcount.wire;

/** Unsigned LEB128. {@link ByteReader} reads it, and refuses any but the shortest form. */
public final class Varint {
    public static final int MAX_BYTES = 10;

    private Varint() {}

    public static int size(long value) {
        return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Returns the offset just past what it wrote. */
    public static int write(byte[] bytes, int offset, long value) {
        int at = offset;
        long rest = value;
        while ((rest & ~0x7fL) != 0) {
            bytes[at++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[at++] = (byte) rest;
        return at;
    }

    /** Maps 0, -1, 1, -2 ... to 0, 1, 2, 3 ..., so that small negative numbers stay short. */
    public static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    public static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
