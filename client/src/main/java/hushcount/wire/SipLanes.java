package hushcount.wire;

import java.util.Arrays;

/**
 * {@link SipHash} of many texts at once, a step at a time for all of them, which the JIT turns into vector instructions.
 * Texts with as many words as the middle one go that way, and the others one by one. Not thread-safe.
 */
public final class SipLanes {
    private final long[] v0;
    private final long[] v1;
    private final long[] v2;
    private final long[] v3;
    private final long[] words;
    private final long[] halves = new long[2];

    public SipLanes(int mostTexts) {
        v0 = new long[mostTexts];
        v1 = new long[mostTexts];
        v2 = new long[mostTexts];
        v3 = new long[mostTexts];
        words = new long[mostTexts];
    }

    public void hash64(long k0, long k1, byte[] bytes, int[] offsets, int[] lengths, int count, long[] out) {
        int wholeWords = lengths[count / 2] / Long.BYTES;
        if (wholeWords > 0) {
            start(k0, k1, count);
            absorb(bytes, offsets, lengths, count, wholeWords);
            finish64(count, out);
        }
        for (int text = 0; text < count; text++) {
            if (wholeWords == 0 || lengths[text] / Long.BYTES != wholeWords) {
                out[text] = SipHash.hash64(k0, k1, bytes, offsets[text], lengths[text]);
            }
        }
    }

    public void hash128(
            long k0, long k1, byte[] bytes, int[] offsets, int[] lengths, int count, long[] first, long[] second) {
        int wholeWords = lengths[count / 2] / Long.BYTES;
        if (wholeWords > 0) {
            start128(k0, k1, count);
            absorb(bytes, offsets, lengths, count, wholeWords);
            finish128(count, first, second);
        }
        for (int text = 0; text < count; text++) {
            if (wholeWords == 0 || lengths[text] / Long.BYTES != wholeWords) {
                SipHash.hash128(k0, k1, bytes, offsets[text], lengths[text], halves);
                first[text] = halves[0];
                second[text] = halves[1];
            }
        }
    }

    /** A text of another length gets nonsense, from within the array. */
    private void absorb(byte[] bytes, int[] offsets, int[] lengths, int count, int wholeWords) {
        for (int word = 0; word < wholeWords; word++) {
            gather(bytes, offsets, word * Long.BYTES, count);
            compress(words, count);
        }
        gatherLast(bytes, offsets, lengths, count);
        compress(words, count);
    }

    private void gather(byte[] bytes, int[] offsets, int skipped, int count) {
        for (int text = 0; text < count; text++) {
            words[text] = LittleEndian.getLong(bytes, Math.min(offsets[text] + skipped, bytes.length - Long.BYTES));
        }
    }

    private void gatherLast(byte[] bytes, int[] offsets, int[] lengths, int count) {
        for (int text = 0; text < count; text++) {
            long length = lengths[text];
            long tail = LittleEndian.getLong(bytes, Math.max(offsets[text] + lengths[text] - Long.BYTES, 0));
            // Two shifts, since one of 64 bits would do nothing.
            words[text] = (tail >>> Byte.SIZE >>> ((~length & 7) * Byte.SIZE)) | (length << 56);
        }
    }

    void start(long k0, long k1, int count) {
        Arrays.fill(v0, 0, count, k0 ^ SipHash.START0);
        Arrays.fill(v1, 0, count, k1 ^ SipHash.START1);
        Arrays.fill(v2, 0, count, k0 ^ SipHash.START2);
        Arrays.fill(v3, 0, count, k1 ^ SipHash.START3);
    }

    /** Each text's key is (k0, k1), with its own bits flipped. */
    void start(long k0, long[] flips0, long k1, long[] flips1, int count) {
        flip(flips0, k0 ^ SipHash.START0, v0, count);
        flip(flips1, k1 ^ SipHash.START1, v1, count);
        flip(flips0, k0 ^ SipHash.START2, v2, count);
        flip(flips1, k1 ^ SipHash.START3, v3, count);
    }

    void start128(long k0, long k1, int count) {
        start(k0, k1, count);
        flip(v1, 0xee, v1, count);
    }

    void finish64(int count, long[] out) {
        flip(v2, 0xff, v2, count);
        squeeze(count, out);
    }

    void finish128(int count, long[] first, long[] second) {
        flip(v2, 0xee, v2, count);
        squeeze(count, first);
        flip(v1, 0xdd, v1, count);
        squeeze(count, second);
    }

    private static void flip(long[] from, long bits, long[] to, int count) {
        for (int text = 0; text < count; text++) {
            to[text] = from[text] ^ bits;
        }
    }

    private void squeeze(int count, long[] out) {
        Arrays.fill(words, 0, count, 0);
        for (int round = 0; round < 3; round++) {
            compress(words, count);
        }
        for (int text = 0; text < count; text++) {
            out[text] = v0[text] ^ v1[text] ^ v2[text] ^ v3[text];
        }
    }

    /** Takes one word of each text. */
    void compress(long[] words, int count) {
        for (int text = 0; text < count; text++) {
            long word = words[text];
            long b = v1[text];
            long d = v3[text] ^ word;
            long a = v0[text] + b;
            long c = v2[text] + d;
            b = Long.rotateLeft(b, 13) ^ a;
            d = Long.rotateLeft(d, 16) ^ c;
            a = Long.rotateLeft(a, 32) + d;
            c += b;
            v0[text] = a ^ word;
            v1[text] = Long.rotateLeft(b, 17) ^ c;
            v2[text] = Long.rotateLeft(c, 32);
            v3[text] = Long.rotateLeft(d, 21) ^ a;
        }
    }
}
