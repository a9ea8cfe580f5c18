package hushcount.privacy;

import java.util.Base64;
import java.util.Collection;
import java.util.zip.CRC32C;

/**
 * The main keys for which a day keeps back the last of each listener's points: yesterday's largest, and new releases. Most
 * events fall on keys too small to read, so those bear the caps, and the day needs fewer points and less noise.
 *
 * <p>It is a Bloom filter, so about one other key in forty is preferred too. It is public and frozen in the day's plan.
 * It decides only which events are refused and which tallies take them, so the caps' bound holds whatever it contains.
 *
 * @param bits in Base64
 */
public record PreferredKeys(String bits) {
    /** Every node holds the filter of each retained day, at a byte a key. */
    public static final int MOST = 1 << 15;

    /** The share of a listener's points that other keys' events can reach. */
    static final double OPEN_SHARE = 0.7;

    /** About this share of a listener's demand is for preferred keys. */
    static final double USUAL_DEMAND = 0.25;

    private static final int PROBES = 4;

    /** So few keys fill a filter unevenly. */
    private static final int LEAST_BYTES = 512;

    /** Answers for many keys. Immutable. */
    public static final class Filter {
        /** Of a day that prefers no keys. */
        static final Filter NONE = new Filter(new byte[0]);

        private final byte[] bytes;

        private Filter(byte[] bytes) {
            this.bytes = bytes;
        }

        public boolean isEmpty() {
            return bytes.length == 0;
        }

        /** For a key in {@link KeyCodec}'s encoding. */
        public boolean contains(byte[] key, int offset, int length) {
            if (isEmpty()) {
                return false;
            }
            long hash = hash(key, offset, length);
            int found = 1;
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bit(hash, probe, bytes.length);
                found &= bytes[bit / Byte.SIZE] >>> (bit % Byte.SIZE);
            }
            return found != 0;
        }
    }

    public static PreferredKeys of(Collection<byte[]> keys) {
        Require.range("the number of preferred keys", keys.size(), 1, MOST);
        byte[] bytes = new byte[Math.max(LEAST_BYTES, keys.size())];
        for (byte[] key : keys) {
            long hash = hash(key, 0, key.length);
            for (int probe = 0; probe < PROBES; probe++) {
                int bit = bit(hash, probe, bytes.length);
                bytes[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
            }
        }
        return new PreferredKeys(Base64.getEncoder().encodeToString(bytes));
    }

    /** Whether a day under these caps prefers keys. One with large caps lists far more keys than a filter holds. */
    public static boolean suit(Caps caps) {
        return caps.prefersKnownKeys() && caps.points() <= Caps.MOST_EXACT_POINTS;
    }

    Filter filter() {
        return new Filter(Base64.getDecoder().decode(bits));
    }

    /** It needs no secret: a key that is made to collide gains only what any charting key has. */
    private static long hash(byte[] key, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(key, offset, length);
        long bits = (checksum.getValue() + 1) * 0x9E37_79B9_7F4A_7C15L;
        return (bits ^ bits >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
    }

    private static int bit(long hash, int probe, int bytes) {
        long spread = Integer.toUnsignedLong((int) (hash >>> Integer.SIZE) + probe * (int) hash);
        return (int) ((spread * bytes * Byte.SIZE) >>> Integer.SIZE);
    }
}
