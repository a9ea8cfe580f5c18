package hushcount.privacy.estimate;

import hushcount.privacy.Delays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the published {@link Delays} of everyone or of one group say of a period. All figures are in sampled events.
 *
 * @param counted those that were counted in the period
 * @param movedIn those of them that happened before it
 * @param movedOut those that happened in the period and were counted after it
 * @param backlogIn more that moved in, with the long delays that only an outage causes. They are kept apart so that their classes'
 *     noise does not hide the usual delays.
 * @param backlogOut the same for those that moved out
 */
public record DelayedEvents(
        Noisy counted, Noisy movedIn, Noisy movedOut, Noisy backlogIn, Noisy backlogOut, SampleWeights weights) {
    /** Events are many from this share of the period's on. That is three minutes of an hour. */
    private static final double MANY = 0.05;

    /** Fewer sampled events than this are never many, even without noise. */
    private static final int FEWEST = 5;

    /** In standard deviations. Noise alone marks about one period in 8,000. */
    private static final double SURE = 4;

    public DelayedEvents(Noisy counted, Noisy movedIn, Noisy movedOut) {
        this(counted, movedIn, movedOut, Noisy.ZERO, Noisy.ZERO, SampleWeights.EVEN);
    }

    /** A published figure, or a sum of such, and the variance of its noise. */
    public record Noisy(double value, double variance) {
        public static final Noisy ZERO = new Noisy(0, 0);

        /** The noises must be independent, as those of different keys or days are. */
        public Noisy plus(Noisy other) {
            return new Noisy(value + other.value, variance + other.variance);
        }

        public Noisy times(double factor) {
            return new Noisy(factor * value, factor * factor * variance);
        }

        boolean standsClear() {
            return value > reach();
        }

        private double reach() {
            return SURE * Math.sqrt(variance);
        }
    }

    /**
     * The events of one delay class that were counted after one minute and up to another.
     *
     * @param weight the part of them that is taken to have crossed the period's edge
     */
    public record Arrivals(int delayClass, int after, int through, double weight) {}

    /**
     * The arrivals within a period that may have happened before it. They are exact if the period starts on a quarter of an
     * hour and no delay is over an hour, and otherwise they may include some more. Minutes count from one midnight.
     *
     * @param latenessMinutes the longest delay that is accepted
     */
    public static List<Arrivals> into(int first, int last, int latenessMinutes) {
        List<Arrivals> arrivals = new ArrayList<>();
        for (int delayClass = 0; delayClass < classesWithin(latenessMinutes); delayClass++) {
            int through = Math.min(last, latestArrival(first - 1, delayClass, latenessMinutes));
            if (through >= first) {
                arrivals.add(new Arrivals(delayClass, first - 1, through, 1));
            }
        }
        return arrivals;
    }

    /** The same for the arrivals after a period that may have happened in it. */
    public static List<Arrivals> outOf(int first, int last, int latenessMinutes) {
        List<Arrivals> arrivals = new ArrayList<>();
        for (int delayClass = 0; delayClass < classesWithin(latenessMinutes); delayClass++) {
            int after = Math.max(last, endOfQuarter(first, Delays.leastQuarters(delayClass) - 1));
            int through = latestArrival(last, delayClass, latenessMinutes);
            if (through > after) {
                // Arrivals that take longer than the period also hold its neighbours' events.
                double weight = Math.min(1, (last - first + 1.0) / (through - after));
                arrivals.add(new Arrivals(delayClass, after, through, weight));
            }
        }
        return arrivals;
    }

    /** How many classes, from the first on, can hold events under this lateness. */
    public static int classesWithin(int latenessMinutes) {
        return Delays.classOf(Delays.QUARTER_MINUTES - 1, Delays.QUARTER_MINUTES - 1 + latenessMinutes) + 1;
    }

    private static int latestArrival(int ownMinute, int delayClass, int latenessMinutes) {
        return Math.min(ownMinute + latenessMinutes, endOfQuarter(ownMinute, Delays.mostQuarters(delayClass)));
    }

    /** The last minute of the quarter of an hour that is so many after this minute's. */
    private static int endOfQuarter(int minute, int quartersLater) {
        return (Math.floorDiv(minute, Delays.QUARTER_MINUTES) + quartersLater + 1) * Delays.QUARTER_MINUTES - 1;
    }

    /** Adds another day's part. */
    public DelayedEvents plus(DelayedEvents other) {
        return new DelayedEvents(
                counted.plus(other.counted),
                movedIn.plus(other.movedIn),
                movedOut.plus(other.movedOut),
                backlogIn.plus(other.backlogIn),
                backlogOut.plus(other.backlogOut),
                weights.plus(other.weights));
    }

    /** Whether many events moved into the period or out of it, beyond what noise explains. */
    public boolean areMany() {
        return hasMany() || withBacklogs().hasMany();
    }

    /** Whether many moved out of it, whatever moved in. */
    public boolean haveManyLeft() {
        return isMany(movedOut, weights.ofMovedOut()) || isMany(movedOut.plus(backlogOut), weights.ofMovedOut());
    }

    /** Of everyone's: whether enough moved that they may be many of one group's. All of a group's that moved are among everyone's. */
    public boolean mayBeManyOfAGroup() {
        return Stream.of(movedIn, movedOut, movedIn.plus(backlogIn), movedOut.plus(backlogOut))
                .anyMatch(moved -> moved.value >= FEWEST && moved.value > moved.reach() / 2);
    }

    /**
     * The same as {@link #areMany} for a group. One that is too small to show a delay shares everyone's, and one that is large enough to rule it
     * out does not, so an outage in one country leaves the other large ones unmarked.
     */
    public boolean areManyBeside(DelayedEvents everyones) {
        return areMany()
                || (everyones.hasMany() && !hasSurelyFew())
                || (everyones.withBacklogs().hasMany()
                        && !everyones.hasMany()
                        && !withBacklogs().hasSurelyFew());
    }

    private DelayedEvents withBacklogs() {
        return new DelayedEvents(
                counted, movedIn.plus(backlogIn), movedOut.plus(backlogOut), Noisy.ZERO, Noisy.ZERO, weights);
    }

    private boolean hasMany() {
        return isMany(movedIn, weights.ofMovedIn()) || isMany(movedOut, weights.ofMovedOut());
    }

    private boolean hasSurelyFew() {
        return isSurelyFew(movedIn, weights.ofMovedIn()) && isSurelyFew(movedOut, weights.ofMovedOut());
    }

    private boolean isMany(Noisy moved, double weight) {
        return moved.standsClear() && moved.value >= FEWEST && weight * moved.value >= MANY * counted.value;
    }

    private boolean isSurelyFew(Noisy moved, double weight) {
        return weight * (moved.value + moved.reach() + FEWEST) < MANY * (counted.value - counted.reach());
    }
}
