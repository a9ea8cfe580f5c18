package hushcount.privacy.estimate;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.Interval;

/**
 * What the hours of play may add to an {@link Estimate}'s errors. It is linear in the published values, noise and all,
 * so a sum shows a timing that each of its keys is too small to show.
 *
 * @param down how much lower the raw figure may be for being early
 * @param downVariance of the noise in that
 * @param up how much higher it may be for being late
 * @param untimed the part of the value whose keys are too small to show their own timing
 */
public record TimingBias(double down, double downVariance, double up, double untimed) {
    public static final TimingBias NONE = new TimingBias(0, 0, 0, 0);

    /** A key's is kept to a float's precision, so that a large read can pack it without changing it. */
    public TimingBias rounded() {
        return new TimingBias((float) down, (float) downVariance, (float) up, (float) untimed);
    }

    public TimingBias plus(TimingBias other) {
        return new TimingBias(
                down + other.down, downVariance + other.downVariance, up + other.up, untimed + other.untimed);
    }

    /**
     * The whole downward bias. The more suggests an early timing, the more of it the noise is taken to hide.
     *
     * @param ofKeys the bias that the keys show one by one
     * @param addedBack the refused events that the value holds
     * @param variance of the value. Keys that add up to mere noise can add no bias.
     */
    double mostDown(double ofKeys, double addedBack, double variance) {
        double seen = Math.max(ofKeys, down);
        if (seen < addedBack) {
            double suspicion = Math.clamp(6 * seen / addedBack - 2, 0, 1);
            seen = Math.clamp(down + suspicion * Interval.Z_95 * Math.sqrt(downVariance), seen, addedBack);
        }
        return Math.min(seen, ofKeys + Math.max(0, untimed - Interval.Z_95 * Math.sqrt(variance)));
    }

    /** How far above the value the raw figure may lie. A late timing that is clear of the noise adds to that whole. */
    double reachUp(double variance, double ofKeys) {
        double noise = Interval.Z_95 * Math.sqrt(variance);
        double late = Math.max(0, up);
        double coinciding = late == 0 ? 0 : 2 * Math.min(1, square(late / noise)) * late * noise;
        return Math.sqrt(square(Interval.Z_95) * variance + square(Math.max(ofKeys, late)) + coinciding);
    }
}
