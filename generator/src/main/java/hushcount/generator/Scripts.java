package hushcount.generator;

/**
 * Ready-made courses of sessions: for each position, what happens and to which track of the queue. A skip or a save is
 * a second event on the track just played, and a table spares each event a walk through the ones before it.
 */
final class Scripts {
    private static final int COUNT = 512;
    private static final double SAVE_SHARE = 0.03;
    private static final double REPLAY_SHARE = 0.07;
    private static final double LOOPING_SESSION_SHARE = 0.04;
    private static final double LOOPING_REPLAY_SHARE = 0.8;

    private final int length;
    private final EventType[] types;
    private final short[] queuePlaces;

    /** {@code skipShare} is the mean share of plays that are skipped; sessions range from none to twice that. */
    Scripts(int longestSession, double skipShare, long seed) {
        length = longestSession + 1;
        types = new EventType[COUNT * length];
        queuePlaces = new short[COUNT * length];
        for (int script = 0; script < COUNT; script++) {
            long bits = Dice.roll(seed, script);
            double replayShare = script < LOOPING_SESSION_SHARE * COUNT ? LOOPING_REPLAY_SHARE : REPLAY_SHARE;
            write(script * length, bits, 2 * skipShare * Dice.unit(bits), replayShare);
        }
    }

    private void write(int first, long seed, double skipShare, double replayShare) {
        types[first] = EventType.PLAY;
        for (int at = first + 1; at < first + length; at++) {
            long bits = Dice.roll(seed, at);
            double unit = Dice.unit(bits);
            boolean reacts = types[at - 1] == EventType.PLAY && unit < SAVE_SHARE + skipShare;
            boolean staysOnTrack = reacts || (types[at - 1] != EventType.SKIP && Dice.spare(bits) < replayShare);
            types[at] = !reacts ? EventType.PLAY : unit < SAVE_SHARE ? EventType.SAVE : EventType.SKIP;
            queuePlaces[at] = (short) (queuePlaces[at - 1] + (staysOnTrack ? 0 : 1));
        }
    }

    EventType type(long session, int position) {
        return types[at(session, position)];
    }

    /** How many tracks of the queue the session has left behind. */
    int queuePlace(long session, int position) {
        return queuePlaces[at(session, position)];
    }

    private int at(long session, int position) {
        return Dice.below(session, COUNT) * length + position;
    }
}
