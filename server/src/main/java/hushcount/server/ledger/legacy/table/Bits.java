package hushcount.server.ledger.legacy.table;

/** Tests that answer 1 or 0 without a branch, for outcomes that the processor cannot predict. */
final class Bits {
    private Bits() {}

    static int ifAny(long bits) {
        return (int) ((bits | -bits) >>> (Long.SIZE - 1));
    }

    static int ifNegative(int value) {
        return value >>> (Integer.SIZE - 1);
    }

    /** The value must not be negative. */
    static int ifZero(int value) {
        return ifNegative(value - 1);
    }
}
