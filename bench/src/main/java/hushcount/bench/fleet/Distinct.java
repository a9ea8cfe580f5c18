package hushcount.bench.fleet;

/** A HyperLogLog sketch: counts different numbers across machines, with a standard error of 0.8%. */
public final class Distinct {
    private static final int INDEX_BITS = 14;
    private static final int REGISTERS = 1 << INDEX_BITS;

    private final byte[] registers = new byte[REGISTERS];

    public static long mix(long value) {
        long bits = (value + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 32)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 29)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 32);
    }

    public void add(long value) {
        long bits = mix(value);
        raise((int) bits & (REGISTERS - 1), (byte) (Long.numberOfLeadingZeros(bits) + 1));
    }

    void merge(byte[] others) {
        for (int register = 0; register < REGISTERS; register++) {
            raise(register, others[register]);
        }
    }

    private void raise(int register, byte rank) {
        if (registers[register] < rank) {
            registers[register] = rank;
        }
    }

    byte[] registers() {
        return registers.clone();
    }

    long estimate() {
        double sum = 0;
        int empty = 0;
        for (byte rank : registers) {
            sum += Math.scalb(1.0, -rank);
            empty += rank == 0 ? 1 : 0;
        }
        double harmonic = 0.7213 * REGISTERS * REGISTERS / sum;
        boolean few = harmonic < 3 * REGISTERS && empty > 0;
        return Math.round(few ? REGISTERS * Math.log((double) REGISTERS / empty) : harmonic);
    }
}
