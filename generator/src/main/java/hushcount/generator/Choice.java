package hushcount.generator;

/** A weighted choice among a few hundred options, in nearly constant time. */
final class Choice {
    private static final int BUCKETS = 1024;

    private final double[] upperBounds;
    private final short[] firstOption = new short[BUCKETS];

    Choice(double[] weights) {
        upperBounds = new double[weights.length];
        double total = 0;
        for (int option = 0; option < weights.length; option++) {
            total += weights[option];
            upperBounds[option] = total;
        }
        for (int option = 0; option < weights.length; option++) {
            upperBounds[option] /= total;
        }
        for (int bucket = 1; bucket < BUCKETS; bucket++) {
            firstOption[bucket] = (short) scan(firstOption[bucket - 1], (double) bucket / BUCKETS);
        }
    }

    int at(double unit) {
        return scan(firstOption[(int) (unit * BUCKETS)], unit);
    }

    private int scan(int from, double unit) {
        int option = from;
        while (upperBounds[option] <= unit) {
            option++;
        }
        return option;
    }
}
