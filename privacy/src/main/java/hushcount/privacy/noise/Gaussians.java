package hushcount.privacy.noise;

import hushcount.privacy.DaySecret;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.ShortBufferException;
import javax.crypto.spec.SecretKeySpec;

/**
 * The standard Gaussians of a key's tree nodes, as a pseudorandom function of the day's secret. It is part of the
 * storage format. One per thread.
 *
 * <p>HMAC-SHA256(secret, 'N' ‖ day ‖ key) is the key's own AES-256 key, so no two keys share a block however many are
 * looked up. A Gaussian's block is the encryption of a salt and its number. The top bit is the sign, and the other 127
 * bits, m, give the tail probability (m + ½)·2⁻¹²⁸. If m's top 63 bits are zero, a second block gives 64 more.
 */
final class Gaussians implements TreeNoise.Source {
    /** No value is larger in magnitude: the least tail probability is 2⁻¹⁹³. */
    static final double LIMIT = 16.2;

    private static final byte NOISE_DOMAIN = 'N';
    private static final byte RISE_DOMAIN = 'R';
    private static final int BLOCK = 16;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Mac mac;
    private final Cipher cipher;
    private final byte[] prefix;
    private final byte[] input = new byte[BLOCK];
    private final byte[] block = new byte[BLOCK];

    private final byte[] inputs = new byte[TreeNoise.MOST_AT_ONCE * BLOCK];
    private final byte[] blocks = new byte[TreeNoise.MOST_AT_ONCE * BLOCK];
    private final double[] tails = new double[TreeNoise.MOST_AT_ONCE];
    private final int[] scratch = new int[TreeNoise.MOST_AT_ONCE];
    private long drawn;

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

    /** Chooses the tree that a key gets at a rise of the caps by this factor, or for 1 its first. */
    void select(byte[] key, int offset, int length, int factor) {
        if (factor > 1) {
            mac.update(ByteBuffer.allocate(5).put(RISE_DOMAIN).putInt(factor).array());
        }
        select(key, offset, length);
    }

    /** Chooses the key whose Gaussians follow. */
    void select(byte[] key, int offset, int length) {
        mac.update(prefix);
        mac.update(key, offset, length);
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(mac.doFinal(), "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks AES-256", e);
        }
    }

    @Override
    public double of(long salt, int number) {
        drawn++;
        long high = encrypt(salt, number);
        long low = (long) LONGS.get(block, Long.BYTES);
        return gaussian(high, low, high << 1 == 0 ? encrypt(salt + 1, number) : 0);
    }

    @Override
    public void ofAll(long salt, int[] numbers, int count, double[] values) {
        encryptAll(salt, numbers, count);
        for (int i = 0; i < count; i++) {
            long high = (long) LONGS.get(blocks, i * BLOCK);
            if (high << 1 == 0) {
                TreeNoise.Source.super.ofAll(salt, numbers, count, values);
                return;
            }
            tails[i] = usualTail(high, (long) LONGS.get(blocks, i * BLOCK + Long.BYTES));
        }
        Quantile.ofTails(tails, count, values, scratch);
        for (int i = 0; i < count; i++) {
            values[i] = signed(values[i], (long) LONGS.get(blocks, i * BLOCK));
        }
        drawn += count;
    }

    /** How many it has given. */
    long drawn() {
        return drawn;
    }

    private void encryptAll(long salt, int[] numbers, int count) {
        for (int i = 0; i < count; i++) {
            LONGS.set(inputs, i * BLOCK, salt);
            LONGS.set(inputs, i * BLOCK + Long.BYTES, (long) numbers[i]);
        }
        encrypt(inputs, count, blocks);
    }

    /** Fills {@link #block}, and returns its first half. */
    private long encrypt(long salt, long number) {
        LONGS.set(input, 0, salt);
        LONGS.set(input, Long.BYTES, number);
        encrypt(input, 1, block);
        return (long) LONGS.get(block, 0);
    }

    private void encrypt(byte[] from, int count, byte[] to) {
        try {
            cipher.update(from, 0, count * BLOCK, to);
        } catch (ShortBufferException e) {
            throw new IllegalStateException(e);
        }
    }

    static double gaussian(long high, long low, long more) {
        double tail =
                high << 1 == 0 ? (unsigned(low) + (unsigned(more) + 0.5) * 0x1p-64) * 0x1p-128 : usualTail(high, low);
        return signed(Quantile.ofTail(tail), high);
    }

    private static double usualTail(long high, long low) {
        return ((double) (high & Long.MAX_VALUE) + (unsigned(low) + 0.5) * 0x1p-64) * 0x1p-64;
    }

    private static double signed(double magnitude, long high) {
        return Double.longBitsToDouble(Double.doubleToRawLongBits(magnitude) ^ (high & Long.MIN_VALUE));
    }

    private static double unsigned(long bits) {
        return (double) (bits >>> 32) * 0x1p32 + (double) (bits & 0xFFFF_FFFFL);
    }
}
