package hushcount.generator;

import java.util.Arrays;
import java.util.List;

/**
 * A seeded population and its habits. It is immutable, takes a few hundred kilobytes whatever the number of listeners,
 * and may be shared by threads. Read it listener by listener with {@link ListenerDay}, or in order of time with {@link
 * Traffic}.
 */
public final class Model {
    /** The mean time between two events of a session: whole tracks mixed with quick skips. */
    static final int MEAN_GAP_MILLIS = 140_000;

    private static final double SKIP_SHARE = 0.35;
    private static final double SAVE_SHARE = 0.02;
    private static final double REPLAY_SHARE = 0.03;
    private static final double LOOPING_SESSION_SHARE = 0.02;
    private static final double LOOPING_REPLAY_SHARE = 0.8;
    private static final int FAVOURITES = 200;
    private static final int BOTS_PER_FARM = 200;
    private static final int TRACKS_PER_FARM = 30;
    private static final int LONGEST_SESSION_WITHIN_CAPS = 32;

    private final Shape shape;
    private final long seed;
    private final long tasteSeed;
    final SessionLengths sessionLengths;
    final Audience audience;
    final Catalogue catalogue;

    public Model(Shape shape, long seed) {
        this.shape = shape;
        this.seed = seed;
        tasteSeed = seedFor(Purpose.TASTE);
        sessionLengths =
                shape.withinCaps() ? new SessionLengths(6, LONGEST_SESSION_WITHIN_CAPS) : new SessionLengths(8, 200);
        audience = new Audience(shape, sessionLengths.mean());
        catalogue = new Catalogue(shape, seedFor(Purpose.CATALOGUE));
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

    public Shape shape() {
        return shape;
    }

    /** The tracks that come out during the day, largest first. */
    public List<Hit> hits() {
        return catalogue.hits();
    }

    /** A track's better place, from 0, in the world's chart and in the region's own. */
    public int rank(int track, int region) {
        return catalogue.rank(track, region);
    }

    /** Events a second in a UTC hour, over all regions. */
    double rateAt(int utcHour) {
        return Arrays.stream(audience.sessionRates(utcHour)).sum() * sessionLengths.mean() / 86_400;
    }

    /** What happens at a position of a session. */
    EventType type(int listener, long session, int position) {
        double unit = Dice.spare(Dice.roll(session, position));
        if (audience.isBot(listener) || unit >= SAVE_SHARE + SKIP_SHARE) {
            return EventType.PLAY;
        }
        return unit < SAVE_SHARE ? EventType.SAVE : EventType.SKIP;
    }

    /** The track at a position of a session that began at {@code startMinute} of the day. */
    int track(int listener, int region, long session, int position, int startMinute) {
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
        long choice = Dice.roll(~session, positionOfChoice(session, position));
        long taste = Dice.roll(tasteSeed, listener);
        if (Dice.spare(choice) < 2 * shape.favouriteShare() * Dice.unit(taste)) {
            double unit = Dice.unit(choice);
            return catalogue.knownTrack(region, Dice.roll(taste, (int) (unit * unit * unit * FAVOURITES)));
        }
        return catalogue.anyTrack(region, startMinute, Dice.roll(choice, 0));
    }

    /** Saves and replays stay on the track before them: finds the position at which that track was chosen. */
    private static int positionOfChoice(long session, int position) {
        double replayShare = Dice.unit(session) < LOOPING_SESSION_SHARE ? LOOPING_REPLAY_SHARE : REPLAY_SHARE;
        int chosenAt = position;
        while (chosenAt > 0) {
            long bits = Dice.roll(session, chosenAt);
            if (Dice.spare(bits) >= SAVE_SHARE && Dice.unit(bits) >= replayShare) {
                break;
            }
            chosenAt--;
        }
        return chosenAt;
    }
}
