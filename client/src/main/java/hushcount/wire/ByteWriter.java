package hushcount.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/** A growable buffer for hand-laid messages; {@link ByteReader} has a method for each of its methods. */
public final class ByteWriter {
    private static final int SHORT_BYTES = 3 * Long.BYTES;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = new byte[capacity];
    }

    public ByteWriter writeByte(int value) {
        int at = reserve(1);
        bytes[at] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        int at = reserve(Integer.BYTES);
        LittleEndian.putInt(bytes, at, value);
        return this;
    }

    public ByteWriter writeLong(long value) {
        int at = reserve(Long.BYTES);
        LittleEndian.putLong(bytes, at, value);
        return this;
    }

    /** For values that are never negative; read with {@code readVarint} or {@code readVarlong}. */
    public ByteWriter writeVarint(long value) {
        int at = reserve(Varint.size(value));
        Varint.write(bytes, at, value);
        return this;
    }

    public ByteWriter writeSignedVarint(long value) {
        return writeVarint(Varint.zigzag(value));
    }

    /** Writes the bytes alone, without their length. */
    public ByteWriter writeRaw(byte[] source, int offset, int length) {
        int at = reserve(length);
        System.arraycopy(source, offset, bytes, at, length);
        return this;
    }

    public ByteWriter writeRaw(byte[] source) {
        return writeRaw(source, 0, source.length);
    }

    /** Writes the length as a varint, then the bytes. */
    public ByteWriter writeBytes(byte[] source, int offset, int length) {
        int at = reserve(Varint.size(length) + length);
        ShortBytes.copy(source, offset, bytes, Varint.write(bytes, at, length), length);
        return this;
    }

    public ByteWriter writeBytes(byte[] source) {
        return writeBytes(source, 0, source.length);
    }

    /** Like {@link #writeBytes(byte[], int, int)} for a short text in ASCII, which it checks while it copies. Otherwise it writes nothing and returns false. */
    public boolean writeIfShortAscii(byte[] source, int offset, int length) {
        if (length < 1 || length > SHORT_BYTES) {
            return false;
        }
        int at = reserve(1 + length);
        byte[] to = bytes;
        to[at] = (byte) length;
        long seen = 0;
        if (length >= Long.BYTES) {
            // Overlapping words. A loop or a call would cost more to enter than these take.
            int last = length - Long.BYTES;
            seen = copyWord(source, offset, to, at + 1, 0)
                    | copyWord(source, offset, to, at + 1, last >>> 1)
                    | copyWord(source, offset, to, at + 1, last);
        } else {
            for (int i = 0; i < length; i++) {
                to[at + 1 + i] = source[offset + i];
                seen |= source[offset + i];
            }
        }
        if (!EventRules.isAscii(seen)) {
            size = at;
            return false;
        }
        return true;
    }

    private static long copyWord(byte[] source, int offset, byte[] target, int at, int skipped) {
        long word = LittleEndian.getLong(source, offset + skipped);
        LittleEndian.putLong(target, at + skipped, word);
        return word;
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(UTF_8));
    }

    /** Appends room for the caller to fill through {@link #array()}, and returns its offset. */
    public int reserve(int length) {
        int at = size;
        if (length > bytes.length - at) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(at, length), bytes.length * 2));
        }
        size = at + length;
        return at;
    }

    public int size() {
        return size;
    }

    /** The backing array, valid until the next write. */
    public byte[] array() {
        return bytes;
    }

    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    public void clear() {
        size = 0;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }
}
