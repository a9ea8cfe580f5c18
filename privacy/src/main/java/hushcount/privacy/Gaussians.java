package hushcount.privacy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The standard Gaussians of a key's tree nodes, as a pseudorandom function of the day's secret. It is part of the
 * storage format. One per thread.
 *
 * <p>HMAC-SHA256(secret, 'N' ‖ day ‖ key) is the key's own AES-256 key, so no two keys share a block however many are
 * looked up. A node's block is the encryption of its number. The top bit is the sign, and the other 127 bits, m, give
 * the tail probability (m + ½)·2⁻¹²⁸. If m's top 63 bits are zero, a second block gives 64 more.
 */
final class Gaussians {
    /** No value is larger in magnitude: the least tail probability is 2⁻¹⁹³. */
    static final double LIMIT = 16.2;

    private static final byte NOISE_DOMAIN = 'N';
    private static final int BLOCK = 16;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Mac mac;
    private final Cipher cipher;
    private final byte[] prefix;
    private final byte[] numbers = new byte[Tree.LEAVES * BLOCK];
    private final byte[] blocks = new byte[Tree.LEAVES * BLOCK];

    Gaussians(DaySecret secret, int day) {
        mac = secret.mac();
        prefix = ByteBuffer.allocate(5).put(NOISE_DOMAIN).putInt(day).array();
        try {
            cipher = blockCipher();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES", e);
        }
    }

    @SuppressWarnings("InsecureCryptoUsage") // Distinct counters go in, so this is CTR mode with random access.
    private static Cipher blockCipher() throws GeneralSecurityException {
        return Cipher.getInstance("AES/ECB/NoPadding");
    }

    /** Sets {@code byNode[n]} for each n among the first {@code count} nodes given. */
    void derive(byte[] key, int offset, int length, int[] nodes, int count, double[] byNode) {
        encrypt(key, offset, length, nodes, count);
        for (int i = 0; i < count; i++) {
            long high = (long) LONGS.get(blocks, i * BLOCK);
            long low = (long) LONGS.get(blocks, i * BLOCK + Long.BYTES);
            byNode[nodes[i]] = gaussian(high, low, high << 1 == 0 ? moreBits(nodes[i]) : 0);
        }
    }

    /** Makes the blocks of the first {@code count} nodes given. */
    void encrypt(byte[] key, int offset, int length, int[] nodes, int count) {
        mac.update(prefix);
        mac.update(key, offset, length);
        for (int i = 0; i < count; i++) {
            LONGS.set(numbers, i * BLOCK + Long.BYTES, (long) nodes[i]);
        }
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(mac.doFinal(), "AES"));
            cipher.update(numbers, 0, count * BLOCK, blocks);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES-256", e);
        }
    }

    /** Bounds the magnitudes of some of the nodes last encrypted, by the least tail probability that they may have. */
    double largestMagnitude(int from, int to) {
        long least = Long.MAX_VALUE;
        for (int i = from; i < to; i++) {
            least = Math.min(least, (long) LONGS.get(blocks, i * BLOCK) & Long.MAX_VALUE);
        }
        return Math.abs(gaussian(least, 0, 0));
    }

    private long moreBits(int node) {
        byte[] number = ByteBuffer.allocate(BLOCK).putLong(1).putLong(node).array();
        return (long) LONGS.get(cipher.update(number), 0);
    }

    static double gaussian(long high, long low, long more) {
        double tail = high << 1 == 0
                ? (unsigned(low) + (unsigned(more) + 0.5) * 0x1p-64) * 0x1p-128
                : ((double) (high & Long.MAX_VALUE) + (unsigned(low) + 0.5) * 0x1p-64) * 0x1p-64;
        return Double.longBitsToDouble(Double.doubleToRawLongBits(Quantile.ofTail(tail)) ^ (high & Long.MIN_VALUE));
    }

    private static double unsigned(long bits) {
        return (double) (bits >>> 32) * 0x1p32 + (double) (bits & 0xFFFF_FFFFL);
    }
}
