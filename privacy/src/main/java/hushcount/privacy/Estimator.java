package hushcount.privacy;

/**
 * Estimates raw, uncapped counts at one minute. It reads published values only, so it costs no privacy. Immutable.
 *
 * <p>It makes two corrections. The value at the last anchor minute has far less noise, so that value is carried forward
 * at the pace of its group. The result is scaled up by the group's ratio of all events to counted ones. Each correction
 * fades where its tallies are mostly noise. Both assume that the key behaves like its group, so an estimate has no
 * interval.
 */
public final class Estimator {
    private static final int SPAN = Tree.ANCHOR_SPAN;

    /** How far a key's present value must be from the carried one, in standard deviations, to overrule it. */
    private static final double KEY_SURPRISE = 3;

    /** The same for tallies, where a false alarm moves every key of the group. */
    private static final double TALLY_SURPRISE = 4;

    /** The same for the change of a ratio between anchors, where a false alarm is no larger than that change. */
    private static final double RISE_SURPRISE = 2;

    /** How far a group's pace and its share of capped events are expected to be from everyone's, relative to those. */
    private static final double SPREAD = 0.5;

    /** How far everyone's capped events for each counted one are expected to be from none. */
    private static final double CAPPED_SPREAD = 0.1;

    /** A tally's published values at {@link #earlierAnchor}, at {@link #anchor} and at the present minute. */
    public record Reading(long earlier, long atAnchor, long now) {}

    /**
     * What a pair of {@link Tallies} says about its events.
     *
     * @param growth the counted events since the anchor minute, for each one before
     * @param capped the capped events for each counted one
     */
    public record Trend(Belief growth, double capped) {}

    /** A quantity that is known only roughly. */
    public record Belief(double mean, double variance) {
        /** The normal posterior, except that a measurement that is many standard deviations away is followed. */
        Belief given(Belief measured, double surprise) {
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
    }

    private final Calibration calibration;
    private final int minute;
    private final int anchor;
    /** For a scale of 1. */
    private final double varianceOfChange;

    public Estimator(Calibration calibration, int minute) {
        this.calibration = calibration;
        this.minute = minute;
        anchor = anchor(minute);
        varianceOfChange = square(calibration.stddevOfChange(0, anchor, minute) / calibration.scale(0));
    }

    /** The last minute so far that ends a span of 32; early in the day, when that would be too far back, the minute. */
    public static int anchor(int minute) {
        return minute < 2 * SPAN ? minute : (minute + 1) / SPAN * SPAN - 1;
    }

    /** The anchor before the minute's own; early in the day, when there is none, its own. */
    public static int earlierAnchor(int minute) {
        int anchor = anchor(minute);
        return anchor < 2 * SPAN ? anchor : anchor - SPAN;
    }

    /** The trend over everyone. It serves keys that belong to no group. */
    public Trend ofAll(Reading counted, Reading capped) {
        Belief steady = new Belief((double) (minute - anchor) / (anchor + 1), 0);
        return new Trend(
                growth(Tallies.ALL_COUNTED, counted, steady),
                capped(Tallies.ALL_COUNTED, counted, capped, new Belief(0, square(CAPPED_SPREAD))));
    }

    /** A group's trend. The smaller the group is against the noise, the closer it stays to everyone's. */
    public Trend ofGroup(Reading counted, Reading capped, Trend ofAll) {
        Belief prior = new Belief(ofAll.capped, square(SPREAD * ofAll.capped));
        return new Trend(
                growth(Tallies.GROUP_COUNTED, counted, ofAll.growth),
                capped(Tallies.GROUP_COUNTED, counted, capped, prior));
    }

    /**
     * Takes a key's published values. The larger the key and the less sure the pace, the more its present value counts.
     * Like a count, an estimate may be negative, so that sums over many small keys stay unbiased.
     */
    public long estimate(int keyIndex, long atAnchor, long now, Trend trend) {
        Belief carried =
                new Belief(atAnchor * (1 + trend.growth.mean), square((double) atAnchor) * trend.growth.variance);
        Belief present = new Belief((double) now, square(calibration.scale(keyIndex)) * varianceOfChange);
        return scaleUp(carried.given(present, KEY_SURPRISE).mean, trend);
    }

    /** The estimate of a key whose value at the anchor minute is not published. */
    public static long scaleUp(double count, Trend trend) {
        return Math.round(count * (1 + trend.capped));
    }

    private Belief growth(int tally, Reading counted, Belief usual) {
        Belief prior = new Belief(usual.mean, usual.variance + square(SPREAD * usual.mean));
        double noise = square(calibration.scale(tally)) * varianceOfChange;
        Belief growth = prior.given(ratio(counted.now - counted.atAnchor, counted.atAnchor, noise), TALLY_SURPRISE);
        return new Belief(Math.max(0, growth.mean), growth.variance);
    }

    /**
     * A ratio's noise is multiplied by the key's count, so a fresh ratio every minute would make large keys jump. This
     * one glides from the earlier anchor's to the last one's, and yields to the present one only if that clearly differs.
     */
    private double capped(int tally, Reading counted, Reading capped, Belief prior) {
        Belief earlier = ratio(capped.earlier, counted.earlier, variance(tally, earlierAnchor(minute)));
        Belief latest = ratio(capped.atAnchor, counted.atAnchor, variance(tally, anchor));
        Belief present = ratio(capped.now, counted.now, variance(tally, minute));
        double from = earlierAnchor(minute) == anchor ? prior.mean : shrunk(earlier, prior);
        double to = shrunk(latest, prior);
        // The glide is a span behind. A clear rise between the anchors is taken to go on, which makes up for that.
        Belief rise = new Belief(to - shrunk(earlier, prior), earlier.variance + latest.variance);
        double lag = new Belief(0, 0).given(rise, RISE_SURPRISE).mean;
        Belief gliding = new Belief(Math.max(0, from + (to - from) * (minute - anchor) / SPAN + lag), 0);
        return gliding.given(new Belief(shrunk(present, prior), present.variance), TALLY_SURPRISE).mean;
    }

    private double variance(int tally, int at) {
        return square(calibration.stddev(tally, at));
    }

    private static double shrunk(Belief ratio, Belief prior) {
        return Math.max(0, prior.given(ratio, TALLY_SURPRISE).mean);
    }

    /** Both numbers have noise of this variance, so a denominator that may be mere noise gives no sure ratio. */
    private static Belief ratio(long top, long bottom, double noise) {
        if (bottom <= 0) {
            return new Belief(0, Double.POSITIVE_INFINITY);
        }
        double ratio = (double) top / bottom;
        return new Belief(ratio, noise * (1 + square(ratio)) / square((double) bottom));
    }

    private static double square(double x) {
        return x * x;
    }
}
