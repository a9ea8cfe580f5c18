package hushcount.privacy;

import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The main keys for which a day keeps back the last of each listener's points. Only days that 3.0.0 planned have them, and
 * need them to end as they began and to read as they were published. {@link Prices} have taken their place.
 *
 * <p>It is a Bloom filter, so about one other key in forty is preferred too. It is public and frozen in the day's plan.
 * It decides only which events are refused and which tallies take them, so the caps' bound holds whatever it contains.
 *
 * @param bits in Base64
 */
public record PreferredKeys(String bits) {
    /** The share of a listener's points that other keys' events can reach. */
    public static final double OPEN_SHARE = 0.7;

    /** About this share of a listener's demand is for preferred keys. */
    public static final double USUAL_DEMAND = 0.25;

    private static final int PROBES = 4;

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

    /** A day with these keys and points, and otherwise the default settings, as 3.0.0 planned it. The privacy audit plays one. */
    public Calibration onDayWith(int points, int perKey) {
        Caps caps = new Caps(points, perKey, 0, Repeats.SPACED, new SelfSetting(null, null, null, true, false, null));
        Calibration day = Calibration.of(Parameters.DEFAULT.withCaps(caps));
        return new Calibration(
                day.parameters(),
                day.levelShares(),
                day.z(),
                day.anchorZ(),
                day.scales(),
                day.floors(),
                this,
                null,
                List.of());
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
