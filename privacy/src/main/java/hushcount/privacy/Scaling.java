package hushcount.privacy;

import static hushcount.privacy.Belief.square;

/**
 * How counted events become raw ones over some minutes.
 *
 * @param ratio the capped events for each counted one
 * @param down how much lower a key's ratio may be
 * @param ceiling a ratio, at least the one used, that the upper end allows for whatever {@code up} is
 * @param run refusals come in runs of about this many from one listener on one key, so their number varies more
 */
record Scaling(double ratio, double down, double up, double ceiling, int run, boolean saturated) {
    Scaling allowing(double higher) {
        return new Scaling(ratio, down, up, Math.max(ceiling, higher), run, saturated);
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
                        run,
                        saturated)
                .reaching(late);
    }

    /** This share of the capped events may lie on other keys alone. */
    Scaling doubting(double share) {
        return reachingDown(ratio - Math.hypot(down, share * ratio));
    }

    /** A key's ratio may be as low as this. */
    Scaling reachingDown(double lower) {
        return new Scaling(ratio, Math.clamp(ratio - lower, down, ratio), up, ceiling, run, saturated);
    }

    /** And as high. */
    Scaling reaching(double higher) {
        return new Scaling(ratio, down, Math.max(up, higher - ratio), ceiling, run, saturated);
    }

    Estimate of(double counted, double variance, RuleVersions versions) {
        long value = Math.round(counted * (1 + ratio));
        double chance = run * ratio * Math.abs((double) value);
        return new Estimate(
                value,
                square(1 + ratio) * variance + chance,
                counted * down,
                counted * up,
                new Estimate.UpperEnd(square(1 + ceiling) * variance + chance, counted * Math.max(up, ceiling - ratio)),
                ratio / (1 + ratio),
                Math.max(1, Math.abs((double) value)),
                saturated,
                versions.withholdsGuesses());
    }
}
