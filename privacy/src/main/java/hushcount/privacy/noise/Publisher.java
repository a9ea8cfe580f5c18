package hushcount.privacy.noise;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Prices;
import hushcount.privacy.Publishing;
import hushcount.privacy.Rise;
import hushcount.privacy.Tallies;
import hushcount.privacy.Timetable;
import hushcount.privacy.Tree;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The only code that turns an exact count into a published one, or decides that a key is listed. One per thread and
 * day; making one takes about a millisecond. Keys are in {@link KeyCodec}'s encoding and minutes are minutes of the
 * day. Ranges of minutes include both ends.
 *
 * <p>The caller must never publish two different counts for one key and minute under the same {@link Salts}: they would carry the same noise.
 */
public final class Publisher {
    public static final int NOT_LISTED = -1;

    /** With the rises of the salts. */
    private Calibration calibration;

    private final int day;
    private final Gaussians gaussians;
    private final TreeNoise tree;
    private final Map<List<Double>, TreeNoise> smallTrees = new HashMap<>();
    private final Prices prices;
    private final long[][] thresholds;
    /** The main key's by the step of its price, made when first needed. A day with prices has no rises. */
    private final long[] @Nullable [] pricedThresholds = new long[Prices.STEPS][];
    /** By key index: before a rise, rounded noise is larger with a chance under 2⁻¹⁹⁰. */
    private final long[] largestNoise;

    private final double[] unscaled = new double[Tree.MINUTES];
    private final long[] noise = new long[Tree.MINUTES];
    private Salts salts;

    /** That of the key whose noise was derived last; null for the day's own tree. */
    private @Nullable Timetable timetable;

    /** That key's step among the {@link Prices}. */
    private int priceStep;

    /** For a day without prices. */
    public Publisher(DayPlan plan) {
        this(plan, Prices.NONE);
    }

    /** Takes the table that the plan names. */
    public Publisher(DayPlan plan, Prices prices) {
        if (prices.isEmpty() != (plan.calibration().prices() == null)) {
            throw new IllegalArgumentException("a day's values must be published under the prices that its plan names");
        }
        this.prices = prices;
        calibration = plan.calibration();
        salts = Salts.NONE.withRises(calibration.rises());
        day = plan.day();
        gaussians = new Gaussians(plan.secret(), plan.day());
        List<Double> shares = calibration.levelShares();
        tree = plan.hasSalts() ? new SaltedNoise(shares) : new UnsaltedNoise(shares);
        thresholds = new long[calibration.floors().size()][Tree.MINUTES];
        double heaviest = 0;
        for (int minute = 0; minute < Tree.MINUTES; minute++) {
            double sum = 0;
            for (int level = 0; level < Tree.LEVELS; level++) {
                sum += Tree.weight(shares, level, minute);
            }
            heaviest = Math.max(heaviest, sum);
        }
        setThresholds();
        double reach = heaviest * Gaussians.LIMIT;
        largestNoise = calibration.scales().stream()
                .mapToLong(scale -> Math.round(scale * reach))
                .toArray();
    }

    private void setThresholds() {
        for (int keyIndex = 0; keyIndex < thresholds.length; keyIndex++) {
            for (int minute = 0; minute < Tree.MINUTES; minute++) {
                thresholds[keyIndex][minute] = calibration.threshold(keyIndex, minute);
            }
        }
    }

    private long[] thresholdsOf(int keyIndex, int step) {
        long[] byMinute = step == 0 ? thresholds[keyIndex] : pricedThresholds[step];
        if (byMinute == null) {
            byMinute = IntStream.range(0, Tree.MINUTES)
                    .mapToLong(minute -> calibration.threshold(keyIndex, step, minute))
                    .toArray();
            pricedThresholds[step] = byMinute;
        }
        return byMinute;
    }

    /** Uses these salts, and their rises in place of the plan's, from now on. The last one holds for the rest of the day, so a bar holds until there is a new one. */
    public Publisher under(Salts newSalts) {
        salts = newSalts;
        if (!salts.rises().equals(calibration.rises())) {
            calibration = calibration.withRises(salts.rises());
            setThresholds();
        }
        return this;
    }

    /** The published count of any key, played or not. In a minute in which the key has no release it is 0, whatever the count. */
    public long publish(byte[] key, int offset, int length, int minute, long exactCount) {
        deriveNoise(key, offset, length, minute, minute);
        return shows(minute) ? exactCount + noise[minute] : 0;
    }

    /** Turns {@code counts[first..last]}, indexed by minute, from exact counts into published ones. */
    public void publishSeries(byte[] key, int offset, int length, int first, int last, long[] counts) {
        deriveNoise(key, offset, length, first, last);
        for (int minute = first; minute <= last; minute++) {
            counts[minute] = shows(minute) ? counts[minute] + noise[minute] : 0;
        }
    }

    /** The same for counts by position among some minutes, which must not fall. */
    void publishAt(byte[] key, int[] minutes, long[] counts) {
        if (calibration.publishing(KeyCodec.keyIndex(key, 0)) != Publishing.MINUTELY) {
            deriveNoise(key, 0, key.length, minutes[0], minutes[minutes.length - 1]);
            Arrays.setAll(counts, i -> shows(minutes[i]) ? counts[i] + noise[minutes[i]] : 0);
            return;
        }
        Objects.checkFromToIndex(minutes[0], minutes[minutes.length - 1] + 1, Tree.MINUTES);
        int keyIndex = KeyCodec.keyIndex(key, 0);
        List<Rise> rises = calibration.risesOf(keyIndex);
        for (int period = 0; period <= Rise.periodAt(rises, minutes[minutes.length - 1]); period++) {
            int first = Rise.firstMinuteOf(rises, period);
            int last = Rise.lastMinuteOf(rises, period);
            int[] inPeriod = rises.isEmpty()
                    ? minutes
                    : IntStream.of(minutes)
                            .map(minute -> Math.clamp(minute, first, last))
                            .toArray();
            gaussians.select(key, 0, key.length, Rise.factorOf(rises, period));
            tree.derive(gaussians, salts, inPeriod, unscaled);
            double scale = calibration.scale(keyIndex, period) * Prices.noiseFactor(prices.stepOf(key));
            for (int i = 0; i < minutes.length; i++) {
                counts[i] += minutes[i] < first ? 0 : Math.round(scale * unscaled[inPeriod[i]]);
            }
        }
    }

    /** The first minute of the range at which a key that stays at this count becomes listed, or {@link #NOT_LISTED}. */
    public int firstListed(byte[] key, int offset, int length, int first, int last, long exactCount) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        if (exactCount < calibration.floor(keyIndex)
                || (calibration.rises().isEmpty()
                        && exactCount + largestNoise[keyIndex]
                                <= calibration.floor(keyIndex) + calibration.mostOnOneKey(keyIndex))) {
            return NOT_LISTED;
        }
        deriveNoise(key, offset, length, first, last);
        for (int minute = first; minute <= last; minute++) {
            if (shows(minute) && exactCount + noise[minute] >= thresholdsOf(keyIndex, priceStep)[minute]) {
                return minute;
            }
        }
        return NOT_LISTED;
    }

    /**
     * The least exact count at which the key becomes listed in some minute of the range. It needs no count, so it can be
     * computed ahead and kept; until a key reaches it, {@link #firstListed} need not be asked. It is as secret as the
     * noise.
     */
    public long listingBar(byte[] key, int offset, int length, int first, int last) {
        int keyIndex = KeyCodec.keyIndex(key, offset);
        if (Tallies.isTally(keyIndex)) {
            return Long.MAX_VALUE;
        }
        boolean noisy = largestNoise[keyIndex] > 0
                || calibration.publishing(keyIndex) != Publishing.MINUTELY
                || !calibration.rises().isEmpty();
        if (noisy) {
            deriveNoise(key, offset, length, first, last);
        }
        long[] ofKey = thresholdsOf(keyIndex, noisy ? priceStep : 0);
        long bar = Long.MAX_VALUE;
        for (int minute = first; minute <= last; minute++) {
            if (!noisy || shows(minute)) {
                bar = Math.min(bar, ofKey[minute] - (noisy ? noise[minute] : 0));
            }
        }
        return Math.max(bar, calibration.floor(keyIndex));
    }

    /**
     * The least exact count, perhaps negative, with which one of the {@code KnownKeys} passes its test at this minute. So
     * the outcome follows from the published count alone. It is as secret as the noise.
     */
    public long knownKeyBar(byte[] key, int minute, double deviations) {
        return calibration.knownKeyThreshold(
                        KeyCodec.keyIndex(key, 0), minute, deviations * Prices.noiseFactor(prices.stepOf(key)))
                - publish(key, 0, key.length, minute, 0);
    }

    /** How many Gaussians it has drawn. They are nearly all of its work, so this measures work on any machine. */
    public long gaussiansDrawn() {
        return gaussians.drawn();
    }

    private void deriveNoise(byte[] key, int offset, int length, int first, int last) {
        Objects.checkFromToIndex(first, last + 1, Tree.MINUTES);
        int keyIndex = KeyCodec.keyIndex(key, offset);
        timetable = calibration.timetable(day, key, offset, length);
        priceStep = prices.stepOf(key, offset, length);
        if (timetable != null) {
            gaussians.select(key, offset, length);
            deriveByLeaf(timetable, calibration.scale(keyIndex), first, last);
            return;
        }
        List<Rise> rises = calibration.risesOf(keyIndex);
        // The total that each earlier period ended with stays in the count, with the very noise that was published.
        long carried = 0;
        for (int period = 0; period <= Rise.periodAt(rises, last); period++) {
            int from = Math.max(first, Rise.firstMinuteOf(rises, period));
            int through = Math.min(last, Rise.lastMinuteOf(rises, period));
            gaussians.select(key, offset, length, Rise.factorOf(rises, period));
            tree.derive(gaussians, salts, Math.min(from, through), through, unscaled);
            double scale = calibration.scale(keyIndex, period) * Prices.noiseFactor(priceStep);
            for (int minute = from; minute <= through; minute++) {
                noise[minute] = carried + Math.round(scale * unscaled[minute]);
            }
            carried += Math.round(scale * unscaled[through]);
        }
    }

    private void deriveByLeaf(Timetable own, double scale, int first, int last) {
        if (own.leafOf(last) >= 0) {
            smallTrees
                    .computeIfAbsent(own.shares(), SaltedNoise::new)
                    .derive(gaussians, salts.byLeaf(own), Math.max(0, own.leafOf(first)), own.leafOf(last), unscaled);
        }
        for (int minute = first; minute <= last; minute++) {
            noise[minute] = shows(minute) ? Math.round(scale * unscaled[own.leafOf(minute)]) : 0;
        }
    }

    /** Whether that key's count has noise in this minute. No other minute may depend on it. */
    private boolean shows(int minute) {
        return timetable == null || (timetable.isPublished(minute) && timetable.leafOf(minute) >= 0);
    }
}
