package hushcount.privacy.estimate;

import hushcount.privacy.Calibration;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tree;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Holds the estimates of the main key or of one rollup against their keys' {@link RefusedListeners}. An estimate takes a key to be
 * refused about as often as others. Notes beyond those refusals are a crowd of the key's own. If the interval has no room for what that crowd may have lost, it loses its upper end.
 * Notes cannot give a new one, since a noted listener may have gone on for any time.
 *
 * <p>It reads published values only, so it costs no privacy. Minutes are minutes of the day. One per thread.
 */
public final class RefusedCrowd {
    /** In standard deviations. One false alarm takes a whole sum's upper end, and a sum may have 100,000 keys. */
    private static final double CLEAR_OF_NOISE = 5;

    /** So many standard deviations, of the noise and of the draw, are taken off the notes. */
    private static final double CAUTION = 2.5;

    /** A listener is noted only once. So each of such a crowd may have lost this many events, or a stride if that is more. */
    private static final double MOST_LOST_EACH = 100;

    /** A crowd that has lost more events than this shows in the tallies, which widen the intervals of its region's large keys. */
    private static final double MOST_UNSEEN = 1e6;

    private static final int DAY_START = -1;

    private record Period(int since, int minute) {}

    private final Calibration calibration;
    private final int index;
    private final int stride;
    /** Many keys share them, and they take longer than all else. */
    private final Map<Period, Double> stddevs = new HashMap<>();

    public RefusedCrowd(Calibration calibration, int keyIndex) {
        this.calibration = calibration;
        index = RefusedListeners.indexOf(keyIndex);
        stride = RefusedListeners.stride(calibration.parameters(), keyIndex);
    }

    /** The minutes at which a total reads the notes. A change also reads those of its start. */
    public static IntStream minutesFor(int minute) {
        return IntStream.of(lastAnchor(minute), minute).filter(each -> each >= 0);
    }

    /** Notes only add up, and have half the noise there. */
    private static int lastAnchor(int minute) {
        return (minute + 1) / Tree.ANCHOR_SPAN * Tree.ANCHOR_SPAN - 1;
    }

    /** A running total. The notes are the published values of the key's reserved one, by minute. */
    public Estimate total(Estimate estimate, long count, int minute, IntToLongFunction notes) {
        return refutes(refusedBy(minute, notes), () -> estimate, count) ? estimate.withoutUpperEnd() : estimate;
    }

    /**
     * A crowd that was noted before the period is not noted again, and may still be playing. So a change also loses its upper end
     * if the total at its end does.
     */
    public Estimate change(
            Estimate estimate,
            Supplier<Estimate> total,
            long before,
            long count,
            int since,
            int minute,
            IntToLongFunction notes) {
        return refutes(refusedIn(since, minute, notes), () -> estimate, count - before)
                        || refutes(refusedBy(minute, notes), total, count)
                ? estimate.withoutUpperEnd()
                : estimate;
    }

    private boolean refutes(double refused, Supplier<Estimate> estimated, long count) {
        if (refused <= 0) {
            return false;
        }
        Estimate estimate = estimated.get();
        double unexplained = refused - (double) Math.max(0, estimate.value() - count);
        double mayHaveLost = Math.max(unexplained, Math.min(MOST_UNSEEN, unexplained * MOST_LOST_EACH / stride));
        return mayHaveLost > (double) (estimate.high() - estimate.value());
    }

    private double refusedBy(int minute, IntToLongFunction notes) {
        int anchor = lastAnchor(minute);
        boolean hasAnchor = anchor >= 0 && calibration.publishing(index) == Publishing.MINUTELY;
        return Math.max(refusedIn(DAY_START, minute, notes), hasAnchor ? refusedIn(DAY_START, anchor, notes) : 0);
    }

    /** The fewest refused events that would explain a period's notes. */
    private double refusedIn(int since, int minute, IntToLongFunction notes) {
        double noted = (double) (notes.applyAsLong(minute) - (since == DAY_START ? 0 : notes.applyAsLong(since)));
        double noise = stddevs.computeIfAbsent(new Period(since, minute), this::stddevOf);
        return noted <= CLEAR_OF_NOISE * noise ? 0 : stride * (noted - CAUTION * Math.sqrt(noise * noise + noted));
    }

    private double stddevOf(Period period) {
        return period.since == DAY_START
                ? calibration.stddev(index, period.minute)
                : calibration.stddevOfChange(index, period.since, period.minute);
    }
}
