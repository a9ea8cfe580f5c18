package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Belief;
import java.util.List;

/**
 * What a group's listeners did in some minutes.
 *
 * @param events counted or refused
 * @param kept the share of them that was counted
 */
record Traffic(Belief events, Belief kept) {
    /** No ratio of refused to counted events is taken to be higher than 1 over this. */
    private static final double LEAST_KEPT = 0.001;

    double counted() {
        return events.mean() * kept.mean();
    }

    /** The refused events for each counted one. */
    double ratio() {
        return ratioOf(kept.mean());
    }

    double lowestRatio() {
        return ratioOf(kept.mean() + Interval.Z_95 * kept.stddev());
    }

    /** A share's error is taken for normal, which fails near 0, so the share is followed only down to a third. */
    double highestRatio(double deviations) {
        return ratioOf(Math.max(kept.mean() / 3, kept.mean() - deviations * kept.stddev()));
    }

    /** The ratio to scale by. It fades where the counted events may be none, since a key's count there is then mere noise. */
    double safeRatio() {
        return ratioOf(Math.max(kept.mean(), kept.variance() / Math.max(Double.MIN_NORMAL, kept.mean())));
    }

    /** The share that is kept if the ratio is so many times this one's. */
    Belief keptAt(double timesTheRatio) {
        double all = kept.mean() + timesTheRatio * (1 - kept.mean());
        return new Belief(kept.mean() / all, kept.variance() * square(timesTheRatio / square(all)));
    }

    /** Of some minutes together. */
    static double ratioOf(List<Traffic> pieces) {
        double counted = 0;
        for (Traffic piece : pieces) {
            counted += piece.events.mean() / (1 + piece.ratio());
        }
        return Math.max(0, eventsOf(pieces) / counted - 1);
    }

    static double eventsOf(List<Traffic> pieces) {
        double events = 0;
        for (Traffic piece : pieces) {
            events += piece.events.mean();
        }
        return events;
    }

    private static double ratioOf(double keptShare) {
        return 1 / Math.clamp(keptShare, LEAST_KEPT, 1) - 1;
    }
}
