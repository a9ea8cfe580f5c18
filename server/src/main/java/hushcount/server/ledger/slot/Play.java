package hushcount.server.ledger.slot;

import hushcount.privacy.Parameters;
import hushcount.privacy.admission.Charges;

/**
 * An event on one of its keys, as one {@code long}.
 *
 * <pre>
 * low bits first: minute of the day (11), refused (1), step of the key's price (6), key index (3), key (43)
 * </pre>
 *
 * In an effect the key is the low bits of its hash. In a slot it is the listener's own {@linkplain #fingerprinted
 * fingerprint} of that.
 */
final class Play {
    static final int FINGERPRINT_BITS = 43;
    static final long KEY_MASK = -1L << (Long.SIZE - FINGERPRINT_BITS);
    static final int MINUTE_BITS = 11;
    static final int MINUTE_MASK = (1 << MINUTE_BITS) - 1;
    /** Set if the event does not count on this key. */
    static final int REFUSED = 1 << MINUTE_BITS;

    private static final int PRICE_SHIFT = 12;
    private static final int KEY_INDEX_SHIFT = 18;
    private static final int FINGERPRINT_SHIFT = Long.SIZE - FINGERPRINT_BITS;

    private Play() {}

    /** In an effect's form. */
    static long of(long keyHash, int keyIndex, int minute, int priceStep) {
        return keyHash << FINGERPRINT_SHIFT
                | (long) keyIndex << KEY_INDEX_SHIFT
                | (long) priceStep << PRICE_SHIFT
                | minute;
    }

    /**
     * Turns an effect's play into a slot's. The fingerprint depends on the listener, so that short ones confuse no two
     * keys for everyone.
     *
     * @param origin a play in an effect's form, which is the same for all of an account's plays
     */
    static long fingerprinted(long play, long listenerHash, long origin) {
        return (Hashing.mix(listenerHash, (play & KEY_MASK) - (origin & KEY_MASK)) & KEY_MASK) | (play & ~KEY_MASK);
    }

    /** The first bits of the fingerprint. */
    static long fingerprint(long play, int bits) {
        return play >>> (Long.SIZE - bits);
    }

    /** For two plays of one account, in the same form. */
    static boolean areOnOneKey(long first, long second) {
        return ((first ^ second) & KEY_MASK) == 0;
    }

    static int keyIndex(long play) {
        return (int) play >>> KEY_INDEX_SHIFT & (Parameters.MAX_KEYS - 1);
    }

    static int priceStep(long play) {
        return (int) play >>> PRICE_SHIFT & (Charges.PRICE_STEPS - 1);
    }

    static int minute(long play) {
        return (int) play & MINUTE_MASK;
    }

    static boolean isCounted(long play) {
        return (play & REFUSED) == 0;
    }
}
