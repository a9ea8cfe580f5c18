package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Interval;
import java.util.List;

/** What each piece of a period is scaled up by in one group, and how wrong that may be for a key that was played just then. */
final class Profile {
    /** A key's events in a piece must pass its share by so many standard deviations to show that it was played just then. */
    private static final double CLEAR = 2.5;

    /** Within a piece, a ratio is taken to run this part of the way to a neighbour's. */
    private static final double WAY_TO_NEIGHBOUR = 0.75;

    /** A key must be this many standard deviations for its own mean ratio to be more than noise. */
    private static final double LEAST_TIMED = 5;

    final Scales scales;

    /** The variance of a key's noise, by piece. */
    final double[] noises;

    private final double[] counted;
    private final double[] ratios;
    private final double allCounted;
    private final double mean;
    private final double[] down;
    private final double[] up;

    /** A key's refused events for each counted one, and how much lower or higher they may be for its timing. */
    record Timing(double ratio, double down, double up) {}

    Profile(List<Traffic> pieces, Scales scales, double[] noises, double[] unmeasured) {
        this.scales = scales;
        this.noises = noises;
        counted = scales.counted();
        ratios = scales.ratios();
        allCounted = scales.countedIn(scales.size());
        mean = scales.meanRatio(scales.size());
        down = new double[ratios.length];
        up = new double[ratios.length];
        for (int i = 0; i < ratios.length; i++) {
            double within = WAY_TO_NEIGHBOUR * Math.max(stepTo(pieces, i, i - 1), stepTo(pieces, i, i + 1));
            down[i] = Math.min(
                    ratios[i], hypot(Math.max(0, ratios[i] - pieces.get(i).lowestRatio()), within));
            up[i] = hypot(Math.max(0, pieces.get(i).highestRatio(Interval.Z_95) - ratios[i]) + unmeasured[i], within);
        }
    }

    /**
     * A key's own ratio, and the doubts of the pieces in which it was played more than its group. Those are found in two ways:
     * single pieces that stand out, and a lean over many that do not. Both fade for a key of mere noise, and a negative count is
     * taken for the mirror image of a positive one, so that such keys cancel in a sum.
     */
    Timing timing(double[] events) {
        double all = sum(events);
        double surplus = 0;
        double beyondMean = 0;
        double leanDown = 0;
        double leanUp = 0;
        double lower = 0;
        double higher = 0;
        for (int i = 0; i < events.length; i++) {
            beyondMean += events[i] * (ratios[i] - mean);
            double unlike = events[i] - all * counted[i] / allCounted;
            leanDown += unlike * down[i];
            leanUp += unlike * up[i];
            double beyond = Math.signum(all) * unlike;
            double noise = noises[i] + Math.abs(all) * counted[i] / allCounted;
            if (beyond > 0 && square(beyond) > square(CLEAR) * noise) {
                double clear = beyond - square(CLEAR) * noise / beyond;
                surplus += clear;
                lower += clear * down[i];
                higher += clear * up[i];
            }
        }
        double more = Math.max(1, surplus / Math.max(1, Math.abs(all)));
        double perEvent = perEvent(all);
        return new Timing(
                Math.max(0, mean + beyondMean * perEvent),
                Math.max(lower * Math.abs(perEvent) / more, leanDown * perEvent),
                Math.max(higher * Math.abs(perEvent) / more, leanUp * perEvent));
    }

    /** For a large key, this is 1 over its count. It fades for one of mere noise. */
    double perEvent(double count) {
        return count / (square(count) + square(LEAST_TIMED) * noises[0] + 1);
    }

    /** How many times the last piece's scale may be too low. A key's noise in that piece may stand for so many more events. */
    double latestDoubt() {
        int last = ratios.length - 1;
        return 1 + up[last] / (1 + ratios[last]);
    }

    /** How much higher than their mean ratio that of the first so many pieces may be, for a key that rose at their end. */
    double riseWithin(int pieces) {
        return Math.max(0, ratios[pieces - 1] + up[pieces - 1] - scales.meanRatio(pieces));
    }

    /** A neighbour in which few played has no ratio to speak of. */
    private double stepTo(List<Traffic> pieces, int piece, int neighbour) {
        if (neighbour < 0 || neighbour == ratios.length) {
            return 0;
        }
        double size = pieces.get(neighbour).events().mean()
                / pieces.get(piece).events().mean();
        return Math.min(1, 4 * size) * Math.abs(ratios[neighbour] - ratios[piece]);
    }

    private static double sum(double[] values) {
        double sum = 0;
        for (double value : values) {
            sum += value;
        }
        return sum;
    }

    /** Unlike {@link Math#hypot}, it gives the same bits on every machine. */
    static double hypot(double one, double other) {
        return Math.sqrt(one * one + other * other);
    }
}
