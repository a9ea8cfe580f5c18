package hushcount.privacy;

import hushcount.privacy.adaptive.KnownKeys;

/**
 * The thresholds of {@link KnownKeys}, by how large a key was the day before. Privacy sets no limit to them, but a row that is
 * listed sooner is less often within 10% of its raw count. A large key soon outgrows the noise, so its wrong rows are few, and
 * it gets the lowest threshold.
 *
 * <p>The ladder stands as low as leaves a listed row a chance of three in four to be within 10%. That chance depends on the
 * caps: the more they refuse, the more keys differ in what they lose. journal/listing-by-posterior.md has the comparison with
 * a test that weighs each key's prior against its count.
 *
 * @param height the threshold of a key of {@link #MIDDLE_SCALES}, in standard deviations, before the limits apply
 */
public record ListingLadder(double height) {
    /** For a day of which it is not known how much its caps will refuse. */
    public static final ListingLadder USUAL = new ListingLadder(10);

    /** Just under the threshold of keys whose names are not public. */
    private static final double HIGHEST_THRESHOLD = 10;

    /** Noise alone passes this on one day in a million. */
    private static final double LOWEST_THRESHOLD = 5.5;

    /** A key without a past then needs 8.2 standard deviations, which noise alone gives to any of them on under one day in ten million. */
    private static final ListingLadder LOWEST = new ListingLadder(7);

    /** Where the caps spoil too many rows at any height, a higher ladder would only hide right ones. */
    private static final ListingLadder HIGHEST = new ListingLadder(11.5);

    /** In noise scales: a key of one and a half times the least count that the usual rule lists, and a key of that count. */
    private static final double MIDDLE_SCALES = 30;

    private static final double UNLISTED_SCALES = 20;

    private static final double FALL_PER_DOUBLING = 2;
    private static final double TOLERANCE = 0.1;
    private static final double RIGHT_SHARE = 0.75;

    /** The standard deviation of a large key's relative error, over the share of events that the caps refuse. */
    public static final double SPREAD_PER_REFUSED = 0.36;

    /**
     * Caps that fit refuse about this share of an ordinary day. More may mean that many listeners loop, which makes keys differ more
     * than a want of points does. So beyond this share, the ladder allows for a spread that grows with its square.
     */
    private static final double REFUSED_WITHOUT_LOOPS = 0.13;

    /** In noise scales: the usual standard deviation of a count at a test, and that of an estimate at any minute. */
    private static final double NOISE_AT_TESTS = 2.5;

    private static final double NOISE_OF_ESTIMATES = 2.7;

    /** The forecast follows keys of up to 1,024 times the smallest that can be listed, in so many steps of size and of time. */
    private static final int DOUBLINGS = 10;

    private static final int STEPS = 20;

    /** For a day whose caps are expected to refuse this share of the events. */
    public static ListingLadder forRefusedShare(double refused) {
        double allowedFor = refused * Math.max(1, refused / REFUSED_WITHOUT_LOOPS);
        return new ListingLadder(Normal.least(
                LOWEST.height,
                HIGHEST.height,
                height -> new ListingLadder(height).rightShare(allowedFor) >= RIGHT_SHARE));
    }

    /** In standard deviations, for a key whose published count was so many noise scales the day before. */
    public double thresholdAfter(double scales) {
        double doublings = Math.log(Math.max(UNLISTED_SCALES, scales) / MIDDLE_SCALES) / Math.log(2);
        return Math.clamp(height - FALL_PER_DOUBLING * doublings, LOWEST_THRESHOLD, HIGHEST_THRESHOLD);
    }

    /** The same for a key that was not listed then, such as most of a catalogue's. */
    public double thresholdWithoutPast() {
        return thresholdAfter(0);
    }

    /**
     * The chance that a listed row is within 10% of its raw count. Sizes are taken to follow Zipf's law, so there are half as many
     * keys of twice the size, and each key grows evenly through the day.
     */
    double rightShare(double refused) {
        double smallest = NOISE_AT_TESTS * smallestListed();
        double rows = 0;
        double right = 0;
        for (int step = 0; step < STEPS; step++) {
            double size = smallest * Math.pow(2, DOUBLINGS * (step + 0.5) / STEPS);
            double listedAt = NOISE_AT_TESTS * thresholdAfter(size);
            double weight = (1 - listedAt / size) / size;
            for (int time = 0; time < STEPS; time++) {
                rows += weight;
                right += weight * chanceOfRight(listedAt + (size - listedAt) * (time + 0.5) / STEPS, refused);
            }
        }
        return right / rows;
    }

    /** The share of the day in which a key that grows evenly to so many noise scales is listed and within 10%. */
    public double usefulShare(double scales, double refused) {
        double listedAt = NOISE_AT_TESTS * thresholdAfter(scales);
        double right = 0;
        for (int time = 0; time < STEPS && scales > listedAt; time++) {
            right += chanceOfRight(listedAt + (scales - listedAt) * (time + 0.5) / STEPS, refused);
        }
        return (1 - listedAt / scales) * right / STEPS;
    }

    /** In standard deviations: the key that reaches its threshold just as the day ends. */
    private double smallestListed() {
        return Normal.least(LOWEST_THRESHOLD, HIGHEST_THRESHOLD, size -> size >= thresholdAfter(NOISE_AT_TESTS * size));
    }

    private static double chanceOfRight(double scales, double refused) {
        return 1 - 2 * Normal.tail(TOLERANCE / Math.hypot(NOISE_OF_ESTIMATES / scales, SPREAD_PER_REFUSED * refused));
    }
}
