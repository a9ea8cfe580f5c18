package hushcount.privacy.estimate.older;

import static hushcount.privacy.estimate.Belief.square;

import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.TimingBias;

/**
 * How counted events become raw ones over some minutes.
 *
 * @param ratio the capped events for each counted one
 * @param down how much lower a key's ratio may be
 * @param ceiling a ratio, at least the one used, that the upper end allows for whatever {@code up} is
 * @param lateExcess how much higher the ratio of a late key is. Noise blurs how many of a key's events were late.
 * @param run refusals come in runs of about this many from one listener on one key, so their number varies more
 */
record Scaling(
        double ratio,
        double down,
        double up,
        double ceiling,
        double lateExcess,
        TimingBias timingBias,
        int run,
        boolean saturated) {
    Scaling allowing(double higher) {
        return new Scaling(ratio, down, up, Math.max(ceiling, higher), lateExcess, timingBias, run, saturated);
    }

    /** For a key that was played at other hours than its group. An early one may have lost nothing. */
    Scaling timed(double excess, Rhythm.Timing timing, double latestRatio) {
        double own = Math.max(0, ratio + excess);
        double late = ratio + timing.late() * (latestRatio - ratio);
        return new Scaling(
                        own,
                        Math.min(own, Math.hypot(down, timing.early() * own)),
                        up,
                        Math.max(own, ceiling),
                        Math.max(0, latestRatio - own),
                        timing.parts().bias(own, Math.max(0, latestRatio - own)),
                        run,
                        saturated)
                .reaching(late);
    }

    /** No value shows when a key was played within a half, so one that leans may lie where the halves meet. */
    Scaling towards(double middle, Rhythm.Timing timing) {
        return reachingDown(ratio - Math.min(1, 2 * timing.late()) * (ratio - middle))
                .reaching(ratio + Math.min(1, 2 * timing.early()) * (middle - ratio));
    }

    /** So many of the counted events were assumed from the group's pace, against the key's present value. */
    Scaling assuming(double events) {
        double scaled = events * (1 + ratio);
        return new Scaling(
                ratio,
                down,
                up,
                ceiling,
                lateExcess,
                timingBias.plus(new TimingBias(scaled, 0, -scaled, 0)),
                run,
                saturated);
    }

    /** This share of the capped events may lie on other keys alone. */
    Scaling doubting(double share) {
        return reachingDown(ratio - Math.hypot(down, share * ratio));
    }

    /** A key's ratio may be as low as this. */
    Scaling reachingDown(double lower) {
        return new Scaling(
                ratio, Math.clamp(ratio - lower, down, ratio), up, ceiling, lateExcess, timingBias, run, saturated);
    }

    /** And as high. */
    Scaling reaching(double higher) {
        return new Scaling(ratio, down, Math.max(up, higher - ratio), ceiling, lateExcess, timingBias, run, saturated);
    }

    Scaling saturatedIf(boolean unbounded) {
        return new Scaling(ratio, down, up, ceiling, lateExcess, timingBias, run, saturated || unbounded);
    }

    Estimate of(double counted, double variance, RuleVersions versions) {
        long value = Math.round(counted * (1 + ratio));
        double chance = run * ratio * Math.abs((double) value);
        double ownVariance = square(1 + ratio) * variance + chance;
        // That takes the noise of two values.
        double ofTiming = versions.withholdsGuesses() ? 2 * square(lateExcess) * variance : 0;
        Estimate.UpperEnd upperEnd = new Estimate.UpperEnd(
                square(1 + ceiling) * variance + chance + ofTiming, counted * Math.max(up, ceiling - ratio));
        return new Estimate(
                value,
                ownVariance,
                counted * down,
                counted * up,
                upperEnd,
                versions.withholdsGuesses() ? timingBias.rounded() : TimingBias.NONE,
                ratio / (1 + ratio),
                Math.max(1, Math.abs((double) value)),
                saturated,
                versions.withholdsGuesses() && Estimate.mayBeFarOff(value, ownVariance, counted * down, upperEnd),
                versions.withholdsGuesses());
    }
}
