package hushcount.privacy;

/**
 * From which count a day's known keys are listed. Privacy sets no limit to it, but a row that is listed sooner is less often within
 * 10% of its raw count. So is every row when the caps refuse more, since keys then differ more in what they lose. The threshold
 * is as low as leaves about three listed rows in four within 10%. journal/whole-catalogue.md has the measurements.
 *
 * @param deviations in standard deviations of the key's own noise
 */
public record ListingThreshold(double deviations) {
    /** Noise alone passes this on one day in twenty million. */
    private static final double LOWEST = 6;

    /** Just under the threshold of keys whose names are not public. */
    private static final double HIGHEST = 10;

    /** A key of so many standard deviations soon outgrows the noise, so it has few wrong rows even from the lowest threshold on. */
    private static final double GIANT = 50;

    /** From this refused share on, three rows in four are right only at the highest threshold. */
    private static final double REFUSED_AT_HIGHEST = 0.15;

    /** The threshold hardly moves up to two thirds of that share. This is a fit to three kinds of day, and no law. */
    private static final double STEEPNESS = 7;

    /** The standard deviation of a large key's relative error, over the share of events that the caps refuse. */
    public static final double SPREAD_PER_REFUSED = 0.36;

    /** For keys of which it is not known how much the caps will refuse. */
    public static final ListingThreshold USUAL = new ListingThreshold(8);

    private static final double TOLERANCE = 0.1;

    /** In noise scales: the usual standard deviation of a count at a test, and that of an estimate at any minute. */
    private static final double NOISE_AT_TESTS = 2.5;

    private static final double NOISE_OF_ESTIMATES = 2.7;

    /** A key's day is forecast in so many steps. */
    private static final int STEPS = 20;

    /** For a day whose caps are expected to refuse this share of the events. */
    public static ListingThreshold forRefusedShare(double refused) {
        double way = Math.pow(Math.clamp(refused / REFUSED_AT_HIGHEST, 0, 1), STEEPNESS);
        return new ListingThreshold(LOWEST + way * (HIGHEST - LOWEST));
    }

    /** For a key whose count was so many standard deviations the day before. */
    public double after(double deviationsBefore) {
        return deviationsBefore >= GIANT ? LOWEST : deviations;
    }

    /** Whether the day has no right rows to spare. Listing more small keys would then take it under three in four. */
    public boolean isHighest() {
        return deviations >= HIGHEST;
    }

    /** The share of the day in which a key that grows evenly to so many noise scales is listed and within 10%. */
    public double usefulShare(double scales, double refused) {
        double listedAt = NOISE_AT_TESTS * deviations;
        double right = 0;
        for (int time = 0; time < STEPS && scales > listedAt; time++) {
            right += chanceOfRight(listedAt + (scales - listedAt) * (time + 0.5) / STEPS, refused);
        }
        return (1 - listedAt / scales) * right / STEPS;
    }

    private static double chanceOfRight(double scales, double refused) {
        return 1 - 2 * Normal.tail(TOLERANCE / Math.hypot(NOISE_OF_ESTIMATES / scales, SPREAD_PER_REFUSED * refused));
    }
}
