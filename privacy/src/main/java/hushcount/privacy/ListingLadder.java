package hushcount.privacy;

/**
 * The form in which a day's plan stores the threshold of its main key's known keys. It is only reported. Releases up to 5.0.0 gave
 * larger keys lower thresholds, and stored the height of that ladder. Later ones store the ladder that ends at their {@link ListingThreshold}.
 */
public record ListingLadder(double height) {
    /** How far above the height lay the threshold of a key that was not listed the day before. */
    private static final double LAST_RUNG = -2 * (Math.log(20.0 / 30) / Math.log(2));

    public static ListingLadder endingAt(ListingThreshold threshold) {
        return new ListingLadder(threshold.deviations() - LAST_RUNG);
    }

    /** In standard deviations. */
    public double thresholdWithoutPast() {
        return Math.clamp(height + LAST_RUNG, 5.5, 10);
    }
}
