package hushcount.privacy.estimate;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.admission.Pacing;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * Tells from the published {@link Activity} whether many listeners have asked for several times their points. Its levels
 * have a sixteenth of the tallies' noise, so they show that in audiences far too small for the tallies to measure.
 */
public final class HeavyListening {
    /** This many levels are averaged for everyone, and as many for the heavy listeners. */
    private static final int POOLED = 3;

    /** The heavy levels start at the first that is this many times the points. */
    private static final int TIMES_THE_POINTS = 2;

    /** Caps that refuse a third of an ordinary day's events leave about a tenth of its listeners there. */
    private static final double LEAST_SHARE = 0.25;

    /** In standard deviations. In a small audience noise alone reaches the share, and a false alarm flags every key. */
    private static final double SURPRISE = 5;

    private final Calibration calibration;
    private final Estimator.Published levels;

    /** Takes the values of {@link #keys}, by position. */
    public HeavyListening(Calibration calibration, Estimator.Published levels) {
        this.calibration = calibration;
        this.levels = levels;
    }

    /** The levels that are read; none where caps are fixed, since activity is then not counted. */
    public static List<Integer> levels(Parameters parameters) {
        int firstHeavy = firstHeavy(parameters);
        IntStream levels = parameters.versions().withholdsGuesses()
                ? IntStream.range(0, Activity.LEVELS)
                : IntStream.concat(IntStream.range(0, POOLED), IntStream.range(firstHeavy, firstHeavy + POOLED));
        return levels.filter(_ -> parameters.caps().selfSet()).boxed().toList();
    }

    private static int firstHeavy(Parameters parameters) {
        return Math.min(Activity.levelsOf(TIMES_THE_POINTS * parameters.caps().points() - 1), Activity.LEVELS - POOLED);
    }

    public static List<byte[]> keys(Parameters parameters) {
        return levels(parameters).stream().map(Activity.keys()::get).toList();
    }

    public boolean isCommon(int minute) {
        if (!calibration.parameters().caps().selfSet()) {
            return false;
        }
        double heavy = heavy(minute);
        return heavy > SURPRISE * stddevOfMean(minute) && heavy > LEAST_SHARE * mean(0, minute);
    }

    /** Whether the levels show that it is not common. In the smallest audiences they show neither. */
    public boolean isRuledOut(int minute) {
        return calibration.parameters().caps().selfSet()
                && Math.max(0, heavy(minute)) + Interval.Z_95 * stddevOfMean(minute) < LEAST_SHARE * mean(0, minute);
    }

    /** Everyone who has played so far; empty where that is not counted, or lost in the noise. From version 3 on. */
    public OptionalDouble listeners(int minute) {
        return calibration.parameters().caps().selfSet()
                        && (double) levels.tally(0, minute) > SURPRISE * calibration.stddev(Activity.KEY_INDEX, minute)
                ? OptionalDouble.of((double) levels.tally(0, minute))
                : OptionalDouble.empty();
    }

    /** In priced points, without the levels that are lost in the noise. From version 3 on. */
    public Activity at(int minute) {
        double noise = calibration.stddev(Activity.KEY_INDEX, minute);
        return new Activity(
                IntStream.range(0, Activity.LEVELS)
                        .mapToLong(level -> levels.tally(level, minute))
                        .map(listeners -> (double) listeners > Interval.Z_95 * noise ? listeners : 0)
                        .boxed()
                        .toList(),
                noise);
    }

    /** The events refused for want of points, for each counted one. It errs low, since pacing refuses before points run out. */
    public double ratioForPoints(int minute) {
        Activity activity = at(minute);
        int points = calibration.parameters().caps().points();
        double unthinned = calibration.parameters().caps().paced() ? Pacing.unthinnedShare(minute) : 1;
        double spent = activity.demandBetween(0, unthinned * points);
        return activity.demandBetween(points, Activity.demandOf(Activity.LEVELS)) / spent;
    }

    private double heavy(int minute) {
        Parameters parameters = calibration.parameters();
        return mean(parameters.versions().withholdsGuesses() ? firstHeavy(parameters) : POOLED, minute);
    }

    private double stddevOfMean(int minute) {
        return calibration.stddev(Activity.KEY_INDEX, minute) / Math.sqrt(POOLED);
    }

    private double mean(int first, int minute) {
        return IntStream.range(first, first + POOLED)
                .mapToLong(position -> levels.tally(position, minute))
                .average()
                .orElseThrow();
    }
}
