package hushcount.generator;

import java.util.List;

/** Tracks chosen one by one from the charts and a listener's favourites. A skip stands in a play's place. All days are alike. */
final class ChartHabits implements Habits {
    private static final double SKIP_SHARE = 0.35;
    private static final double SAVE_SHARE = 0.02;
    private static final double REPLAY_SHARE = 0.03;
    private static final double LOOPING_SESSION_SHARE = 0.02;
    private static final double LOOPING_REPLAY_SHARE = 0.8;
    private static final int FAVOURITES = 200;
    private static final double LARGEST_HIT_SHARE = 0.006;

    private final Catalogue catalogue;
    private final double favouriteShare;
    private final long tasteSeed;
    private final Releases releases;

    ChartHabits(Shape shape, Catalogue catalogue, long tasteSeed, long releaseSeed) {
        this.catalogue = catalogue;
        this.tasteSeed = tasteSeed;
        favouriteShare = shape.favouriteShare();
        releases = new Releases(shape.tracks(), releaseSeed, LARGEST_HIT_SHARE, 1);
    }

    @Override
    public EventType type(long session, int position) {
        double unit = Dice.spare(Dice.roll(session, position));
        if (unit >= SAVE_SHARE + SKIP_SHARE) {
            return EventType.PLAY;
        }
        return unit < SAVE_SHARE ? EventType.SAVE : EventType.SKIP;
    }

    @Override
    public int track(int listener, int region, long session, int position, int start) {
        long choice = Dice.roll(~session, positionOfChoice(session, position));
        long taste = Dice.roll(tasteSeed, listener);
        if (Dice.spare(choice) < 2 * favouriteShare * Dice.unit(taste)) {
            double unit = Dice.unit(choice);
            return catalogue.knownTrack(region, Dice.roll(taste, (int) (unit * unit * unit * FAVOURITES)));
        }
        long bits = Dice.roll(choice, 0);
        int hit = releases.chosen(Math.floorMod(start, Model.DAY_MINUTES), Dice.roll(bits, 0));
        return hit != Releases.NONE ? hit : catalogue.knownTrack(region, bits);
    }

    /** All days are alike, so yesterday's session must know none of the hits that are still to come out today. */
    @Override
    public int startAfterMidnight(int start) {
        return 0;
    }

    @Override
    public boolean isBrief(long session, int position) {
        return type(session, position) != EventType.PLAY;
    }

    @Override
    public List<Hit> hits(int day) {
        return releases.on(0);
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
