package hushcount.bench.fleet;

import hushcount.generator.Event;
import hushcount.generator.EventText;
import hushcount.generator.Regions;
import hushcount.generator.Traffic;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The keys whose counts are checked. Every machine derives the same ones from the traffic: half are the largest, which
 * noise hides least, and half are spread over the rest. They are numbered from the largest.
 */
public final class Sample {
    public static final int NONE = -1;
    /** So many of the largest keys are checked in every release. */
    static final int HEAD = 64;

    private static final int KEYS = 10_000;
    private static final int DRAWS = 400_000;
    private static final int TABLE_MASK = (1 << 16) - 1;
    private static final int REGION_BITS = 8;

    private final long[] keys;
    private final short[] table = new short[TABLE_MASK + 1];
    private final List<Key> names;

    public record Key(String track, String region) {}

    public Sample(Traffic traffic) {
        this(traffic, spread(drawLargestFirst(traffic)));
    }

    /** Numbers other keys in the same way: at most 32,767 different ones. */
    public Sample(Traffic traffic, long[] keys) {
        this.keys = keys;
        Arrays.fill(table, (short) NONE);
        for (short number = 0; number < keys.length; number++) {
            table[place(keys[number])] = number;
        }
        EventText text = new EventText(traffic.model());
        names = Arrays.stream(keys)
                .mapToObj(key -> new Key(
                        text.trackId((int) (key >>> REGION_BITS)), Regions.code((int) key & ((1 << REGION_BITS) - 1))))
                .toList();
    }

    private static long[] spread(long[] drawn) {
        int size = Math.min(KEYS, drawn.length);
        int large = size / 2;
        return IntStream.range(0, size)
                .mapToLong(n -> drawn[
                        n < large ? n : large + (int) ((long) (n - large) * (drawn.length - large) / (size - large))])
                .toArray();
    }

    private static long[] drawLargestFirst(Traffic traffic) {
        Map<Long, Integer> seen = new HashMap<>();
        Event event = new Event();
        for (int draw = 0; draw < DRAWS; draw++) {
            traffic.read(Math.floorMod(Distinct.mix(draw), traffic.pace().events()), event);
            seen.merge(keyOf(event), 1, Integer::sum);
        }
        return seen.entrySet().stream()
                .sorted(Map.Entry.<Long, Integer>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .mapToLong(Map.Entry::getKey)
                .toArray();
    }

    public static long keyOf(Event event) {
        return (long) event.track() << REGION_BITS | event.region();
    }

    /** The key's number in the sample, or {@link #NONE}. */
    public int numberOf(long key) {
        return table[place(key)];
    }

    private int place(long key) {
        int place = (int) Distinct.mix(key) & TABLE_MASK;
        while (table[place] != NONE && keys[table[place]] != key) {
            place = (place + 1) & TABLE_MASK;
        }
        return place;
    }

    public List<Key> keys() {
        return names;
    }

    List<Key> head() {
        return names.subList(0, Math.min(HEAD, names.size()));
    }
}
