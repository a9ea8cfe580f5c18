package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.ANCHOR_SPAN;
import static hushcount.privacy.estimate.filter.Anchors.MIDNIGHT;

import hushcount.privacy.Caps;
import hushcount.privacy.Prices;

/**
 * What a priced key may have lost beyond its group's share. The points suffice for a listener who pays the day's mean price. But an
 * album's or a genre's tracks get like prices, so their fans pay far more, and run out sooner. No tally shows whose keys those are.
 */
final class DearListening {
    /** A key's listeners may play only keys of its price, and ask for this many times as much as others do. */
    private static final double HEAVIER = 3;

    /** Over less time, the activity's noise would hide who has run out. */
    private static final int LEAST_MINUTES = 4 * ANCHOR_SPAN;

    private static final double MOST_TIMES = 3;

    private DearListening() {}

    /** For each event of the key's estimate in a period. */
    static double mostLost(Demand demand, Caps caps, int priceStep, int since, int minute) {
        double dearer = Prices.priceOf(priceStep) / caps.meanPrice();
        if (dearer <= 1 || !demand.isKnown(minute)) {
            return 0;
        }
        // Points run out as the day goes on, so an evening's hour loses more than the day does.
        int from = Anchors.through(Math.max(MIDNIGHT, Math.min(since, minute - LEAST_MINUTES)));
        double points = caps.points() / HEAVIER;
        return Math.max(
                        timesFewer(demand, points, dearer, MIDNIGHT, minute),
                        timesFewer(demand, points, dearer, from, minute))
                - 1;
    }

    /** How many times fewer of everyone's events would have counted, had each cost so many times as much. */
    private static double timesFewer(Demand demand, double points, double dearer, int since, int minute) {
        double counted = demand.upTo(points, minute) - demand.upTo(points, since);
        double afforded = demand.upTo(points / dearer, minute) - demand.upTo(points / dearer, since);
        return counted <= 0 ? 1 : Math.max(1, counted / Math.max(afforded, counted / MOST_TIMES));
    }
}
