package hushcount.cli.plan;

import hushcount.privacy.Parameters;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** One day's listeners, which several threads can read, each more than once. */
public interface Population {
    int listeners();

    /** How many values the field that estimates are grouped by has; 1 if there is no such field. */
    int groups();

    /** The group, from 0, of a key. */
    int groupOf(long key);

    /** A key's field values, or any that tell it from the others. */
    default List<String> valuesOf(long key) {
        return List.of(Long.toString(key));
    }

    /** Which keys its diaries follow: 0 for the main key, or a rollup's index. */
    default int keyIndex() {
        return 0;
    }

    /** The same listeners by a rollup's keys; empty if their events lack one of its fields. */
    default Optional<Population> byRollup(Parameters parameters, int keyIndex) {
        return Optional.empty();
    }

    /** A reader for one thread. */
    Reader reader();

    /** The day's events, judged from up to 20,000 evenly spread listeners. */
    default long approximateEvents() {
        int stride = Math.ceilDiv(Math.max(1, listeners()), 20_000);
        Reader reader = reader();
        Diary diary = new Diary();
        long events = 0;
        for (int listener = stride / 2; listener < listeners(); listener += stride) {
            diary.load(reader, listener);
            events += diary.size();
        }
        return events * stride;
    }

    /** Shows each listener's diary, with its repeats found, to one of several threads, and returns the threads' states. */
    default <S> List<S> forEachDiary(Supplier<S> newState, BiConsumer<S, Diary> visit) {
        record Reading<S>(S state, Reader reader, Diary diary) {}
        return Workers.run(
                        listeners(),
                        256,
                        () -> new Reading<>(newState.get(), reader(), new Diary()),
                        (reading, listener) -> {
                            reading.diary.load(reading.reader, listener);
                            reading.diary.findRepeats();
                            visit.accept(reading.state, reading.diary);
                        })
                .stream()
                .map(Reading::state)
                .toList();
    }

    /** Reads listeners. */
    interface Reader {
        /** Adds the listener's events to an empty diary, in order of time. */
        void read(int listener, Diary diary);
    }
}
