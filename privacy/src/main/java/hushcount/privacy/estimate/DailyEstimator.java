package hushcount.privacy.estimate;

import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Estimates the raw events of a daily rollup's key. Such a rollup has no tallies, so its count is divided by the share that the day's
 * plan says the caps keep of keys of that size. It reads only published values and the plan, so it costs no privacy.
 *
 * <p>Published estimates follow from this arithmetic, so any change to it needs a new version of the estimator.
 * journal/daily-estimates.md has the designs that it was chosen over.
 */
public final class DailyEstimator {
    /** The largest keys lose the most, so the table says little of a key that is over so many times its last size. */
    private static final double MOST_TIMES_LARGEST = 2;

    /** In standard deviations. Noise alone must not carry a key past that size. */
    private static final double NOISE_REACH = 6;

    /** An estimate is a guess if its key may keep less than this part of the usual share. */
    private static final double LEAST_PART_OF_USUAL = 1.0 / 3;

    /** A table holds for days whose events are within this factor of its own day's. That leaves room for a week's rhythm. */
    private static final double MOST_CHANGE_OF_EVENTS = 1.25;

    private DailyEstimator() {}

    /**
     * The day's events over those of the day on which a table was measured, or nothing if the days are too unlike. Heavier listeners lose
     * more to the caps, and in a smaller audience a key of the same count is a more popular one, which loses more too.
     *
     * @param everyone the main key's estimator over all listeners
     */
    public static OptionalDouble changeOfEvents(KeptShare.Table table, Estimator everyone, int minute) {
        return everyone.countedEvents(minute).stream()
                .mapToObj(counted -> everyone.total(minute, Waypoints.NONE, Math.round(counted)))
                .filter(raw -> !raw.withheld())
                .mapToDouble(raw -> (double) raw.value() / (double) table.events())
                .filter(ratio -> ratio <= MOST_CHANGE_OF_EVENTS && ratio >= 1 / MOST_CHANGE_OF_EVENTS)
                .findAny();
    }

    /**
     * The estimate for one key and day.
     *
     * @param table by rising count, and not empty
     * @param ratioOfFans as {@link AlbumListening#mostRatio}
     * @param changeOfEvents the caps may have refused all events that the day has more, or all that it lacks, and the interval allows for that
     */
    public static Estimate of(List<KeptShare> table, Interval published, double ratioOfFans, double changeOfEvents) {
        double count = (double) published.count();
        // A count and its negative get the same share, so the noise of unplayed keys still cancels in a sum.
        double size = Math.max(Math.abs(count), published.stddev());
        KeptShare kept = interpolate(table, size);
        double value = count / kept.share();
        double variance = Belief.square(published.stddev() / kept.share());
        double most = Math.min(1, (kept.share() + Interval.Z_95 * kept.stddev()) / Math.min(1, changeOfEvents));
        double least = kept.share() - Interval.Z_95 * kept.stddev();
        boolean unbounded = least < LEAST_PART_OF_USUAL * kept.share()
                || size > MOST_TIMES_LARGEST * (double) table.getLast().count() + NOISE_REACH * published.stddev();
        double biasUp =
                unbounded ? 0 : count / Math.min(least / Math.max(1, changeOfEvents), 1 / (1 + ratioOfFans)) - value;
        return new Estimate(
                Math.round(value),
                variance,
                value - count / most,
                biasUp,
                new Estimate.UpperEnd(variance, biasUp),
                TimingBias.NONE,
                1 - kept.share(),
                Math.max(1, Math.abs(value)),
                /* unbounded= */ unbounded,
                /* holdsGuess= */ false,
                /* withholdsGuess= */ true);
    }

    /** Linear in the logarithm of the size, and level beyond the table's ends. */
    private static KeptShare interpolate(List<KeptShare> table, double size) {
        KeptShare below = table.getFirst();
        if (size <= (double) below.count()) {
            return below;
        }
        for (KeptShare above : table) {
            if (size <= (double) above.count()) {
                double way = StrictMath.log(size / (double) below.count())
                        / StrictMath.log((double) above.count() / (double) below.count());
                return new KeptShare(
                        Math.round(size),
                        Math.clamp(below.share() + way * (above.share() - below.share()), KeptShare.LEAST_SHARE, 1),
                        Math.clamp(below.stddev() + way * (above.stddev() - below.stddev()), 0, 1));
            }
            below = above;
        }
        return below;
    }
}
