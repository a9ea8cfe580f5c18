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
            absorb(k0, k1, bytes, offsets, lengths, count, wholeWords);
            squeeze(count, out);
        }
        for (int text = 0; text < count; text++) {
            if (wholeWords == 0 || lengths[text] / Long.BYTES != wholeWords) {
                out[text] = SipHash.hash64(k0, k1, bytes, offsets[text], lengths[text]);
            }
        }
    }

    /** A text of another length gets nonsense, from within the array. */
    private void absorb(long k0, long k1, byte[] bytes, int[] offsets, int[] lengths, int count, int wholeWords) {
        Arrays.fill(v0, k0 ^ SipHash.START0);
        Arrays.fill(v1, k1 ^ SipHash.START1);
        Arrays.fill(v2, k0 ^ SipHash.START2);
        Arrays.fill(v3, k1 ^ SipHash.START3);
        for (int word = 0; word < wholeWords; word++) {
            gather(bytes, offsets, word * Long.BYTES, count);
            compress(count);
        }
        gatherLast(bytes, offsets, lengths, count);
        compress(count);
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

    private void squeeze(int count, long[] out) {
        for (int text = 0; text < count; text++) {
            v2[text] ^= 0xff;
        }
        Arrays.fill(words, 0);
        for (int round = 0; round < 3; round++) {
            compress(count);
        }
        for (int text = 0; text < count; text++) {
            out[text] = v0[text] ^ v1[text] ^ v2[text] ^ v3[text];
        }
    }

    private void compress(int count) {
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
