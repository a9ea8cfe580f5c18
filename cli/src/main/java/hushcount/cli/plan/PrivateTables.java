package hushcount.cli.plan;

import hushcount.cli.plan.KeyPool.Kept;
import hushcount.cli.plan.NoisySums.Part;
import hushcount.cli.plan.NoisySums.Sum;
import hushcount.privacy.Calibration;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Parameters;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures kept shares on real listeners. Their events reach a table only through {@link NoisySums}, and all tables together cost
 * them one day's budget. Keys that stand out of the noise get shares by their size, and all smaller ones get one share.
 */
final class PrivateTables implements KeptTables {
    private static final int SUMS_FOR_THE_DAY = 2;
    private static final int SUMS_FOR_A_TABLE = 3;

    /**
     * What the noise and the clipping hide: bots, the heaviest listeners, and how small keys' audiences differ. It is a standard
     * deviation of the kept share, and journal/private-kept-shares.md says how it was chosen.
     */
    private static final double HIDDEN_SPREAD = 0.045;

    /** The heaviest listeners lose the most, and sums over all small keys can bear the noise. */
    private static final double HEADROOM = 2;

    // A table gives no estimates if its day's events are a quarter off.
    private static final double HEADROOM_FOR_EVENTS = 3;
    private static final double MOST_NOISE_OF_A_TOTAL = 0.04;

    /** @param scale all listeners over the sampled ones */
    private record WholeDay(double scale, double events) {}

    private final EventSample sample;
    private final @Nullable Long listeners;
    private final NoisySums sums;
    private @Nullable WholeDay wholeDay;

    /** @param listeners all of a day's; if null, those in the input */
    PrivateTables(EventSample sample, @Nullable Long listeners, Parameters budget, int tables, RandomGenerator random) {
        sample.requireUncut(listeners);
        this.sample = sample;
        this.listeners = listeners;
        sums = new NoisySums(budget.epsilon(), budget.delta(), SUMS_FOR_THE_DAY + tables * SUMS_FOR_A_TABLE, random);
    }

    @Override
    public KeptShare.Table of(KeptShares shares, Calibration setting, double noise) {
        List<JudgedDay> days = shares.judgedUnder(setting);
        NoisyKeys keys = new NoisyKeys(sums, days);
        Sum pooled = sums.of(days, 2, day -> countedAndLostOnSmallKeys(day, keys), HEADROOM);
        Kept small = keys.shareOfSmallKeys(pooled);
        Sum squares = sums.of(days, 1, day -> squaredResiduals(day, keys, small.share()), HEADROOM);
        // A key's few heaviest fans are a matter of chance, which fades as keys grow.
        double byChance = Math.max(0, squares.cells()[0] + squares.stddev()) / keys.eventsOfSmallKeys(pooled);

        WholeDay whole = wholeDay();
        List<Double> sizes = KeptTables.sizes(whole.scale * keys.largest(), noise);
        return KeptTables.rounded(
                whole.events,
                sizes,
                sizes.stream()
                        .map(size ->
                                widened(keys.shareAround(size / whole.scale).orElse(small), byChance / size))
                        .toList());
    }

    private WholeDay wholeDay() {
        if (wholeDay == null) {
            List<Long> events = sample.eventsOfEachListener();
            double scale = listeners == null ? 1 : listeners / total(events, _ -> Part.of(1), 1);
            wholeDay = new WholeDay(
                    scale, scale * total(events, ofOne -> Part.of(ofOne.doubleValue()), HEADROOM_FOR_EVENTS));
        }
        return wholeDay;
    }

    private double total(List<Long> events, Function<Long, Part> partOf, double headroom) {
        Sum sum = sums.of(events, 1, partOf, headroom);
        if (sum.stddev() > MOST_NOISE_OF_A_TOTAL * sum.cells()[0]) {
            throw NoisySums.tooFewListeners();
        }
        return sum.cells()[0];
    }

    private static Kept widened(Kept kept, double varianceByChance) {
        return new Kept(
                kept.share(),
                Math.sqrt(Math.pow(kept.stddev(), 2)
                        + varianceByChance
                        + Math.pow(KeyPool.DRIFT * (1 - kept.share()), 2)
                        + Math.pow(HIDDEN_SPREAD, 2)));
    }

    private static Part countedAndLostOnSmallKeys(JudgedDay day, NoisyKeys keys) {
        int counted = onSmallKeys(day, keys).map(at -> day.counted()[at]).sum();
        return Part.of(counted, onSmallKeys(day, keys).map(at -> day.raw()[at]).sum() - counted);
    }

    private static Part squaredResiduals(JudgedDay day, NoisyKeys keys, double share) {
        return Part.of(onSmallKeys(day, keys)
                .mapToDouble(at -> Math.pow(day.counted()[at] - share * day.raw()[at], 2))
                .sum());
    }

    private static IntStream onSmallKeys(JudgedDay day, NoisyKeys keys) {
        return IntStream.range(0, day.keys().length).filter(at -> keys.isSmall(day.keys()[at]));
    }
}
