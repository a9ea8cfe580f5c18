package hushcount.generator;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A ready-made session, apart from its tracks: for each position, what happens, to which place of the queue, when, and
 * when the device sends it. There is one for each of the {@link SessionLengths} and each habit of skipping, and a
 * session's top bits name it.
 */
final class Course {
    /** The longest that a device holds an event back. By default a cluster accepts that, also across midnight. */
    static final int LONGEST_DELAY_MILLIS = 45 * 60_000;

    /** For each habit, the chance that a track is skipped after one that was heard, and after one that was skipped. */
    private static final double[][] SKIP_CHANCES = {{0.02, 0.3}, {0.1, 0.5}, {0.25, 0.65}, {0.45, 0.8}};

    private static final int HABITS = SKIP_CHANCES.length;
    static final int COUNT = HABITS * SessionLengths.SESSIONS;
    private static final int NUMBER_SHIFT = Long.SIZE - Integer.numberOfTrailingZeros(COUNT);

    private static final double SAVE_SHARE = 0.04;
    private static final double REPLAY_SHARE = 0.04;
    private static final int ONE_LOOP_IN = 33;
    private static final double BATCHED_SHARE = 0.12;
    private static final int BATCH_MILLIS = 5 * 60_000;
    private static final double OFFLINE_SHARE = 0.05;

    private final EventType[] types;
    private final int[] queuePlaces;
    private final int[] playedMillis;
    private final int[] sentMillis;
    private final boolean loops;

    private Course(int number, int length) {
        types = new EventType[length];
        queuePlaces = new int[length];
        playedMillis = new int[length];
        sentMillis = new int[length];
        loops = number % ONE_LOOP_IN == 0;
        long seed = Dice.roll(COUNT, number);
        listen(seed, SKIP_CHANCES[habitOf(number)]);
        send(Dice.roll(seed, -1));
    }

    /** All courses, by number. */
    static List<Course> all(SessionLengths lengths) {
        return IntStream.range(0, COUNT)
                .mapToObj(number -> new Course(number, lengths.of(number % SessionLengths.SESSIONS)))
                .toList();
    }

    private void listen(long seed, double[] skipChances) {
        types[0] = EventType.PLAY;
        for (int at = 1; at < length(); at++) {
            long bits = Dice.roll(seed, at);
            EventType before = types[at - 1];
            boolean inRun = at > 1 && types[at - 2] == EventType.SKIP;
            boolean mayReact = before == EventType.PLAY && !loops;
            if (mayReact && Dice.unit(bits) < skipChances[inRun ? 1 : 0]) {
                types[at] = EventType.SKIP;
            } else {
                types[at] = mayReact && Dice.spare(bits) < SAVE_SHARE ? EventType.SAVE : EventType.PLAY;
            }
            boolean replays = loops || (before != EventType.SKIP && Dice.spare(bits) > 1 - REPLAY_SHARE);
            queuePlaces[at] = queuePlaces[at - 1] + (types[at] != EventType.PLAY || replays ? 0 : 1);
            playedMillis[at] = playedMillis[at - 1] + gapMillis(before, types[at], Dice.roll(bits, 0));
        }
    }

    private static int gapMillis(EventType before, EventType next, long bits) {
        return switch (next) {
            case SKIP -> 1_000 + Dice.below(bits, 9_000);
            case SAVE -> 10_000 + Dice.below(bits, 50_000);
            case PLAY -> before == EventType.SKIP ? 200 : 130_000 + Dice.below(bits, 150_000);
        };
    }

    /** Most devices send each event at once. Some send batches, and some are offline for long stretches. */
    private void send(long bits) {
        double unit = Dice.spare(bits);
        int interval =
                unit < OFFLINE_SHARE ? LONGEST_DELAY_MILLIS : unit < OFFLINE_SHARE + BATCHED_SHARE ? BATCH_MILLIS : 1;
        int firstUpload = Dice.below(bits, interval);
        for (int at = 0; at < length(); at++) {
            sentMillis[at] = firstUpload + Math.ceilDiv(playedMillis[at] - firstUpload, interval) * interval;
        }
    }

    static int numberOf(long session) {
        return (int) (session >>> NUMBER_SHIFT);
    }

    /** A session that takes the course of this number, made from random bits. */
    static long session(int number, long bits) {
        return (long) number << NUMBER_SHIFT | bits >>> (Long.SIZE - NUMBER_SHIFT);
    }

    /** A session with the listener's own habit of skipping. */
    static long sessionOf(int listener, long bits) {
        int habit = (listener + rotation(listener)) % HABITS;
        return session(habit * SessionLengths.SESSIONS + Dice.below(Dice.roll(bits, 0), SessionLengths.SESSIONS), bits);
    }

    /** Each four listeners in a row have all four habits among them. This finds the one who would take a course. */
    static int neighbourFor(int number, int listener) {
        return listener - listener % HABITS + Math.floorMod(habitOf(number) - rotation(listener), HABITS);
    }

    /** Without it, a sample of every fourth listener would have only one habit. */
    private static int rotation(int listener) {
        return Dice.below(Dice.roll(COUNT, listener / HABITS), HABITS);
    }

    private static int habitOf(int number) {
        return number / SessionLengths.SESSIONS;
    }

    int length() {
        return types.length;
    }

    /** Whether the whole session plays one track. */
    boolean loops() {
        return loops;
    }

    EventType type(int position) {
        return types[position];
    }

    /** How many tracks of the queue the session has left behind. */
    int queuePlace(int position) {
        return queuePlaces[position];
    }

    /** From the session's start until the event happens. */
    int playedMillis(int position) {
        return playedMillis[position];
    }

    /** From the session's start until the event reaches the service. */
    int sentMillis(int position) {
        return sentMillis[position];
    }
}
