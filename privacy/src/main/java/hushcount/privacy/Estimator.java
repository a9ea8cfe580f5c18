package hushcount.privacy;

/**
 * Estimates raw, uncapped counts at one minute. It reads published values only, so it costs no privacy. Immutable.
 *
 * <p>It makes two corrections. The value at the last anchor minute has far less noise, so that value is carried forward
 * at the pace of its group, unless the present value says clearly otherwise. The result is scaled up by the group's
 * ratio of all events to counted ones. Both assume that the key behaves like its group, so an estimate has no interval.
 */
public final class Estimator {
    /** How far the present value must be from the carried one, in standard deviations, before it counts at all. */
    private static final double SURPRISE = 3;

    /** How far a group's pace and its share of capped events are expected to be from everyone's, relative to those. */
    private static final double SPREAD = 0.5;

    /** A published value at the anchor minute and at the present one. */
    public record Reading(long atAnchor, long now) {}

    /**
     * What a pair of {@link Tallies} says about its events.
     *
     * @param growth the counted events since the anchor minute, for each one before
     * @param capped the capped events for each counted one
     */
    public record Trend(double growth, double capped) {}

    private final Calibration calibration;
    private final int minute;
    private final int anchor;
    /** Variances for a scale of 1. */
    private final double variance;

    private final double varianceOfChange;

    public Estimator(Calibration calibration, int minute) {
        this.calibration = calibration;
        this.minute = minute;
        anchor = anchor(minute);
        variance = square(calibration.stddev(0, minute) / calibration.scale(0));
        varianceOfChange = square(calibration.stddevOfChange(0, anchor, minute) / calibration.scale(0));
    }

    /** The last minute so far that ends a span of 32; early in the day, when that would be too far back, the minute. */
    public static int anchor(int minute) {
        int span = Tree.ANCHOR_SPAN;
        return minute < 2 * span ? minute : (minute + 1) / span * span - 1;
    }

    /** The trend over everyone. It serves keys that belong to no group. */
    public Trend ofAll(Reading counted, Reading capped) {
        Trend steady = new Trend((double) (minute - anchor) / (anchor + 1), 0);
        return trend(Tallies.ALL_COUNTED, counted, capped, steady, 1);
    }

    /** A group's trend. The smaller the group is against the noise, the closer it stays to everyone's. */
    public Trend ofGroup(Reading counted, Reading capped, Trend ofAll) {
        return trend(Tallies.GROUP_COUNTED, counted, capped, ofAll, SPREAD * ofAll.capped);
    }

    /** Like a count, an estimate may be negative, so that sums over many small keys stay unbiased. */
    public long estimate(int keyIndex, Reading count, Trend trend) {
        double carried = count.atAnchor * (1 + trend.growth);
        double gap = count.now - carried;
        double expected = square(SURPRISE * calibration.scale(keyIndex)) * varianceOfChange;
        double smoothed = square(gap) > expected ? count.now - expected / gap : carried;
        return scaleUp(smoothed, trend);
    }

    /** The estimate of a key whose value at the anchor minute is not published. */
    public static long scaleUp(double count, Trend trend) {
        return Math.round(count * (1 + trend.capped));
    }

    private Trend trend(int tally, Reading counted, Reading capped, Trend prior, double cappedSpread) {
        double scale = square(calibration.scale(tally));
        return new Trend(
                ratio(
                        counted.now - counted.atAnchor,
                        counted.atAnchor,
                        scale * varianceOfChange,
                        prior.growth,
                        SPREAD * prior.growth),
                ratio(
                        capped.now,
                        counted.now,
                        scale * variance * (1 + square(prior.capped)),
                        prior.capped,
                        cappedSpread));
    }

    /** The posterior mean of a ratio with a normal prior, given its noisy numerator. Never negative. */
    private static double ratio(long top, long bottom, double noiseVariance, double prior, double priorStddev) {
        double evidence = square(bottom * priorStddev);
        if (bottom <= 0 || evidence == 0) {
            return prior;
        }
        return Math.max(0, prior + ((double) top / bottom - prior) * evidence / (evidence + noiseVariance));
    }

    private static double square(double x) {
        return x * x;
    }
}
