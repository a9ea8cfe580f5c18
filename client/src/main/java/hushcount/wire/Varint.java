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

    /**
     * Like {@link #write}, for numbers of unpredictable size, such as differences of times: it does not branch on up to
     * four bytes. It may overwrite that many.
     */
    static int writeMixed(byte[] bytes, int offset, long value) {
        if (value >>> 28 != 0) {
            return write(bytes, offset, value);
        }
        int small = (int) value;
        int spread = (small & 0x7f) | (small << 1 & 0x7f00) | (small << 2 & 0x7f0000) | (small << 3 & 0x7f000000);
        int lastByte = (31 - Integer.numberOfLeadingZeros(spread | 1)) >>> 3;
        LittleEndian.putInt(bytes, offset, spread | (0x808080 >>> (24 - Byte.SIZE * lastByte)));
        return offset + lastByte + 1;
    }

    /** Maps 0, -1, 1, -2 ... to 0, 1, 2, 3 ..., so that small negative numbers stay short. */
    public static long zigzag(long value) {
        return value << 1 ^ value >> 63;
    }

    public static long unzigzag(long value) {
        return value >>> 1 ^ -(value & 1);
    }
}
