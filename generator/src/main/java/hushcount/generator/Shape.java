package hushcount.generator;

import java.util.Map;

/**
 * What a service's day looks like.
 *
 * @param listeners how many listen on a day, bots included
 * @param eventsPerListener the mean over the day, bots included
 * @param activitySpread the deviation of the logarithm of a listener's number of sessions
 * @param regions how many of {@link Regions} have listeners
 * @param tracks the size of the catalogue
 * @param medianRank half of all choices from the world's chart fall on tracks that rank better than this
 * @param rankSpread the deviation of the natural logarithm of the chosen rank
 * @param favouriteShare the mean share of choices that come from a listener's own favourites
 * @param botShare the share of events that bots make
 * @param turns how sessions are dealt to listeners
 */
public record Shape(
        int listeners,
        double eventsPerListener,
        double activitySpread,
        int regions,
        int tracks,
        double medianRank,
        double rankSpread,
        double favouriteShare,
        double botShare,
        Turns turns) {

    /** How sessions are dealt to listeners. */
    public enum Turns {
        /** At random, by each listener's activity and clock. */
        NATURAL,
        /** In turn, at most 32 different tracks each, so caps refuse nothing until the turns come round again. */
        SINGLE,
        /** In turn and all alike, so that a long run stays within the caps: see {@link EvenTurns}. */
        EVEN
    }

    /** A large on-demand service: 2 billion events on about 300 million keys. */
    public static final Shape REALISTIC =
            new Shape(40_000_000, 50, 0.9, Regions.COUNT, 100_000_000, 60_000, 3.9, 0.35, 0.02, Turns.NATURAL);

    /** A service of lighter listeners in fewer countries, who keep to the charts and repeat themselves more. */
    public static final Shape CASUAL =
            new Shape(40_000_000, 24, 1.2, 60, 30_000_000, 15_000, 3.5, 0.5, 0.01, Turns.NATURAL);

    /** 1.5 million events a second all day, on about 300 million keys. */
    public static final Shape FULL_RATE =
            new Shape(40_000_000, 3240, 0.5, Regions.COUNT, 1_800_000, 20_000, 3.5, 0.35, 0.02, Turns.NATURAL);

    /** The realistic catalogue and regions with no event refused: the hard case for speed. */
    public static final Shape COUNTED =
            new Shape(40_000_000, 50, 0.9, Regions.COUNT, 100_000_000, 60_000, 3.9, 0, 0, Turns.SINGLE);

    /** Like {@link #COUNTED}, for runs with tens of events a listener. */
    public static final Shape EVEN =
            new Shape(40_000_000, 50, 0.9, Regions.COUNT, 100_000_000, 60_000, 3.9, 0, 0, Turns.EVEN);

    /** The shapes by the names that commands use. */
    public static final Map<String, Shape> NAMED =
            Map.of("realistic", REALISTIC, "casual", CASUAL, "full-rate", FULL_RATE, "counted", COUNTED, "even", EVEN);

    public Shape {
        if (listeners < 1) {
            throw new IllegalArgumentException("listeners must be at least 1, not " + listeners);
        }
    }

    /** The same habits and catalogue with another number of listeners. */
    public Shape withListeners(int count) {
        return new Shape(
                count,
                eventsPerListener,
                activitySpread,
                regions,
                tracks,
                medianRank,
                rankSpread,
                favouriteShare,
                botShare,
                turns);
    }

    /** Whether listeners take turns, with no repeats within a session. */
    public boolean withinCaps() {
        return turns != Turns.NATURAL;
    }
}
