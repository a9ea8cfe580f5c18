package hushcount.privacy.estimate;

/** A quantity that is known only roughly. */
public record Belief(double mean, double variance) {
    public static final Belief UNKNOWN = new Belief(0, Double.POSITIVE_INFINITY);

    /** The normal posterior, except that a measurement over {@code surprise} standard deviations away is followed. */
    public Belief given(Belief measured, double surprise) {
        if (Double.isInfinite(measured.variance)) {
            return this;
        }
        if (measured.variance == 0) {
            return measured;
        }
        double gap = measured.mean - mean;
        double weight = Math.max(
                variance / (variance + measured.variance), 1 - square(surprise) * measured.variance / square(gap));
        return new Belief(mean + weight * gap, weight * measured.variance);
    }

    public Belief within(double least, double most) {
        return new Belief(Math.clamp(mean, least, most), variance);
    }

    public double stddev() {
        return Math.sqrt(variance);
    }

    public static double square(double x) {
        return x * x;
    }
}
