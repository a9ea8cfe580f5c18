package hushcount.privacy.estimate;

import hushcount.privacy.Calibration;
import hushcount.privacy.Publishing;
import hushcount.privacy.RefusedListeners;
import hushcount.privacy.Tree;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntToDoubleFunction;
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
    /** What an estimate adds back is itself measured, so notes may pass it by this part of the interval's reach above. */
    private static final double DOUBT_OF_ADDED = 0.25;

    private static final int DAY_START = -1;

    /** A key may have so many times its group's notes for each counted event by chance of taste. One in a hundred has 1.3 times. */
    private static final double MOST_TIMES_USUAL = 3;

    /**
     * What is published of one key's refused listeners, by minute.
     *
     * @param usualRate as {@link #usualRate}
     */
    public record Notes(IntToLongFunction ofKey, IntToDoubleFunction usualRate) {}

    private record Period(int index, int since, int minute) {}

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
        double noise =
                stddev(new Period(RefusedListeners.indexOfGroups(RefusedListeners.ownerOf(index)), DAY_START, minute));
        OptionalDouble counted = group.countedEvents(minute);
        return counted.isEmpty()
                ? Double.POSITIVE_INFINITY
                : ((double) Math.max(0, notes) + NotedRefusals.CAUTION * noise) / counted.getAsDouble();
    }

    public Estimate total(Estimate estimate, long count, int minute, Notes notes) {
        List<NotedRefusals> readings = readingsOfTotal(estimate, count, minute, notes);
        return estimate.with(readings.getFirst(), readings.stream().anyMatch(each -> each.refute(estimate)));
    }

    /** The quietest comes first. */
    private List<NotedRefusals> readingsOfTotal(Estimate estimate, long count, int minute, Notes notes) {
        // Most refusals are heavy listeners', who are noted only once. So an ordinary key's notes show few of them.
        double ofGroup =
                MOST_TIMES_USUAL * stride * notes.usualRate.applyAsDouble(minute) * (double) Math.max(1, count);
        double usual = Math.min(ofGroup, addedBack(estimate, count));
        return minutesWithNotes(minute)
                .mapToObj(at -> notedIn(DAY_START, at, notes, usual))
                .toList();
    }

    private IntStream minutesWithNotes(int minute) {
        return calibration.publishing(index) == Publishing.MINUTELY ? minutesFor(minute) : IntStream.of(minute);
    }

    /**
     * A crowd that was noted before the period is not noted again, and may still be playing. So a change also loses its upper end
     * if the total at its end does.
     */
    public Estimate change(
            Estimate estimate, Supplier<Estimate> total, long before, long count, int since, int minute, Notes notes) {
        // The day's usual rate says little of a period's, in which many listeners may run out of points at once.
        NotedRefusals own = notedIn(since, minute, notes, addedBack(estimate, count - before));
        boolean mayHaveCrowd = minutesWithNotes(minute)
                .anyMatch(at -> notedIn(DAY_START, at, notes, 0).areClear());
        return estimate.with(
                own, own.refute(estimate) || (mayHaveCrowd && refutesTotal(total.get(), count, minute, notes)));
    }

    private boolean refutesTotal(Estimate total, long count, int minute, Notes notes) {
        return readingsOfTotal(total, count, minute, notes).stream().anyMatch(each -> each.refute(total));
    }

    private static double addedBack(Estimate estimate, long count) {
        return (double) Math.max(0, estimate.value() - count)
                + DOUBT_OF_ADDED * (double) Math.max(0, estimate.high() - estimate.value());
    }

    private NotedRefusals notedIn(int since, int minute, Notes notes, double usual) {
        long noted = notes.ofKey.applyAsLong(minute) - (since == DAY_START ? 0 : notes.ofKey.applyAsLong(since));
        double noise = stride * stddev(new Period(index, since, minute));
        return new NotedRefusals((float) (stride * noted), (float) (noise * noise), (float) usual, (float) stride);
    }

    private double stddev(Period period) {
        return stddevs.computeIfAbsent(
                period,
                _ -> period.since == DAY_START
                        ? calibration.stddev(period.index, period.minute)
                        : calibration.stddevOfChange(period.index, period.since, period.minute));
    }
}
