package hushcount.generator;

/** Randomness as a function of its arguments, so that any event can be made without making the ones before it. */
final class Dice {
    private Dice() {}

    /** Throw number {@code n} of {@code seed}: SplitMix64's output, one-to-one in either argument. */
    static long roll(long seed, long n) {
        long bits = seed + (n + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** Uniform in [0, 1), from the top 40 bits. */
    static double unit(long bits) {
        return (bits >>> 24) * 0x1p-40;
    }

    /** Uniform in [0, 1), from the 24 bits that {@link #unit} leaves. */
    static double spare(long bits) {
        return (bits & 0xFF_FFFF) * 0x1p-24;
    }

    /** Bits whose {@link #unit} is smaller by a factor of at most 1, and whose {@link #spare} is the same. */
    static long scaleUnit(long bits, double factor) {
        return (long) ((bits >>> 24) * factor) << 24 | (bits & 0xFF_FFFF);
    }

    /** Uniform in [0, bound). */
    static int below(long bits, int bound) {
        return (int) Math.unsignedMultiplyHigh(bits, bound);
    }
}
