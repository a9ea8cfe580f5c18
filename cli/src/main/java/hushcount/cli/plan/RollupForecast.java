package hushcount.cli.plan;

import hushcount.privacy.Interval;
import hushcount.privacy.KeySpec;
import java.util.Objects;

/**
 * How well one share and set of caps answer a question.
 *
 * @param kept the share of such a key's events that the caps let count
 * @param noise the standard deviation of the answer, as a share of the truth
 */
record RollupForecast(Question question, KeySpec rollup, double kept, double noise) {
    private static final double Z_90 = 1.6448536269514722;

    /** Against the raw truth. It holds in at least nine draws of ten. */
    double error() {
        return 1 - kept + Z_90 * noise;
    }

    /** Half the width of the published 95% interval, as a share of the truth. */
    double reach() {
        return Interval.Z_95 * noise;
    }

    boolean answers() {
        return error() <= question.within();
    }

    /** In whole thousandths. It is infinite if the caps alone lose more than the question allows. */
    double shareNeeded() {
        double forNoise = Math.max(0, question.within() - (1 - kept));
        return Math.max(1, Math.ceil(1000 * rollup.share() * Math.pow(Z_90 * noise / forNoise, 2))) / 1000;
    }

    RollupForecast withShare(double share) {
        KeySpec changed = new KeySpec(rollup.fields(), share, rollup.caps(), rollup.rule());
        return new RollupForecast(question, changed, kept, noise * Math.sqrt(rollup.share() / changed.share()));
    }

    int points() {
        return Objects.requireNonNull(rollup.caps().points());
    }

    int perKey() {
        return Objects.requireNonNull(rollup.caps().perKey());
    }
}
