package hushcount.privacy.estimate.filter;

import hushcount.privacy.Calibration;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.older.HalvesEstimator;
import java.util.stream.IntStream;

/** Picks the estimator that a day's plan names, and says which published values it reads. Minutes are minutes of the day. */
public final class Estimators {
    private Estimators() {}

    /**
     * For the main key or a rollup, from the tallies over everyone. It serves keys that belong to no group.
     *
     * @param firstMinute the earliest minute that has values, which is 0 if {@link RuleVersions#scalesBySpan}
     * @param activity the values of {@code HeavyListening.keys}
     */
    public static Estimator ofEveryone(
            Calibration calibration,
            int firstMinute,
            int keyIndex,
            Estimator.Published tallies,
            Estimator.Published activity) {
        return calibration.versions().scalesBySpan()
                ? RisingEstimator.of(
                        calibration,
                        keyIndex,
                        tallies,
                        (period, converted) -> new SpanEstimator(period, keyIndex, converted, activity))
                : new HalvesEstimator(calibration, firstMinute, keyIndex, tallies, activity);
    }

    /** The minutes of a key's waypoints, in order, for an estimate that ends at this one. */
    public static int[] waypointMinutes(RuleVersions versions, int minute) {
        return versions.scalesBySpan() ? Anchors.before(minute) : HalvesEstimator.waypointMinutes(minute);
    }

    /** The minutes at which an estimate that ends at this one reads the tallies. A change also reads those of its start. */
    public static IntStream tallyMinutes(Calibration calibration, int minute) {
        return calibration.versions().scalesBySpan()
                ? IntStream.concat(
                        RisingEstimator.tallyMinutes(calibration.rises(), minute),
                        IntStream.concat(IntStream.of(Anchors.before(minute)), IntStream.of(minute)))
                : HalvesEstimator.tallyMinutes(minute);
    }
}
