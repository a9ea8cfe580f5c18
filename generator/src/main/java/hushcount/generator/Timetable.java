package hushcount.generator;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Turns an event's index in a run into a session and a position, so that each {@link Course} keeps its own timing.
 *
 * <p>The indexes go round a cycle that has one slot for each event of each course, so every course begins once in each
 * round. An event takes the first free slot at or after its own time, which may be many rounds after its session began.
 * The slot records how many indexes that is.
 */
final class Timetable {
    private final int[] courseAt;
    private final int[] positionAt;
    private final long[] sinceStartAt;

    Timetable(List<Course> courses, double eventsPerMilli) {
        int slots = courses.stream().mapToInt(Course::length).sum();
        courseAt = new int[slots];
        positionAt = new int[slots];
        sinceStartAt = new long[slots];
        BitSet taken = new BitSet(slots);
        // The last free slots are far from where they are wanted, which does no harm to a session of one event.
        List<Integer> longestFirst = IntStream.range(0, courses.size())
                .boxed()
                .sorted(Comparator.comparingInt(number -> -courses.get(number).length()))
                .toList();
        for (int number : longestFirst) {
            Course course = courses.get(number);
            long index = nextFree(taken, Dice.below(Dice.roll(slots, number), slots));
            long start = index - (long) (course.sentMillis(0) * eventsPerMilli);
            for (int position = 0; position < course.length(); position++) {
                index = nextFree(taken, Math.max(index, start + (long) (course.sentMillis(position) * eventsPerMilli)));
                taken.set(slotOf(index));
                courseAt[slotOf(index)] = number;
                positionAt[slotOf(index)] = position;
                sinceStartAt[slotOf(index)] = index - start;
            }
        }
    }

    private long nextFree(BitSet taken, long index) {
        int free = taken.nextClearBit(slotOf(index));
        return index - slotOf(index) + (free < courseAt.length ? free : courseAt.length + taken.nextClearBit(0));
    }

    private int slotOf(long index) {
        return (int) (index % courseAt.length);
    }

    /** The number of the event's course. */
    int course(long index) {
        return courseAt[slotOf(index)];
    }

    int position(long index) {
        return positionAt[slotOf(index)];
    }

    /** The index that was due when the event's session began. It is negative if that was before the run. */
    long start(long index) {
        return index - sinceStartAt[slotOf(index)];
    }
}
