package hushcount.server.ledger.slot;

/** Hashes for a slot's tables. Images and effects depend on them, so they are part of the stored format. */
final class Hashing {
    private static final long GOLDEN = 0x9e37_79b9_7f4a_7c15L;
    private static final long MULTIPLIER = 0xd6e8_feb8_6659_fd93L;

    private Hashing() {}

    /** Evenly spread bits, each of which depends on both values. */
    static long mix(long first, long second) {
        long mixed = first * GOLDEN + second;
        mixed = (mixed ^ mixed >>> 32) * MULTIPLIER;
        mixed = (mixed ^ mixed >>> 32) * MULTIPLIER;
        return mixed ^ mixed >>> 32;
    }

    /** A number below the bound, from the high half of a hash. */
    static int below(long hash, int bound) {
        return (int) (((hash >>> Integer.SIZE) * bound) >>> Integer.SIZE);
    }
}
