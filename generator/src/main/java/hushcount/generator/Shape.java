package hushcount.generator;

import java.util.Map;
import org.jspecify.annotations.Nullable;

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
 * @param queues what sessions play, or null if tracks are chosen one by one and all days are alike
 * @param spike how many times the busiest hour's rate comes during ten of its minutes, or 1 for a day without a spike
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
        Turns turns,
        @Nullable Queues queues,
        double spike) {

    /**
     * The shares of sessions that play albums, and shared playlists, in order. The rest play favourites or a radio.
     *
     * @param fans whether listeners have the habits of {@link Shape#FANS}, and tracks a {@link Discography}
     * @param artistsPerLabel the mean in that discography
     */
    public record Queues(double albums, double playlists, boolean fans, int artistsPerLabel) {
        public Queues(double albums, double playlists) {
            this(albums, playlists, false, 0);
        }
    }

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

    /** Listening as real histories and charts show it: 68 plays a day, and a skip is a second event. */
    public static final Shape ALBUMS = new Shape(
            40_000_000,
            92,
            0.85,
            Regions.COUNT,
            100_000_000,
            20_000,
            3.9,
            0.3,
            0.02,
            Turns.NATURAL,
            new Queues(0.2, 0.3),
            1);

    /** The same kind of day for lighter, more uneven listeners in fewer countries, who live on playlists. */
    public static final Shape PLAYLISTS = new Shape(
            40_000_000, 45, 1.1, 60, 30_000_000, 10_000, 3.6, 0.25, 0.01, Turns.NATURAL, new Queues(0.08, 0.55), 1);

    /** Very uneven listeners whose daily rhythm peaks at 1.5 million events a second, on 300 million keys. */
    public static final Shape TIDEWELL = new Shape(
            40_000_000,
            2523,
            1,
            Regions.COUNT,
            1_800_000,
            20_000,
            3.5,
            0.25,
            0.02,
            Turns.NATURAL,
            new Queues(0.2, 0.3),
            3);

    /**
     * An ordinary service with the habits that are hardest on caps: queues with their popular tracks first, loops, runs
     * of skips, rushes for new releases, and devices that send late.
     */
    public static final Shape FANS = new Shape(
            40_000_000,
            60,
            1,
            80,
            8_000_000,
            25_000,
            3.7,
            0.25,
            0.01,
            Turns.NATURAL,
            new Queues(0.22, 0.38, true, 40),
            1);

    /** {@link #TIDEWELL}'s volume with the habits of {@link #FANS}. */
    public static final Shape TIDEWELL_FANS = new Shape(
            40_000_000,
            2523,
            1,
            Regions.COUNT,
            1_800_000,
            30_000,
            3.5,
            0.25,
            0.02,
            Turns.NATURAL,
            new Queues(0.2, 0.3, true, 40),
            3);

    /** A worldwide service of ordinary {@link #FANS}, with 20,000 labels and a spike of 4.5 million events a second. */
    public static final Shape GLOBAL = new Shape(
            250_000_000,
            50,
            1,
            Regions.COUNT,
            150_000_000,
            60_000,
            3.9,
            0.25,
            0.01,
            Turns.NATURAL,
            new Queues(0.22, 0.38, true, 229),
            24.2);

    /** {@link #PLAYLISTS} with far more of the listening on the popular tracks. */
    public static final Shape HITS = new Shape(
            40_000_000, 45, 1.1, 60, 30_000_000, 1_500, 3.2, 0.25, 0.01, Turns.NATURAL, new Queues(0.08, 0.55), 1);

    /** The same with far less on them. */
    public static final Shape NICHES = new Shape(
            40_000_000, 45, 1.1, 60, 30_000_000, 120_000, 3.4, 0.25, 0.01, Turns.NATURAL, new Queues(0.08, 0.55), 1);

    /** Listeners of about one session a day, who seldom come back to a track. */
    public static final Shape LIGHT =
            new Shape(40_000_000, 12, 0.7, 40, 10_000_000, 8_000, 3.4, 0.1, 0.01, Turns.NATURAL);

    /** The shapes by the names that commands use. */
    public static final Map<String, Shape> NAMED = Map.ofEntries(
            Map.entry("realistic", REALISTIC),
            Map.entry("casual", CASUAL),
            Map.entry("full-rate", FULL_RATE),
            Map.entry("counted", COUNTED),
            Map.entry("even", EVEN),
            Map.entry("albums", ALBUMS),
            Map.entry("playlists", PLAYLISTS),
            Map.entry("tidewell", TIDEWELL),
            Map.entry("fans", FANS),
            Map.entry("tidewell-fans", TIDEWELL_FANS),
            Map.entry("global", GLOBAL),
            Map.entry("hits", HITS),
            Map.entry("niches", NICHES),
            Map.entry("light", LIGHT));

    /** A shape whose tracks are chosen one by one. */
    public Shape(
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
        this(
                listeners,
                eventsPerListener,
                activitySpread,
                regions,
                tracks,
                medianRank,
                rankSpread,
                favouriteShare,
                botShare,
                turns,
                null,
                1);
    }

    public Shape {
        if (listeners < 1) {
            throw new IllegalArgumentException("listeners must be at least 1, not " + listeners);
        }
    }

    /** The same habits and catalogue with another number of listeners. */
    public Shape withListeners(int count) {
        return with(count, eventsPerListener, regions, 1);
    }

    /** The same habits, with another mean number of events for each listener. */
    public Shape withEventsPerListener(double mean) {
        return with(listeners, mean, regions, 1);
    }

    /** The same listeners, in the {@code count} largest regions. */
    public Shape withRegions(int count) {
        return with(listeners, eventsPerListener, count, 1);
    }

    /** The same listeners with a catalogue of another size, whose chart is stretched to fit. */
    public Shape withTracks(int count) {
        return with(listeners, eventsPerListener, regions, (double) count / tracks);
    }

    /** A share of the listeners and of the tracks, and so about that share of the events and keys. */
    public Shape scaled(double share) {
        return with((int) Math.round(share * listeners), eventsPerListener, regions, share);
    }

    private Shape with(int count, double mean, int regionCount, double trackShare) {
        return new Shape(
                count,
                mean,
                activitySpread,
                regionCount,
                (int) Math.round(trackShare * tracks),
                trackShare * medianRank,
                rankSpread,
                favouriteShare,
                botShare,
                turns,
                queues,
                spike);
    }

    /** Whether listeners take turns, with no repeats within a session. */
    public boolean withinCaps() {
        return turns != Turns.NATURAL;
    }
}
