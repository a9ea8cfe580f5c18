package hushcount.privacy;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How many of a day's listeners asked for at least 1, 8, 16, 32 and so on points. Each level is a reserved key, to which
 * a listener adds 1 on reaching it. The keys are noised like any other and never listed, and the next day's caps follow
 * from their published values.
 *
 * @param listeners by level
 * @param stddev of the noise in each
 * @param meanPrice of the day's {@link Prices}. The levels count priced points, but the methods take and give demands as they would be without prices.
 */
public record Activity(List<Long> listeners, double stddev, double meanPrice) {
    /** The key index of the levels, after all the tallies'. */
    public static final int KEY_INDEX = Tallies.indexOf(Tallies.ALL_COUNTED, Parameters.MAX_KEYS);

    public static final int LEVELS = 16;

    /** The minute of the day that is read: the last with little noise before the next day's plan is frozen. */
    public static final int MINUTE = 43 * Tree.ANCHOR_SPAN - 1;

    /** The share of the budget that the levels take. It raises the counts' noise by half as much. */
    public static final double SHARE = 0.004;

    private static final int SECOND_LEVEL_BITS = 3;

    /** Sums over demands go up by this factor. */
    private static final double STEP = 1.2;

    /** The heaviest listeners are mostly bots, and must not raise everyone's noise. */
    private static final double IGNORED_LISTENERS = 0.005;

    /** The noise in the number who ask for very much would count for thousands of points each. */
    public static final double IGNORED_STDDEVS = 2;

    /** The same as {@link #STEP} where the sum decides caps. */
    private static final double FINE_STEP = 1.05;

    /** Of a day that only a hint describes: what an event asks for, and the deviation of the logarithm of a demand. */
    private static final double POINTS_PER_EVENT = 1.8;

    private static final double SPREAD = 0.9;

    /** Heavy listeners repeat more, and may do so: an event asks for this much more each time the events grow tenfold. */
    private static final double FURTHER_POINTS_PER_EVENT = 1;

    private static final int ORDINARY_EVENTS = 100;

    public Activity {
        listeners = List.copyOf(listeners);
        Require.that(listeners.size() == LEVELS, "activity needs a number for each level");
    }

    public Activity(List<Long> listeners, double stddev) {
        this(listeners, stddev, 1);
    }

    /** From the published values of {@link #keys} at {@link #MINUTE}. */
    public static Activity published(Calibration calibration, List<Long> values) {
        return new Activity(
                values,
                calibration.stddev(KEY_INDEX, MINUTE),
                calibration.parameters().caps().meanPrice());
    }

    /** Listeners who are as uneven as real ones, with this mean of events. */
    public static Activity expected(int events, long listeners) {
        double forRepeats = FURTHER_POINTS_PER_EVENT * Math.max(0, StrictMath.log10((double) events / ORDINARY_EVENTS));
        return withMeanDemand((POINTS_PER_EVENT + forRepeats) * events, listeners);
    }

    /** The same with this mean of points asked for. */
    public static Activity withMeanDemand(double points, long listeners) {
        double median = StrictMath.log(points) - SPREAD * SPREAD / 2;
        return new Activity(
                IntStream.range(0, LEVELS)
                        .mapToDouble(level ->
                                level == 0 ? 1 : Normal.tail((StrictMath.log(demandOf(level)) - median) / SPREAD))
                        .mapToObj(share -> Math.round(share * listeners))
                        .toList(),
                0);
    }

    /** By level. */
    public static List<byte[]> keys() {
        return IntStream.range(0, LEVELS)
                .mapToObj(level -> KeyCodec.encode(KEY_INDEX, List.of(Integer.toString(level))))
                .toList();
    }

    /** How many levels a listener with this demand has reached. */
    public static int levelsOf(int demand) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(demand >>> SECOND_LEVEL_BITS);
        return demand == 0 ? 0 : Math.min(LEVELS, 1 + bits);
    }

    public static int demandOf(int level) {
        return level == 0 ? 1 : 1 << (level - 1 + SECOND_LEVEL_BITS);
    }

    public long everyone() {
        return listeners.getFirst();
    }

    /** So many of the heaviest listeners are left out where caps are chosen. */
    public double ignoredListeners() {
        return Math.max(IGNORED_LISTENERS * everyone(), IGNORED_STDDEVS * stddev);
    }

    /** The sum over listeners of their demand, which for the ignored ones is cut off at that of the next heaviest. */
    public double demand(double ignored) {
        return demandUpTo(demandOf(LEVELS - 1), ignored);
    }

    /** The same with each demand also cut off at so many points. */
    public double demandUpTo(double points, double ignored) {
        double sum = 0;
        for (double from = 0, to = 1; from < points; from = to, to *= FINE_STEP) {
            sum += (Math.min(to, points) - from) * Math.max(0, askingFor(to) - ignored);
        }
        return sum;
    }

    /** About how many points all listeners together asked for, of each one's demand from the first figure to the second. */
    public double demandBetween(double least, double most) {
        double sum = 0;
        for (double from = least; from < most; ) {
            double to = Math.min(most, Math.max(from + 1, from * STEP));
            sum += askingFor((from + to) / 2) * (to - from);
            from = to;
        }
        return sum;
    }

    /** About how many asked for at least this much. It never rises with the demand, whatever the noise. */
    public double askingFor(double unpriced) {
        double demand = unpriced * meanPrice;
        double atLevel = Math.max(0, everyone());
        for (int level = 1; level < LEVELS; level++) {
            double atNext = Math.clamp((double) listeners.get(level), 0, atLevel);
            if (demand < demandOf(level)) {
                double from = demandOf(level - 1);
                double way = StrictMath.log(Math.max(1, demand / from)) / StrictMath.log(demandOf(level) / from);
                return atLevel + way * (atNext - atLevel);
            }
            atLevel = atNext;
        }
        return atLevel;
    }
}
