package hushcount.privacy.adaptive;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.ListingThreshold;
import hushcount.privacy.Parameters;
import hushcount.privacy.Prices;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Solves for a day's {@link Prices} from published counts of the day before, so it costs no privacy.
 *
 * <p>Most events fall on keys that are far too small to read, or so large that they have accuracy to spare. Less noise is worth
 * most to the keys between those. Their prices are paid for with more points, and so with more noise on every other key.
 * journal/prices-by-key.md and journal/bugs/A2712.md have the measurements behind the limits.
 */
public final class PriceChooser {
    /** It remembers 8 bytes of each. Further keys keep the price 1. */
    static final int MOST_KEYS = 1 << 22;

    /** Every node keeps each retained day's table, which then takes 3.4 MB. */
    private static final int MOST_PRICED_KEYS = 1 << 20;

    /** A key that nobody expected has the root of this times the noise of a day without prices, and is read later. */
    private static final double MOST_MEAN_PRICE = 1.3;

    /** A price of 2. Listeners who keep to dearer keys would be refused so often that those keys read far too low. */
    private static final int HIGHEST_STEP = 4;

    /** A reader prepares a filter for each price, so only every other step is used. */
    private static final int STEP_DISTANCE = 2;

    /** A smaller gain in the useful share is not worth the other keys' noise. */
    private static final double WORTHWHILE_GAIN = 1.03;

    /** Five equally likely ratios of a key's count to that of the day before. */
    private static final double[] DRIFTS = {0.66, 0.85, 1, 1.17, 1.52};

    // Keys are sorted into classes by the logarithm of their count.
    private static final int CLASSES_PER_DOUBLING = 4;
    private static final int CLASSES = 40 * CLASSES_PER_DOUBLING;
    private static final int IGNORED_BITS_SHIFT = 16;
    private static final long CLASS_MASK = 0xFFFF;

    /**
     * A day's prices.
     *
     * @param meanPrice over the counted events of the day before. The day's points are multiplied by it, so that they refuse no more.
     */
    public record Choice(Prices prices, double meanPrice) {
        public static final Choice NONE = new Choice(Prices.NONE, 1);
    }

    /** A step for each class, and the events that it is forecast to make useful. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Ladder(int[] steps, double meanPrice, double usefulEvents) {}

    /** Each key's hash, turned so that the bits which the table ignores are the lowest. Those hold its class. */
    private long[] keys = new long[1024];

    private int keyCount;
    private final int[] keysByClass = new int[CLASSES];
    private final double[] eventsByClass = new double[CLASSES];

    /** Takes a main key's published count. */
    void add(byte[] key, long count) {
        if (count <= 0 || keyCount == MOST_KEYS) {
            return;
        }
        int sizeClass = Math.min(CLASSES - 1, (int) (CLASSES_PER_DOUBLING * Math.log((double) count) / Math.log(2)));
        if (keyCount == keys.length) {
            keys = Arrays.copyOf(keys, 2 * keyCount);
        }
        keys[keyCount++] = entryOf(key, sizeClass);
        keysByClass[sizeClass]++;
        eventsByClass[sizeClass] += (double) count;
    }

    /** The counts that noise alone gave to keys stand for no events, so their prices cost nothing. */
    void allowFor(LookUps.Chance chance) {
        usedClasses()
                .forEach(each -> eventsByClass[each] = Math.max(
                        0,
                        eventsByClass[each]
                                - countOf(each + 0.5) * chance.findsBetween(countOf(each), countOf(each + 1))));
    }

    private static double countOf(double sizeClass) {
        return Math.pow(2, sizeClass / CLASSES_PER_DOUBLING);
    }

    /** Tells whether a key is among those that have been added by now. More may be added while it is in use. */
    Predicate<byte[]> addedSoFar() {
        // With its class as the lowest bits, a key can be found without knowing its class.
        int sorted = keyCount;
        Arrays.sort(keys, 0, sorted);
        return key -> {
            long wanted = entryOf(key, 0);
            int found = Arrays.binarySearch(keys, 0, sorted, wanted);
            return found >= 0 || (~found < sorted && (keys[~found] & ~CLASS_MASK) == wanted);
        };
    }

    private static long entryOf(byte[] key, int sizeClass) {
        return (Long.rotateRight(Prices.hash(key, 0, key.length), IGNORED_BITS_SHIFT) & ~CLASS_MASK) | sizeClass;
    }

    /**
     * The prices with the best forecast, or {@link Choice#NONE} if they gain too little.
     *
     * @param day with the caps that it would have without prices
     * @param countedEvents all of the day before's, on listed keys and on others
     * @param refused the share of the events that the caps are expected to refuse
     */
    Choice choose(Parameters day, double countedEvents, ListingThreshold listing, double refused) {
        Caps dearest = day.caps().priced(MOST_MEAN_PRICE);
        if (keyCount == 0
                || dearest.points() > CapChooser.MOST_POINTS
                || day.tryCaps(dearest).isEmpty()) {
            return Choice.NONE;
        }
        double events = Math.max(countedEvents, DoubleStream.of(eventsByClass).sum());
        return new Search(day.caps().points(), Calibration.of(day).scale(0), events, listing, refused)
                .best()
                .map(ladder -> new Choice(tableOf(ladder), ladder.meanPrice))
                .orElse(Choice.NONE);
    }

    /** Lagrange's method: at a given worth of a point, each class buys the price that gains it most beyond what that costs. */
    private final class Search {
        private final int points;
        private final double scale;
        private final double events;
        private final ListingThreshold listing;
        private final double refused;

        /** By class and step: the useful share of a key's day, if the mean price is the highest allowed. */
        private final double[][] shares;

        Search(int points, double scale, double events, ListingThreshold listing, double refused) {
            this.points = points;
            shares = new double[CLASSES][HIGHEST_STEP + 1];
            this.scale = scale;
            this.events = events;
            this.listing = listing;
            this.refused = refused;
            usedClasses()
                    .forEach(each -> Arrays.setAll(shares[each], step -> usefulShare(each, step, MOST_MEAN_PRICE)));
        }

        Optional<Ladder> best() {
            double withoutPrices = forecast(new int[CLASSES]).usefulEvents;
            return DoubleStream.iterate(1, worth -> worth > 0.005, worth -> worth / 1.03)
                    .mapToObj(this::ladderAt)
                    .filter(ladder -> ladder.meanPrice <= MOST_MEAN_PRICE && pricedKeys(ladder) <= MOST_PRICED_KEYS)
                    .filter(ladder -> ladder.usefulEvents > WORTHWHILE_GAIN * withoutPrices)
                    .max(Comparator.comparingDouble(Ladder::usefulEvents));
        }

        /** Whatever they play, listeners can afford as much as on a day with the least points, so a long album still fits. */
        private boolean isAffordable(int step) {
            return step == 0 || (step <= HIGHEST_STEP && points >= Prices.priceOf(step) * CapChooser.LEAST_POINTS);
        }

        private Ladder ladderAt(double worthOfPoint) {
            int[] steps = new int[CLASSES];
            usedClasses()
                    .forEach(each ->
                            steps[each] = IntStream.iterate(0, this::isAffordable, step -> step + STEP_DISTANCE)
                                    .boxed()
                                    .max(Comparator.comparingDouble(
                                            step -> shares[each][step] - worthOfPoint * Prices.priceOf(step)))
                                    .orElseThrow());
            return forecast(steps);
        }

        private Ladder forecast(int[] steps) {
            double surcharges = usedClasses()
                    .mapToDouble(each -> eventsByClass[each] * (Prices.priceOf(steps[each]) - 1))
                    .sum();
            double meanPrice = 1 + surcharges / events;
            double useful = usedClasses()
                    .mapToDouble(each -> eventsByClass[each] * usefulShare(each, steps[each], meanPrice))
                    .sum();
            return new Ladder(steps, meanPrice, useful);
        }

        private double usefulShare(int sizeClass, int step, double meanPrice) {
            double count = countOf(sizeClass + 0.5);
            double scales = count / (scale * Math.sqrt(meanPrice) * Prices.noiseFactor(step));
            return DoubleStream.of(DRIFTS)
                    .map(drift -> listing.usefulShare(drift * scales, refused))
                    .average()
                    .orElseThrow();
        }
    }

    private IntStream usedClasses() {
        return IntStream.range(0, CLASSES).filter(each -> keysByClass[each] > 0);
    }

    private int pricedKeys(Ladder ladder) {
        return usedClasses()
                .filter(each -> ladder.steps[each] > 0)
                .map(each -> keysByClass[each])
                .sum();
    }

    private Prices tableOf(Ladder ladder) {
        Prices.Builder table = new Prices.Builder(pricedKeys(ladder));
        for (int key = 0; key < keyCount; key++) {
            int step = ladder.steps[(int) (keys[key] & CLASS_MASK)];
            if (step > 0) {
                table.add(Long.rotateLeft(keys[key], IGNORED_BITS_SHIFT), step);
            }
        }
        return table.build();
    }
}
