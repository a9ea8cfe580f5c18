package hushcount.server.control.plan;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.adaptive.CapChooser;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a day's published values say of its listeners. The activity counts points, but a ledger's memory follows events, and a
 * heavy listener's event costs about three points. So the tally of counted events is read too. Both are noised like any count,
 * and reading them costs no privacy.
 *
 * @param eventsPerPoint a high estimate; 1 if the day cannot tell
 */
record MeasuredDay(Activity activity, double eventsPerPoint, boolean beganEarly) {
    private static final double HIDDEN_STDDEVS = 3;

    /** The activity's levels, and then the counted tallies of ordinary and of preferred keys. */
    static List<byte[]> keys(Parameters day) {
        Stream<byte[]> tallies = Stream.of(false, true)
                .filter(preferred ->
                        day.estimation().enabled() && (!preferred || day.caps().prefersKnownKeys()))
                .map(preferred -> Tallies.keys(day, 0, List.of(), preferred).get(TallyRule.COUNTED_TIER));
        return Stream.concat(Activity.keys().stream(), tallies).toList();
    }

    /** From the published values of those keys at {@link Activity#MINUTE}. */
    static MeasuredDay published(Calibration calibration, List<Long> values, long listenersInMorning) {
        Parameters day = calibration.parameters();
        Activity activity = Activity.published(calibration, values.subList(0, Activity.LEVELS));
        boolean beganEarly = CapChooser.beganEarly(listenersInMorning, activity);
        List<Long> tallies = values.subList(Activity.LEVELS, values.size());
        if (tallies.isEmpty()) {
            return new MeasuredDay(activity, 1, beganEarly);
        }
        double hidden = HIDDEN_STDDEVS * calibration.stddev(Tallies.ALL_COUNTED, Activity.MINUTE);
        double sampled = tallies.stream()
                .mapToDouble(tally -> Math.max(0, tally) + hidden)
                .sum();
        double events = sampled * new TallyRule(day, 0).stride(TallyRule.COUNTED_TIER);
        double points = activity.demandBetween(0, day.caps().unpriced().points());
        return new MeasuredDay(activity, events < points ? events / points : 1, beganEarly);
    }
}
