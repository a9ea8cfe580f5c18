package hushcount.privacy;

import java.util.List;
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

    /** @param levels the values of {@link #keys}, by position */
    HeavyListening(Calibration calibration, Estimator.Published levels) {
        this.calibration = calibration;
        this.levels = levels;
    }

    /** The levels that are read; none where caps are fixed, since activity is then not counted. */
    public static List<Integer> levels(Parameters parameters) {
        int firstHeavy = Math.min(
                Activity.levelsOf(TIMES_THE_POINTS * parameters.caps().points() - 1), Activity.LEVELS - POOLED);
        return IntStream.concat(IntStream.range(0, POOLED), IntStream.range(firstHeavy, firstHeavy + POOLED))
                .filter(_ -> parameters.caps().selfSet())
                .boxed()
                .toList();
    }

    public static List<byte[]> keys(Parameters parameters) {
        return levels(parameters).stream().map(Activity.keys()::get).toList();
    }

    boolean isCommon(int minute) {
        if (!calibration.parameters().caps().selfSet()) {
            return false;
        }
        double heavy = mean(POOLED, minute);
        return heavy > SURPRISE * stddevOfMean(minute) && heavy > LEAST_SHARE * mean(0, minute);
    }

    /** Whether the levels show that it is not common. In the smallest audiences they show neither. */
    boolean isRuledOut(int minute) {
        return calibration.parameters().caps().selfSet()
                && Math.max(0, mean(POOLED, minute)) + Interval.Z_95 * stddevOfMean(minute)
                        < LEAST_SHARE * mean(0, minute);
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
