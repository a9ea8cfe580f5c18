package hushcount.privacy.estimate.filter;

import hushcount.privacy.estimate.HeavyListening;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;

/** What the day's published activity says about everyone's want of points. It has far less noise than the tallies. One per thread. */
final class Demand {
    private final HeavyListening activity;
    private final boolean ofMainKey;
    private final Map<Integer, Double> ratios = new HashMap<>();

    Demand(HeavyListening activity, boolean ofMainKey) {
        this.activity = activity;
        this.ofMainKey = ofMainKey;
    }

    /** Activity is counted under self-set caps, in the main key's points. */
    boolean isKnown(int minute) {
        return ofMainKey && minute != Anchors.MIDNIGHT && listeners(minute).isPresent();
    }

    /** The events refused for want of points, for each counted one; 0 if that is not known. */
    double ratioForPoints(int minute) {
        return ratios.computeIfAbsent(minute, _ -> isKnown(minute) ? activity.ratioForPoints(minute) : 0);
    }

    /** The points that everyone has asked for by then, counting at most so many of each listener's. */
    double upTo(double points, int minute) {
        return minute == Anchors.MIDNIGHT ? 0 : activity.at(minute).demandBetween(0, points);
    }

    /** Whether many listeners have asked for several times their points. */
    boolean isHeavy(int minute) {
        return activity.isCommon(minute);
    }

    OptionalDouble listeners(int minute) {
        return activity.listeners(minute);
    }
}
