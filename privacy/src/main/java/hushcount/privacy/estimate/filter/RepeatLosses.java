package hushcount.privacy.estimate.filter;

import static hushcount.privacy.estimate.Belief.square;

/**
 * What the cap on one key has refused of a group in a period. Points run out on whatever a listener plays next, but this cap
 * strikes only the keys that are repeated: a hit may have lost far more than its group, and another key far less.
 *
 * @param fullCount a key's count if all of the group's listeners had played it up to the cap
 * @param ratioOfFans as {@code AlbumListening.mostRatio}
 * @param mostRefused the most events that the whole group may have lost
 * @param doubted the share of the refusals in the ratio that may lie on a few keys alone
 * @param suspected the part of that share which can withhold a value, and not only widen its interval
 * @param leftOut the refusals that the ratio leaves out as those of bots, for each one that it holds
 * @param unplaced the share of all events that was refused on keys which cannot be named
 * @param common most of what is counted lies on keys that their listeners repeat up to the cap. The refused repeats then lie on
 *     most keys too, so values are shown. The lower end still allows for a key that nobody repeats.
 * @param run refusals come in runs of about this many from one listener on one key, so their number varies more
 */
record RepeatLosses(
        double fullCount,
        double ratioOfFans,
        double mostRefused,
        double doubted,
        double suspected,
        double leftOut,
        double unplaced,
        boolean common,
        int run) {
    /** A hit is taken to have at least this share of its group's listeners. */
    private static final double LEAST_AUDIENCE = 0.8;

    /** Nearer to the full count than this, a key may have lost any number of events. */
    private static final double FULLEST = 0.99;

    /** If more of all events than this lies on keys that cannot be named, any key may be one of those. */
    private static final double MOST_UNPLACED = 0.5;

    /** The repeats that a key with these counts at the period's ends may have lost, for each counted event. */
    double ratioOfKey(long before, long now) {
        double from = fullness(before);
        double to = fullness(now);
        // Listeners differ. If their plays are geometric, a key of fullness f has 1 / (1 - f²) for each counted one.
        double repeats = (1 + from * to) / ((1 - square(from)) * (1 - square(to))) - 1;
        return Math.min(repeats, mostRefused / Math.max(1, Math.abs(now - before)));
    }

    /** The same for fans of its albums. Those who filled the cap before the period may have lost all of that within it. */
    double ratioOfAlbums(long before, long now) {
        return Math.min(ratioOfFans * (double) Math.abs(now), mostRefused)
                / (double) Math.max(1, Math.abs(now - before));
    }

    /** The share of the refusals that may not concern a key with this count. */
    double shareOnOtherKeys(long count) {
        return chanceOfNone(count) * doubted;
    }

    double suspectedOnOtherKeys(long count) {
        return chanceOfNone(count) * suspected;
    }

    /** Whether such a key may have lost none of the repeats, or a great part of them. */
    boolean mayHideOn(long count) {
        return chanceOfNone(count) * unplaced > MOST_UNPLACED;
    }

    /** A key that is nearly full has surely lost repeats of its own. */
    private double chanceOfNone(long count) {
        return 1 - square(square(fullness(count)));
    }

    private double fullness(long count) {
        return Math.min(FULLEST, (double) Math.abs(count) / (LEAST_AUDIENCE * fullCount));
    }
}
