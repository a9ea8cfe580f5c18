package hushcount.privacy.estimate;

import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import hushcount.privacy.Calibration;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tree;
import java.util.HashMap;
import java.util.Map;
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

    /** A key may have so many times its group's notes for each counted event by chance of taste. One in a hundred has 1.3 times. */
    private static final double MOST_TIMES_USUAL = 3;

    /**
     * What is published of one key's refused listeners, by minute.
     *
     * @param usualRate as {@link #usualRate}. It is asked only for a key with a crowd's notes.
     */
    public record Notes(IntToLongFunction ofKey, IntToDoubleFunction usualRate) {}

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

    /**
     * The most notes that a group has had for each counted event so far. It is infinite if the tallies cannot tell.
     *
     * @param notes the published value of the group's reserved key
     */
    public double usualRate(Estimator group, long notes, int minute) {
        double noise = calibration.stddev(RefusedListeners.indexOfGroups(RefusedListeners.ownerOf(index)), minute);
        double most = (double) Math.max(0, notes) + CAUTION * noise;
        return group.countedEvents(minute).stream().map(counted -> most / counted).findAny().orElse(Double.POSITIVE_INFINITY);
    }

    public Estimate total(Estimate estimate, long count, int minute, Notes notes) {
        return refutesTotal(() -> estimate, count, minute, notes) ? estimate.withoutUpperEnd() : estimate;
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
            Notes notes) {
        // The day's usual rate says little of a period's, in which many listeners may run out of points at once.
        return refutes(refusedIn(since, minute, notes), estimate, count - before, Double.POSITIVE_INFINITY)
                        || refutesTotal(total, count, minute, notes)
                ? estimate.withoutUpperEnd()
                : estimate;
    }

    private boolean refutesTotal(Supplier<Estimate> total, long count, int minute, Notes notes) {
        double refused = refusedBy(minute, notes);
        return refused > 0
                && refutes(
                        refused,
                        total.get(),
                        count,
                        MOST_TIMES_USUAL * stride * notes.usualRate.applyAsDouble(minute) * (double) Math.max(1, count));
    }

    /** Most refusals are heavy listeners', who are noted only once. So an ordinary key's notes show at most {@code usual} of them. */
    private boolean refutes(double refused, Estimate estimate, long count, double usual) {
        double unexplained = refused - Math.min(usual, (double) Math.max(0, estimate.value() - count));
        double mayHaveLost = Math.max(unexplained, Math.min(MOST_UNSEEN, unexplained * MOST_LOST_EACH / stride));
        return unexplained > 0 && mayHaveLost > (double) (estimate.high() - estimate.value());
    }

    private double refusedBy(int minute, Notes notes) {
        int anchor = lastAnchor(minute);
        boolean hasAnchor = anchor >= 0 && calibration.publishing(index) == Publishing.MINUTELY;
        return Math.max(refusedIn(DAY_START, minute, notes), hasAnchor ? refusedIn(DAY_START, anchor, notes) : 0);
    }

    /** The fewest refused events that would explain a period's notes. */
    private double refusedIn(int since, int minute, Notes notes) {
        double noted = (double) (notes.ofKey.applyAsLong(minute) - (since == DAY_START ? 0 : notes.ofKey.applyAsLong(since)));
        double noise = stddevs.computeIfAbsent(new Period(since, minute), this::stddevOf);
        return noted <= CLEAR_OF_NOISE * noise ? 0 : stride * (noted - CAUTION * Math.sqrt(noise * noise + noted));
    }

    private double stddevOf(Period period) {
        return period.since == DAY_START
                ? calibration.stddev(index, period.minute)
                : calibration.stddevOfChange(index, period.since, period.minute);
    }
}
