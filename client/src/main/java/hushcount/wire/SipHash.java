package hushcount.wire;

import java.util.Objects;

/** SipHash-1-3 under the 128-bit key (k0, k1), each half read little-endian as in the reference implementation. */
public final class SipHash {
    static final long START0 = 0x736f6d6570736575L;
    static final long START1 = 0x646f72616e646f6dL;
    static final long START2 = 0x6c7967656e657261L;
    static final long START3 = 0x7465646279746573L;

    // An instance never leaves the method that makes it, so the JIT keeps the state in registers.
    private long v0;
    private long v1;
    private long v2;
    private long v3;

    private SipHash(long k0, long k1) {
        v0 = k0 ^ START0;
        v1 = k1 ^ START1;
        v2 = k0 ^ START2;
        v3 = k1 ^ START3;
    }

    public static long hash64(long k0, long k1, byte[] bytes) {
        return hash64(k0, k1, bytes, 0, bytes.length);
    }

    public static long hash64(long k0, long k1, byte[] bytes, int offset, int length) {
        SipHash state = new SipHash(k0, k1);
        state.absorb(bytes, offset, length);
        state.v2 ^= 0xff;
        return state.squeeze();
    }

    /** Puts the first 64 bits of the hash in {@code out[0]} and the rest in {@code out[1]}. */
    public static void hash128(long k0, long k1, byte[] bytes, int offset, int length, long[] out) {
        SipHash state = new SipHash(k0, k1);
        state.v1 ^= 0xee;
        state.absorb(bytes, offset, length);
        state.v2 ^= 0xee;
        out[0] = state.squeeze();
        state.v1 ^= 0xdd;
        out[1] = state.squeeze();
    }

    private void absorb(byte[] bytes, int offset, int length) {
        int wordsEnd = offset + (length & ~7);
        for (int at = offset; at < wordsEnd; at += 8) {
            compress(LittleEndian.getLong(bytes, at));
        }
        compress(lastWord(bytes, offset, length));
    }

    /** The bytes after the last whole word, and the length. */
    static long lastWord(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        int spare = length & 7;
        int end = offset + length;
        long word = 0;
        if (end < 8) {
            for (int i = 1; i <= spare; i++) {
                word = word << 8 | (bytes[end - i] & 0xff);
            }
        } else if (spare > 0) {
            word = LittleEndian.getLong(bytes, end - 8) >>> (64 - 8 * spare);
        }
        return word | (long) length << 56;
    }

    private void compress(long word) {
        v3 ^= word;
        round();
        v0 ^= word;
    }

    private long squeeze() {
        round();
        round();
        round();
        return v0 ^ v1 ^ v2 ^ v3;
    }

    private void round() {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
    }
}
