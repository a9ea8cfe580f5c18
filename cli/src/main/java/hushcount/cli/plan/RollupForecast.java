package hushcount.cli.plan;

import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeySpec;
import java.util.Objects;

/**
 * How well one share and set of caps answer a question.
 *
 * @param kept the share of such a key's events that the caps let count
 * @param noise the standard deviation of the count, as a share of the truth
 * @param spread the standard deviation of {@code kept}, from one such key to another
 * @param estimated whether the answer is an estimate, which adds back what the caps usually take, and not a count
 */
record RollupForecast(Question question, KeySpec rollup, double kept, double noise, double spread, boolean estimated) {
    private static final double Z_90 = 1.6448536269514722;

    /** Against the raw truth. It holds for nine such keys in ten. */
    double error() {
        return bias() + Z_90 * scaling() * Math.hypot(noise, spread);
    }

    private double bias() {
        return estimated ? 0 : 1 - kept;
    }

    private double scaling() {
        return estimated ? 1 / Math.max(KeptShare.LEAST_SHARE, kept) : 1;
    }

    /** Half the width of the published 95% interval, as a share of the truth. */
    double reach() {
        return Interval.Z_95 * scaling() * Math.hypot(noise, estimated ? spread : 0);
    }

    /** The standard deviation of one day's count. */
    double dailyNoise() {
        return noise * question.events() * Math.sqrt(question.days());
    }

    boolean answers() {
        return error() <= question.within();
    }

    /** In whole thousandths. It is infinite if the caps alone cause more error than the question allows. */
    double shareNeeded() {
        double allowed = Math.max(0, question.within() - bias()) / (Z_90 * scaling());
        double forNoise = Math.sqrt(Math.max(0, allowed * allowed - spread * spread));
        return Math.max(1, Math.ceil(1000 * rollup.share() * Math.pow(noise / forNoise, 2))) / 1000;
    }

    RollupForecast withShare(double share) {
        KeySpec changed = new KeySpec(rollup.fields(), share, rollup.caps(), rollup.rule());
        return new RollupForecast(
                question, changed, kept, noise * Math.sqrt(rollup.share() / changed.share()), spread, estimated);
    }

    int points() {
        return Objects.requireNonNull(rollup.caps().points());
    }

    int perKey() {
        return Objects.requireNonNull(rollup.caps().perKey());
    }
}
