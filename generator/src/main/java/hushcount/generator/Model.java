package hushcount.generator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A seeded population and its habits. It is immutable, takes a few hundred kilobytes whatever the number of listeners,
 * and may be shared by threads. Read it listener by listener with {@link ListenerDay}, or in order of time with {@link
 * Traffic}.
 */
public final class Model {
    /** The mean time between two events of a session: whole tracks mixed with quick skips. */
    static final int MEAN_GAP_MILLIS = 140_000;

    static final int DAY_MINUTES = 1440;
    static final int LONGEST_SESSION = 200;

    private static final int BOTS_PER_FARM = 200;
    private static final int TRACKS_PER_FARM = 30;
    private static final int LONGEST_SESSION_WITHIN_CAPS = 32;

    private final Shape shape;
    private final long seed;
    private final int day;
    private final long tasteSeed;
    private final Habits habits;
    final SessionLengths sessionLengths;
    final Audience audience;
    final Catalogue catalogue;

    public Model(Shape shape, long seed) {
        this(shape, seed, 0);
    }

    private Model(Shape shape, long seed, int day) {
        this.shape = shape;
        this.day = day;
        this.seed = seed;
        tasteSeed = seedFor(Purpose.TASTE);
        Shape.Queues queues = shape.queues();
        // Runs of skips add events to a session but hardly any time.
        int medianSession = queues != null && queues.fans() ? 16 : 8;
        sessionLengths = shape.withinCaps()
                ? new SessionLengths(6, LONGEST_SESSION_WITHIN_CAPS)
                : new SessionLengths(medianSession, LONGEST_SESSION);
        audience = new Audience(shape, sessionLengths.mean());
        long catalogueSeed = seedFor(Purpose.CATALOGUE);
        catalogue = new Catalogue(shape, catalogueSeed);
        if (queues == null) {
            habits = new ChartHabits(shape, catalogue, tasteSeed, ~catalogueSeed);
        } else if (queues.fans()) {
            habits = new FanHabits(shape, queues, sessionLengths, audience, catalogue, tasteSeed, ~catalogueSeed);
        } else {
            habits = new QueueHabits(shape, queues, audience, catalogue, tasteSeed, ~catalogueSeed);
        }
    }

    /**
     * The same listeners and tastes on another day, for {@link ListenerDay} and {@link #hits}. A new model is on day 0;
     * {@link Traffic} goes by its events' own days since 1970.
     */
    public Model onDay(int number) {
        return new Model(shape, seed, number);
    }

    int day() {
        return day;
    }

    /** The independent uses of the seed. */
    enum Purpose {
        TASTE,
        CATALOGUE,
        DAYS,
        TRAFFIC,
        NAMES
    }

    long seedFor(Purpose purpose) {
        return Dice.roll(Dice.roll(seed, 0), purpose.name().hashCode());
    }

    /** The bots are the last listeners. */
    public boolean isBot(int listener) {
        return audience.isBot(listener);
    }

    public Shape shape() {
        return shape;
    }

    /** The tracks that come out during the day, largest first. */
    public List<Hit> hits() {
        return habits.hits(day);
    }

    /** The albums, artists, labels and timed releases, if the shape has them. */
    public Optional<Discography> discography() {
        return Optional.ofNullable(fanHabits()).map(fans -> fans.discography);
    }

    /** Null unless sessions take a {@link Course}. */
    @Nullable
    FanHabits fanHabits() {
        return habits instanceof FanHabits fans ? fans : null;
    }

    /** A track's better place, from 0, in the world's chart and in the region's own. */
    public int rank(int track, int region) {
        return catalogue.rank(track, region);
    }

    /** The listener's region, without making its day. */
    public int regionOf(int listener) {
        return audience.regionOf(listener);
    }

    /** Events a second in a UTC hour, over all regions. */
    double rateAt(int utcHour) {
        return Arrays.stream(audience.sessionRates(utcHour)).sum() * sessionLengths.mean() / 86_400;
    }

    /** What happens at a position of a session. */
    EventType type(int listener, long session, int position) {
        return audience.isBot(listener) ? EventType.PLAY : habits.type(session, position);
    }

    int startAfterMidnight(int start) {
        return habits.startAfterMidnight(start);
    }

    boolean isBrief(long session, int position) {
        return habits.isBrief(session, position);
    }

    /** The track at a position of a session that began at {@code start}, in minutes since day 0. */
    int track(int listener, int region, long session, int position, int start) {
        if (shape.withinCaps()) {
            // Each position keeps to its own residue, so the session's tracks all differ.
            int residues = LONGEST_SESSION_WITHIN_CAPS - 1;
            int track = catalogue.knownTrack(region, Dice.roll(~session, position));
            return (track & ~residues) | ((position + (int) session) & residues);
        }
        if (audience.isBot(listener)) {
            long farm = Dice.roll(~tasteSeed, listener / BOTS_PER_FARM);
            return catalogue.obscureTrack(Dice.roll(farm, Dice.below(Dice.roll(~session, position), TRACKS_PER_FARM)));
        }
        return habits.track(listener, region, session, position, start);
    }
}
