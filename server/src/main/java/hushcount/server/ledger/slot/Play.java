package hushcount.server.ledger.slot;

import hushcount.privacy.Charges;
import hushcount.privacy.Parameters;

/**
 * An event on one of its keys, as one {@code long}. Effects, the recent plays and exact lists all hold this form.
 *
 * <pre>
 * low bits first: minute of the day (11), refused (1), step of the key's price (6), key index (3), key fingerprint (43)
 * </pre>
 */
final class Play {
    static final int FINGERPRINT_BITS = 43;
    static final int MINUTE_BITS = 11;
    static final int MINUTE_MASK = (1 << MINUTE_BITS) - 1;
    /** Set if the event does not count on this key. */
    static final int REFUSED = 1 << MINUTE_BITS;

    private static final int PRICE_SHIFT = 12;
    private static final int KEY_INDEX_SHIFT = 18;
    private static final int FINGERPRINT_SHIFT = Long.SIZE - FINGERPRINT_BITS;

    private Play() {}

    /**
     * A play without its minute and price. The fingerprint depends on the listener too, so that no two keys are
     * confused for everyone.
     */
    static long onKey(long listenerHash, int keyIndex, long keyHash) {
        return (Hashing.mix(listenerHash, keyHash) & -1L << FINGERPRINT_SHIFT) | (long) keyIndex << KEY_INDEX_SHIFT;
    }

    static long of(long onKey, int minute, int priceStep) {
        return onKey | (long) priceStep << PRICE_SHIFT | minute;
    }

    /** The first bits of the fingerprint. */
    static long fingerprint(long play, int bits) {
        return play >>> (Long.SIZE - bits);
    }

    /** Whether two plays have one key index, and fingerprints that agree in their first bits. */
    static boolean areOnOneKey(long first, long second, int bits) {
        return (fingerprint(first ^ second, bits) | keyIndex(first ^ second)) == 0;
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
