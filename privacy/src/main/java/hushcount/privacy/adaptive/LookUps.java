package hushcount.privacy.adaptive;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Normal;
import hushcount.privacy.Prices;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the main keys that were a little too small to be listed the day before, which gain most from a price. It looks keys up as
 * an analyst would, played or not, and goes by their published counts alone. So what it finds does not show which were played.
 */
public final class LookUps {
    /** Of a catalogue's keys in a day. They go to the largest markets first, and 150 million tracks fit in one. */
    static final long MOST_OF_CATALOGUE = 160_000_000;

    /** In standard deviations. A smaller count says too little of a key. */
    private static final double LEAST_FOUND = 3;

    /** The bar rises until noise alone is expected to carry no more keys past it. Each takes up room, and gets a useless price. */
    private static final double MOST_FALSE_FINDS = 50_000;

    private static final int AT_ONCE = 8192;

    /** About a second's look-ups. */
    static final int KEYS_IN_STEP = 64 * AT_ONCE;

    /** The day before's release of {@link Activity#MINUTE}. */
    public interface Release {
        /** Gives the published count of each of these keys that is not listed. */
        void readUnlisted(List<byte[]> keys, ObjLongConsumer<byte[]> counts);
    }

    private final Calibration before;
    private final Prices prices;
    private final Release release;
    private final double stddev;

    /** Takes the day before's calibration and prices. */
    public LookUps(Calibration before, Prices prices, Release release) {
        this.before = before;
        this.prices = prices;
        this.release = release;
        stddev = before.stddev(0, Activity.MINUTE);
    }

    /**
     * Tells for each of a catalogue's keys in turn whether it is still looked up. Prices show how far the look-ups came, and a played
     * key takes a little longer than another. So they stop only between steps, in which one listener's keys take next to no time.
     */
    public static <T> Predicate<T> inWholeSteps(BooleanSupplier isOverdue) {
        long[] taken = {0};
        return _ -> {
            boolean goesOn = taken[0] == 0 || taken[0] % KEYS_IN_STEP != 0 || !isOverdue.getAsBoolean();
            taken[0] += goesOn ? 1 : 0;
            return goesOn;
        };
    }

    Calibration before() {
        return before;
    }

    /**
     * Gives those of the keys whose counts stand out from their noise.
     *
     * @param most how many keys there are at most
     * @return how many of the finds are expected to be noise alone, and where
     */
    Chance find(Stream<byte[]> keys, long most, ObjLongConsumer<byte[]> found) {
        double deviations = Math.max(LEAST_FOUND, Normal.inverseTail(Math.min(0.25, MOST_FALSE_FINDS / (double) most)));
        List<byte[]> batch = new ArrayList<>();
        long[] lookedUp = {0};
        Runnable read = () -> {
            release.readUnlisted(List.copyOf(batch), (key, count) -> {
                if (count > 0 && (double) count >= deviations * stddev * Prices.noiseFactor(prices.stepOf(key))) {
                    found.accept(key, count);
                }
            });
            lookedUp[0] += batch.size();
            batch.clear();
        };
        keys.limit(most).forEach(key -> {
            batch.add(key);
            if (batch.size() == AT_ONCE) {
                read.run();
            }
        });
        if (!batch.isEmpty()) {
            read.run();
        }
        return new Chance(lookedUp[0], stddev, deviations);
    }

    /** What noise alone gives among so many keys, nearly all of which nobody played. */
    record Chance(long keys, double stddev, double deviations) {
        /** The finds with counts from one figure up to another. */
        double findsBetween(double least, double most) {
            return (double) keys
                    * (Normal.tail(Math.max(deviations, least / stddev))
                            - Normal.tail(Math.max(deviations, most / stddev)));
        }
    }
}
