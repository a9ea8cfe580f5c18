package hushcount.server.counter;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.privacy.noise.Publisher;
import hushcount.privacy.noise.Salts;
import hushcount.server.catalogue.KnownKey;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one day must publish, computed the plain way: every count kept, and every key tested at every minute. */
public final class Reference {
    public final DayPlan plan;

    private final Publisher publisher;
    private final long[] thresholds = new long[Minutes.PER_DAY];
    private final NavigableMap<byte[], long[]> exact = new TreeMap<>(Arrays::compareUnsigned);

    private final NavigableMap<byte[], Float> known = new TreeMap<>(Arrays::compareUnsigned);

    public Reference(int day, Parameters parameters) {
        this(day, parameters, null, List.of());
    }

    Reference(int day, Parameters parameters, String knownKeysFile, List<KnownKey> knownKeys) {
        plan = new DayPlan(day, Calibration.of(parameters), new DaySecret("%064x".formatted(day)), knownKeysFile);
        for (KnownKey key : knownKeys) {
            known.merge(key.bytes(), key.deviations(), Math::min);
            add(key.bytes(), 0, 0);
        }
        publisher = new Publisher(plan);
        Arrays.setAll(thresholds, minute -> plan.calibration().threshold(0, minute));
    }

    /** Keys of many lengths, some past the 127 bytes that one byte of length can tell. */
    public static byte[] key(int number) {
        return KeyCodec.encode(
                0, List.of("t" + number + "x".repeat(number % 7 == 3 ? 150 : number % 5), "r" + number % 3));
    }

    Reference under(Salts salts) {
        publisher.under(salts);
        return this;
    }

    public void add(byte[] key, int minute, long events) {
        long[] counts = exact.computeIfAbsent(key, _ -> new long[Minutes.PER_DAY]);
        for (int at = Minutes.ofDay(minute); at < counts.length; at++) {
            counts[at] += events;
        }
    }

    public List<byte[]> keys() {
        return List.copyOf(exact.keySet());
    }

    public long published(byte[] key, int minute) {
        return series(key)[Minutes.ofDay(minute)];
    }

    /** By minute of the day. */
    public long[] series(byte[] key) {
        long[] counts = exact.getOrDefault(key, new long[Minutes.PER_DAY]).clone();
        publisher.publishSeries(key, 0, key.length, 0, Minutes.PER_DAY - 1, counts);
        return counts;
    }

    /** The minute of the day; 1440 if the key is never listed. */
    public int firstListed(byte[] key) {
        long[] counts = exact.getOrDefault(key, new long[Minutes.PER_DAY]);
        long[] published = series(key);
        Calibration calibration = plan.calibration();
        int minute = 0;
        while (minute < Minutes.PER_DAY
                && (counts[minute] < calibration.floor(0) || published[minute] < thresholds[minute])
                && !(minute % 32 == 31
                        && published[minute]
                                >= known.getOrDefault(key, Float.MAX_VALUE) * calibration.stddev(0, minute))) {
            minute++;
        }
        return minute;
    }
}
