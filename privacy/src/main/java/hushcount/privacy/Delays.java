package hushcount.privacy;

import hushcount.privacy.estimate.DelayedEvents;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reserved keys that measure how late events arrive, over everyone and by the main key's group. They are stored and noised
 * like any key, and never listed. {@link DelaySample} chooses the events, and {@link DelayedEvents} reads the keys.
 *
 * <p>A sampled event adds 1 to the key of the whole sample, in the minute in which it is counted. If it is delayed, it also
 * adds 1 to the key of its <i>delay class</i>, which says how many quarters of an hour began between its own minute and the
 * counted one. An event of 05:20 that is counted at 06:05 has passed 05:30, 05:45 and 06:00, so it is in class 3.
 */
public final class Delays {
    /** The share of the budget that these keys take. It raises the counts' noise by half as much. */
    public static final double SHARE = 0.004;

    /** An event is delayed if it is counted at least this many minutes after its own. A delay of seconds gives at most 1. */
    public static final int SMALLEST_MINUTES = 2;

    /** In place of a delay class. */
    public static final int NOT_DELAYED = -1;

    public static final int QUARTER_MINUTES = 15;

    /** By class: the most quarters that its events have passed. Classes widen, so that a long lateness needs few keys. */
    private static final List<Integer> MOST_QUARTERS = List.of(0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96);

    public static final int CLASSES = MOST_QUARTERS.size();

    // The key indexes. Those by group follow those over everyone, in the same order.
    private static final int SAMPLE_INDEX = Activity.KEY_INDEX + 1;
    private static final int CLASS_INDEX = SAMPLE_INDEX + 1;
    private static final int INDEXES_OVER_EVERYONE = 2;

    /** The whole sample is only what a small share is taken of, so it can bear far more noise than the classes. */
    private static final double PART_FOR_SAMPLE = 0.1;

    private Delays() {}

    /** The class of an event, or {@link #NOT_DELAYED}. Both minutes count from the same midnight, such as the epoch. */
    public static int classOf(int ownMinute, int countedMinute) {
        if (countedMinute - ownMinute < SMALLEST_MINUTES) {
            return NOT_DELAYED;
        }
        int quarters = Math.floorDiv(countedMinute, QUARTER_MINUTES) - Math.floorDiv(ownMinute, QUARTER_MINUTES);
        int delayClass = 0;
        while (delayClass < CLASSES - 1 && mostQuarters(delayClass) < quarters) {
            delayClass++;
        }
        return delayClass;
    }

    public static int leastQuarters(int delayClass) {
        return delayClass == 0 ? 0 : mostQuarters(delayClass - 1) + 1;
    }

    public static int mostQuarters(int delayClass) {
        return MOST_QUARTERS.get(delayClass);
    }

    /** The key of a group's whole sample, or of everyone's if no values are given. */
    public static byte[] sampleKey(List<String> group) {
        return KeyCodec.encode(group.isEmpty() ? SAMPLE_INDEX : indexByGroup(SAMPLE_INDEX), group);
    }

    /** The same for a delay class. */
    public static byte[] classKey(List<String> group, int delayClass) {
        return KeyCodec.encode(
                group.isEmpty() ? CLASS_INDEX : indexByGroup(CLASS_INDEX),
                Stream.concat(group.stream(), Stream.of(Integer.toString(delayClass)))
                        .toList());
    }

    /** A group's key has this index, then the group's values, and then the fields of the key over everyone. */
    public static int indexByGroup(int indexOverEveryone) {
        return indexOverEveryone + INDEXES_OVER_EVERYONE;
    }

    /** By key index, from the first of these keys on: its share of the budget. Empty on a day that measures no delays. */
    static List<Double> shares(RuleVersions versions, boolean grouped) {
        if (!versions.measuresDelays()) {
            return List.of();
        }
        double forEachKind = grouped ? SHARE / 2 : SHARE;
        double sample = forEachKind * PART_FOR_SAMPLE;
        double classes = forEachKind - sample;
        return grouped ? List.of(sample, classes, sample, classes) : List.of(sample, classes);
    }

    /** A key index's position in {@link #shares}. It is negative for all other keys. */
    static int positionOf(int keyIndex) {
        return keyIndex - SAMPLE_INDEX;
    }
}
