package hushcount.cli.plan;

import hushcount.formats.Minutes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * The day of some of one region's listeners under several settings. Unlike a {@link Simulation} it keeps no events, only the
 * totals by minute of a sample of the keys, so it can take billions of events.
 */
final class RegionSample {
    private static final int MINUTES = Minutes.PER_DAY;

    /** Keys are followed with a chance in proportion to their size, and this many would stand for all events. */
    private static final int FOLLOWED_KEYS = 6000;

    /** Their sizes are judged from so many events, which any key that could be listed is among. */
    private static final int PILOT_EVENTS = 20_000_000;

    private static final int NOT_FOLLOWED = -1;

    /** @param weight how many keys it stands for */
    record Key(long key, double weight) {}

    private final List<Trial> trials;
    private final List<Key> keys;
    /** By a hash of the key, since the keys of one region share their low bits. */
    private final Map<Long, Integer> positions = new HashMap<>();
    /** By key, then minute, then trial with the raw events last. */
    private final AtomicIntegerArray ofKeys;
    /** By minute, then the same. */
    private final long[] ofAll;

    /** Runs the day. */
    RegionSample(Population population, List<PlannedDay> settings, long seed) {
        trials = settings.stream()
                .map(setting -> setting.trial(population, seed))
                .toList();
        long pilot = (long) PILOT_EVENTS * population.listeners() / Math.max(1, population.approximateEvents());
        keys = choose(new Audience.EvenlySpread(population, Math.clamp(pilot, 1, population.listeners())));
        IntStream.range(0, keys.size()).forEach(position -> positions.put(Diary.mix(keys.get(position).key), position));
        ofKeys = new AtomicIntegerArray(keys.size() * MINUTES * columns());
        ofAll = new long[MINUTES * columns()];
        for (long[] part : population.forEachDiary(() -> new long[ofAll.length], this::add)) {
            Arrays.setAll(ofAll, cell -> ofAll[cell] + part[cell]);
        }
    }

    /** Steps through the keys by size, so that each range of sizes gets its share. */
    private static List<Key> choose(Population pilot) {
        Map<Long, Integer> sizes = new ConcurrentHashMap<>();
        pilot.forEachDiary(
                () -> sizes,
                (_, diary) -> IntStream.range(0, diary.size())
                        .forEach(event -> sizes.merge(diary.key(event), 1, Integer::sum)));
        double step = sizes.values().stream().mapToDouble(size -> size).sum() / FOLLOWED_KEYS;
        List<Key> chosen = new ArrayList<>();
        double due = 0.5;
        for (Map.Entry<Long, Integer> key : sizes.entrySet().stream()
                .sorted(Map.Entry.<Long, Integer>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .toList()) {
            double chance = Math.min(1, key.getValue() / step);
            due += chance;
            if (due >= 1) {
                due--;
                chosen.add(new Key(key.getKey(), 1 / chance));
            }
        }
        return chosen;
    }

    private void add(long[] totals, Diary diary) {
        int[] followed = new int[diary.size()];
        Arrays.setAll(followed, event -> positions.getOrDefault(Diary.mix(diary.key(event)), NOT_FOLLOWED));
        boolean[] counted = new boolean[diary.size()];
        for (int column = 0; column < columns(); column++) {
            if (column < trials.size()) {
                trials.get(column).bound(diary, new int[diary.size()], counted);
            } else {
                Arrays.fill(counted, true);
            }
            for (int event = 0; event < diary.size(); event++) {
                if (counted[event]) {
                    int cell = diary.minute(event) * columns() + column;
                    totals[cell]++;
                    if (followed[event] != NOT_FOLLOWED) {
                        ofKeys.incrementAndGet(followed[event] * totals.length + cell);
                    }
                }
            }
        }
    }

    private int columns() {
        return trials.size() + 1;
    }

    List<Trial> trials() {
        return trials;
    }

    List<Key> keys() {
        return keys;
    }

    /** The scaled running total of all events that a trial counted; one past the last trial, of the raw events. */
    long[] total(int trial, double scale) {
        long[] counts = new long[MINUTES];
        Arrays.setAll(counts, minute -> ofAll[minute * columns() + trial]);
        Simulation.accumulate(counts, scale);
        return counts;
    }

    /** The same for the key at a position. */
    long[] total(int position, int trial, double scale) {
        long[] counts = new long[MINUTES];
        Arrays.setAll(counts, minute -> ofKeys.getPlain(position * ofAll.length + minute * columns() + trial));
        Simulation.accumulate(counts, scale);
        return counts;
    }
}
