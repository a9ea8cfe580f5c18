package hushcount.privacy;

/** A published number with its noise's standard deviation and a 95% interval for the capped count behind it. */
public record Interval(long count, double stddev, long low, long high) {
    public static final double Z_95 = 1.959963984540054;

    /** One row, whose {@code stddev} is {@link Calibration#stddev}. */
    public static Interval ofRow(long count, double stddev) {
        return around(count, stddev, 0);
    }

    /** The sum of rows for distinct keys, whose noises are independent. {@code variance} sums their stddev². */
    public static Interval ofSum(long sum, double variance, long rows) {
        return around(sum, Math.sqrt(variance), rows);
    }

    /** One key's change within a day, whose {@code stddev} is {@link Calibration#stddevOfChange}. */
    public static Interval ofChange(long change, double stddev) {
        return around(change, stddev, 2);
    }

    private static Interval around(long count, double stddev, long roundings) {
        // The last half unit is free, as the error is an integer. Each further rounding adds a variance of 1/12, or
        // next to none where the noise itself is too small to reach a half.
        double variance = stddev * stddev;
        double rounding = roundings < 2 ? 0 : Math.min(roundings / 12.0, variance);
        long reach = (long) Math.ceil(Z_95 * Math.sqrt(variance + rounding) - 0.5);
        return new Interval(count, stddev, count - reach, count + reach);
    }
}
