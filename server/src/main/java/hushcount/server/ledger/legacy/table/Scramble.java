package hushcount.server.ledger.legacy.table;

/** A one-to-one mix after which the high bits depend on all bits of the input. */
final class Scramble {
    private Scramble() {}

    static long of(long value) {
        long mixed = (value ^ value >>> 32) * 0x9e3779b97f4a7c15L;
        return (mixed ^ mixed >>> 29) * 0xbf58476d1ce4e5b9L;
    }

    /** Evenly spread bits, which one who chooses the value but lacks the salt cannot steer. */
    static int spread(long value, long salt) {
        return (int) (of(value ^ salt) >>> Integer.SIZE);
    }
}
