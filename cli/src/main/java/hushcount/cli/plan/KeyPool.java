package hushcount.cli.plan;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Adds up what some caps keep of the sampled keys of about one size, and how much one such key's share differs from the next one's.
 *
 * <p>Keys differ for two reasons. A key's few heaviest fans are a matter of chance, which fades as keys grow. Its audience may also
 * be heavier or later in the day than others, which does not fade, and shows in that two listeners of one key lose alike.
 *
 * <p>Bots are kept apart. One of them adds more to a key than a small key's part of all their events, so most small keys have none.
 * Whether they spread over all larger keys or gather on a few, a sample cannot show.
 */
final class KeyPool {
    /** The standard deviation of the lost share from one day to another, as a part of itself. One day's sample cannot show it. */
    static final double DRIFT = 0.07;

    /** The share of a key's raw events that the caps keep, with its standard deviation. */
    record Kept(double share, double stddev) {}

    /** The keys that are pooled, by their events in the sample. */
    record Sizes(double least, double most) {
        private static final double WIDENING = 1.5;

        /** So many pairs of events on the same key show how keys differ, to within about a point. */
        private static final double ENOUGH_PAIRS = 1e10;

        /** The narrowest range around a size that has enough pairs, or else half of all events. */
        static Sizes around(double size, int[] ofKeys) {
            long all = Arrays.stream(ofKeys).asLongStream().sum();
            Sizes range = new Sizes(size, size);
            do {
                range = new Sizes(Math.floor(range.least / WIDENING), range.most * WIDENING);
            } while (range.sum(ofKeys, 2) < ENOUGH_PAIRS && 2 * range.sum(ofKeys, 1) < (double) all);
            return range;
        }

        private double sum(int[] ofKeys, int power) {
            return Arrays.stream(ofKeys)
                    .filter(this::has)
                    .mapToDouble(size -> Math.pow(size, power))
                    .sum();
        }

        boolean has(int size) {
            return size >= least && size <= most;
        }
    }

    /** Raw and counted events, by listener or by key. */
    private static final class Sums {
        private final int[] raw;
        private final int[] counted;

        Sums(int size) {
            raw = new int[size];
            counted = new int[size];
        }

        void add(int index, int ofRaw, int ofCounted) {
            raw[index] += ofRaw;
            counted[index] += ofCounted;
        }

        double squaredResiduals(double share) {
            return IntStream.range(0, raw.length)
                    .mapToDouble(index -> Math.pow(counted[index] - share * raw[index], 2))
                    // The order of listeners and keys differs from run to run.
                    .sorted()
                    .sum();
        }
    }

    final Sizes sizes;
    private final Sums byListener;
    private final Sums byKey;
    // Sums over each listener's events on each key.
    private double rawSquares;
    private double countedSquares;
    private double products;

    private double lostByBots;
    private int keysOfBots;

    KeyPool(Sizes sizes, int listeners, int keys) {
        this.sizes = sizes;
        byListener = new Sums(listeners);
        byKey = new Sums(keys);
    }

    /** Takes all of one listener's events on one key. */
    void add(int listener, int key, int raw, int counted) {
        byListener.add(listener, raw, counted);
        byKey.add(key, raw, counted);
        rawSquares += (double) raw * raw;
        countedSquares += (double) counted * counted;
        products += (double) raw * counted;
    }

    /** Takes one bot's refused events on one key. */
    void addBot(int refused) {
        lostByBots += refused;
        keysOfBots++;
    }

    /**
     * For a key with so many raw events in a day.
     *
     * @param unsampled the share of all listeners that the sample lacks
     */
    Kept keptOf(double events, double unsampled) {
        double all = Math.max(1, Arrays.stream(byKey.raw).sum());
        double share = Arrays.stream(byKey.counted).sum() / all;
        double ofPairs = Math.max(0, countedSquares - 2 * share * products + share * share * rawSquares);
        double byChance = ofPairs / all / events;
        double sharingAKey =
                Arrays.stream(byKey.raw).asDoubleStream().map(raw -> raw * raw).sum() - rawSquares;
        double byAudience = Math.max(0, byKey.squaredResiduals(share) - ofPairs) / Math.max(1, sharingAKey);
        double ofSample = unsampled * byListener.squaredResiduals(share) / (all * all);
        double ofPeople = Math.sqrt(byChance + byAudience + ofSample + Math.pow(DRIFT * (1 - share), 2));
        double chanceOfBot = -Math.expm1(-keysOfBots * events / all);
        // Halfway between bots that are spread evenly and none. The median key is moved only if most keys can have a
        // bot.
        double forBots = share - share / (1 + lostByBots / all / 2);
        return new Kept(
                share - Math.max(0, 2 * chanceOfBot - 1) * forBots, Math.hypot(ofPeople, chanceOfBot * forBots));
    }
}
