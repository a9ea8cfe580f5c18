package hushcount.bench;

import hushcount.generator.ListenerDay;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tree;
import hushcount.wire.EventBatch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A sample of a shape's listeners with their whole day, in memory.
 *
 * @param byMinute each minute's plays in random order: the listener's number, 8 bits of its region and 27 of the track
 */
record DayOfPlays(int listeners, List<long[]> byMinute) {
    private static final int TRACK_BITS = 27;
    private static final int KEY_BITS = TRACK_BITS + Byte.SIZE;

    /** Draws listeners whose day has from {@code fewest} to {@code most} events, until there are so many events. */
    static DayOfPlays generate(Shape shape, int fewest, int most, long events) {
        ListenerDay day = new ListenerDay(new Model(shape, 1));
        List<LongStream.Builder> byMinute =
                Stream.generate(LongStream::builder).limit(Tree.MINUTES).toList();
        SplittableRandom random = new SplittableRandom(1);
        int listeners = 0;
        for (long made = 0; made < events; ) {
            int size = day.load(random.nextInt(shape.listeners()));
            if (size >= fewest && size <= most) {
                long listener = ((long) listeners++ << Byte.SIZE) | day.region();
                for (int event = 0; event < size; event++) {
                    byMinute.get(day.minuteOfDay(event)).add((listener << TRACK_BITS) | day.track(event));
                }
                made += size;
            }
        }
        return new DayOfPlays(
                listeners,
                byMinute.stream()
                        .map(minute -> shuffle(minute.build().toArray(), random))
                        .toList());
    }

    /** Some of a minute's plays, each with a new id. */
    static EventBatch batch(long[] plays, int from, int to, long timeMillis, SplittableRandom ids) {
        EventBatch.Writer writer = new EventBatch.Writer(Parameters.DEFAULT.fields());
        for (int event = from; event < to; event++) {
            int listener = listenerOf(plays[event]);
            writer.add(new SplittableRandom(listener).nextLong(), listener, ids.nextLong(), timeMillis)
                    .value("4uLU6hMCjMI75" + (100_000_000 + trackOf(plays[event])))
                    .value("R" + regionOf(plays[event]));
        }
        return writer.finish();
    }

    static int listenerOf(long play) {
        return (int) (play >>> KEY_BITS);
    }

    static int regionOf(long play) {
        return (int) (play >>> TRACK_BITS) & 0xff;
    }

    static int trackOf(long play) {
        return (int) play & ((1 << TRACK_BITS) - 1);
    }

    private static long[] shuffle(long[] values, SplittableRandom random) {
        for (int last = values.length - 1; last > 0; last--) {
            int other = random.nextInt(last + 1);
            long value = values[other];
            values[other] = values[last];
            values[last] = value;
        }
        return values;
    }
}
