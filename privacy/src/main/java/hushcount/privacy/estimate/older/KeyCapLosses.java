package hushcount.privacy.estimate.older;

import static hushcount.privacy.estimate.Belief.square;

/**
 * What the cap on one key has refused in a group's day so far. Points run out on whatever a listener plays next, but this
 * cap strikes only the keys that are repeated: a hit may have lost far more than its group, and another key far less.
 *
 * @param fullCount a key's count if all of the group's listeners had played it up to the cap
 * @param shareOfEvents the share of all events that may have been refused by this cap, since no want of points explains it
 * @param shareOfFew the share that was refused to a few very heavy listeners
 */
record KeyCapLosses(double fullCount, double shareOfEvents, double shareOfFew) {
    static final KeyCapLosses UNKNOWN = new KeyCapLosses(Double.POSITIVE_INFINITY, 0, 0);

    /** A hit is taken to have at least this share of its group's listeners. */
    private static final double LEAST_AUDIENCE = 0.8;

    /** Nearer to the full count than this, a key may have lost any number of events. */
    private static final double FULLEST = 0.99;

    /** If more of all events than this lies on keys that cannot be named, any key may be one of those. */
    private static final double MOST_UNPLACED = 0.5;

    /**
     * Widens a period's scaling for a key with these counts at its ends.
     *
     * @param refusedInGroup the most events that the whole group may have lost in the period
     */
    Scaling widen(Scaling scaling, double before, double now, double refusedInGroup) {
        double from = fullness(before);
        double to = fullness(now);
        // Listeners differ. If their plays are geometric, a key of fullness f has about 1 / (1 - f²) for each counted
        // one.
        double repeats = (1 + from * to) / ((1 - square(from)) * (1 - square(to))) - 1;
        double most = refusedInGroup / Math.max(1, Math.abs(now - before));
        double shareOfRefused = Math.min(1, shareOfEvents * (1 + 1 / Math.max(Double.MIN_NORMAL, scaling.ratio())));
        // A key that is nearly full has lost events of its own.
        double elsewhere = 1 - square(square(to));
        return scaling.reaching(Math.min(most, scaling.ratio() + scaling.up() + repeats))
                .doubting(elsewhere * shareOfRefused)
                .saturatedIf(elsewhere * Math.max(shareOfEvents, shareOfFew) > MOST_UNPLACED);
    }

    private double fullness(double count) {
        return Math.min(FULLEST, Math.abs(count) / (LEAST_AUDIENCE * fullCount));
    }
}
