package hushcount.bench.accuracy;

import static hushcount.privacy.Tree.MINUTES;

import java.util.random.RandomGenerator;

/** The baselines' noise on a day's running totals, in multiples of one Gaussian release at the same budget. */
public enum BaselineNoise {
    /** Each of the 1,440 totals gets its own noise. */
    FRESH,
    /** A total is the sum of its dyadic intervals, each measured once. */
    PLAIN_TREE,
    /** The same tree, where each interval's estimate also uses the intervals within it. */
    HONAKER;

    /** Intervals are 1 to 1,024 minutes wide. */
    private static final int LEVELS = 11;

    public double stddev(int minute) {
        if (this == FRESH) {
            return Math.sqrt(MINUTES);
        }
        double variance = 0;
        for (int level = 0; level < LEVELS; level++) {
            variance += ((minute + 1) >> level & 1) * ownWeight(level);
        }
        return Math.sqrt(LEVELS * variance);
    }

    /** Fills {@code noise} for the day. */
    public void draw(RandomGenerator random, double[] noise) {
        if (this == FRESH) {
            for (int minute = 0; minute < MINUTES; minute++) {
                noise[minute] = Math.sqrt(MINUTES) * random.nextGaussian();
            }
            return;
        }
        // The error of the latest finished interval of each level, which is the left half of the next one above.
        double[] latest = new double[LEVELS];
        for (int end = 1; end <= MINUTES; end++) {
            int top = Integer.numberOfTrailingZeros(end);
            double halves = 0;
            for (int level = 0; level <= top; level++) {
                double own = ownWeight(level);
                double error = own * Math.sqrt(LEVELS) * random.nextGaussian() + (1 - own) * halves;
                halves = latest[level] + error;
                latest[level] = error;
            }
            int start = end - (1 << top);
            noise[end - 1] = latest[top] + (start == 0 ? 0 : noise[start - 1]);
        }
    }

    /** The weight of an interval's own measurement, which is also its estimate's variance in measurements. */
    private double ownWeight(int level) {
        return this == HONAKER ? (double) (1 << level) / ((2 << level) - 1) : 1;
    }
}
