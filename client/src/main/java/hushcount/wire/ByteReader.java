package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Safe on untrusted bytes: it throws only {@link MalformedException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = Objects.checkFromIndexSize(offset, length, bytes.length);
        this.end = offset + length;
    }

    /** Returns 0 to 255. */
    public int readByte() {
        return bytes[skip(1)] & 0xff;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return LittleEndian.getInt(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(bytes, skip(Long.BYTES));
    }

    /** Returns 0 to {@link Integer#MAX_VALUE}. */
    public int readVarint() {
        long value = readVarlong();
        if (value >>> 31 != 0) {
            throw new MalformedException("a number does not fit in 31 bits");
        }
        return (int) value;
    }

    public long readVarlong() {
        int first = readByte();
        return first < 0x80 ? first : readLongerVarlong(first & 0x7f);
    }

    /** Passes over a length and that many bytes, and returns the position after them. */
    public int skipBytes() {
        int at = position;
        int length = at < end ? bytes[at] : -1;
        if (length < 0 || length >= end - at) {
            skip(readVarint());
        } else {
            position = at + 1 + length;
        }
        return position;
    }

    private long readLongerVarlong(long lowBits) {
        long value = lowBits;
        for (int shift = 7; ; shift += 7) {
            int next = readByte();
            if (next == 0 || (shift == 63 && next > 1)) {
                throw new MalformedException("a number is padded or does not fit in 64 bits");
            }
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    public long readSignedVarint() {
        return Varint.unzigzag(end - position < Integer.BYTES ? readVarlong() : readMixedVarlong());
    }

    /** Reads up to four bytes without branching on their number, which for differences of times is unpredictable. */
    private long readMixedVarlong() {
        int word = LittleEndian.getInt(bytes, position);
        int lastTopBit = Integer.numberOfTrailingZeros(~word & 0x80808080);
        int own = word & (-1 >>> (31 - lastTopBit));
        // The second test sends a padded number, whose last byte is zero, to be refused.
        if (lastTopBit == Integer.SIZE || (own | 1) >>> (lastTopBit - 7) == 0) {
            return readVarlong();
        }
        position += (lastTopBit + 1) / Byte.SIZE;
        return (own & 0x7f) | (own >>> 1 & 0x3f80) | (own >>> 2 & 0x1fc000) | (own >>> 3 & 0xfe00000);
    }

    /** Reads a number of items that take at least a byte each, so that it is safe to allocate by it. */
    public int readCount() {
        int count = readVarint();
        if (count > remaining()) {
            throw endsEarly();
        }
        return count;
    }

    public byte[] readRaw(int length) {
        int from = skip(length);
        return Arrays.copyOfRange(bytes, from, from + length);
    }

    public byte[] readBytes() {
        return readRaw(readVarint());
    }

    public String readString() {
        int length = readVarint();
        int from = skip(length);
        if (!EventRules.isWellFormed(bytes, from, length)) {
            throw new MalformedException("a text is not UTF-8");
        }
        return new String(bytes, from, length, UTF_8);
    }

    /** Reads a format's leading version byte, and refuses any other version. */
    public void expectVersion(int version, String format) {
        int found = readByte();
        if (found != version) {
            throw new MalformedException(format + " has version " + found + ", but this program reads " + version);
        }
    }

    public void expectEnd() {
        if (hasRemaining()) {
            throw new MalformedException(remaining() + " bytes follow the end of the message");
        }
    }

    /** Passes over bytes, and returns the offset in {@link #array()} at which they start. */
    public int skip(int length) {
        int from = position;
        if (length < 0 || length > end - from) {
            throw endsEarly();
        }
        position = from + length;
        return from;
    }

    public byte[] array() {
        return bytes;
    }

    /** The offset in {@link #array()} of the next byte. */
    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    public boolean hasRemaining() {
        return position < end;
    }

    private static MalformedException endsEarly() {
        return new MalformedException("the message ends early");
    }
}
