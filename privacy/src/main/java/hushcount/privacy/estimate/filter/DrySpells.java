package hushcount.privacy.estimate.filter;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the minutes in which a group's listeners had all run out of points. Nothing counts then, so no ratio can scale a key's count up
 * to what it lost: a key that was played only then reads 0. All that is known is that it lost no more than the whole group did.
 */
final class DrySpells {
    /** A span that kept less than this share of its events was dry. */
    private static final double LEAST_KEPT = 0.05;

    /** Under a cap by the hour, one that kept less than this may have been dry for most of a backlog, whatever counted later. */
    private static final double LEAST_KEPT_BY_THE_HOUR = 0.5;

    /** From this {@link Bursts#riseOf rise} on, a span may have been dry in its last minutes. Its tallies are read only at its end. */
    private static final double STEEP_RISE = 0.25;

    /** Its listeners still had points if they went on to have this share of its counted events counted. */
    private static final double WENT_ON = 0.1;

    /** Points do not come back, so where the ratio falls under this part of the span's, other listeners are being counted. */
    private static final double RATIO_OF_SAME_LISTENERS = 0.5;

    private DrySpells() {}

    /**
     * The events of a period that may have been refused in such minutes.
     *
     * @param byTheHour whether listeners can run out for an hour, and then go on
     * @param mostForPoints the most events that can have been refused for want of points, and not for repeats
     * @param lostRepeats whether a piece's refusals were mostly repeats. Its ratio then falls too, once the fans have had enough.
     */
    static double refusedIn(
            List<Traffic> pieces, Bursts bursts, boolean byTheHour, double mostForPoints, IntPredicate lostRepeats) {
        double refused = 0;
        double countedLater = 0;
        for (int i = pieces.size() - 1; i >= 0; i--) {
            Traffic piece = pieces.get(i);
            if (piece.kept().mean() < (byTheHour ? LEAST_KEPT_BY_THE_HOUR : LEAST_KEPT)
                    || (bursts.riseOf(i) >= STEEP_RISE
                            && (countedLater < WENT_ON * piece.counted()
                                    || (onlyOthersWentOn(pieces, i) && !lostRepeats.test(i))))) {
                refused += piece.events().mean() - piece.counted();
            }
            countedLater += piece.counted();
        }
        return Math.min(refused, mostForPoints);
    }

    private static boolean onlyOthersWentOn(List<Traffic> pieces, int steep) {
        Traffic piece = pieces.get(steep);
        double ofSameListeners = pieces.subList(steep + 1, pieces.size()).stream()
                .takeWhile(later -> later.ratio() >= RATIO_OF_SAME_LISTENERS * piece.ratio())
                .mapToDouble(Traffic::counted)
                .sum();
        return ofSameListeners < WENT_ON * piece.counted();
    }
}
