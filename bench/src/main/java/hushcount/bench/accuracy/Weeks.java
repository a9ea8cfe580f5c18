package hushcount.bench.accuracy;

import hushcount.bench.Figures;
import hushcount.bench.accuracy.RollupSample.Events;
import hushcount.privacy.Calibration;
import hushcount.privacy.Interval;
import hushcount.privacy.KeptShare;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.AlbumListening;
import hushcount.privacy.estimate.DailyEstimator;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.noise.Publisher;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The weeks of a daily rollup's keys, as an analyst reads them, against their raw totals. Each key has its own listeners and their
 * loops on seven days. Pooling keys would hide how they differ in what the caps take, which no estimate can correct.
 *
 * @param byDay each day's events of the sampled listeners, by key
 * @param changeOfEvents as {@link DailyEstimator#changeOfEvents}
 */
record Weeks(
        Calibration calibration,
        Publisher publisher,
        int keyIndex,
        List<Map<Integer, Events>> byDay,
        double changeOfEvents) {
    static final int DAYS = 7;

    private static final int DRAWS = 5000;
    private static final int LAST_MINUTE = Tree.MINUTES - 1;

    /** What bots add to a key, for each of its other listeners' raw events. */
    record Bots(double raw, double counted) {
        static final List<Bots> NONE = List.of(new Bots(0, 0));
    }

    private record Week(double raw, double counted, long count, Estimate estimate) {
        double error() {
            return estimate.withheld() ? 1 : (double) estimate.value() / raw - 1;
        }

        boolean isCovered() {
            return !estimate.saturated()
                    && (double) estimate.low(Interval.ofRow(count, 0)) <= raw
                    && raw <= (double) estimate.high();
        }
    }

    /**
     * Of keys with about this many raw events in the sample's week. The noise does not depend on the audience, so they stand for keys
     * of that size in any audience. Each draw takes the next of them, and the next of the bots.
     */
    Figures ofSize(double truth, List<Bots> bots) {
        List<Integer> keys = keysBetween(truth / 1.5, truth * 1.5);
        return describe(keys, key -> truth / rawOf(key), bots);
    }

    /** Of the keys with so many raw events in the sample's week, each multiplied to its size in the whole audience. */
    Figures ofLargeKeys(double least, double most, double scale) {
        return describe(keysBetween(least, most), _ -> scale, Bots.NONE);
    }

    private List<Integer> keysBetween(double least, double most) {
        return byDay.getFirst().keySet().stream()
                .filter(key -> rawOf(key) >= least && rawOf(key) < most)
                .sorted()
                .toList();
    }

    private double rawOf(int key) {
        return byDay.stream()
                .mapToDouble(day -> day.getOrDefault(key, new Events()).raw().doubleValue())
                .sum();
    }

    private Figures describe(List<Integer> keys, ToDoubleFunction<Integer> scale, List<Bots> bots) {
        Figures figures = new Figures().put("keys", keys.size());
        if (keys.isEmpty()) {
            return figures;
        }
        List<Week> weeks = IntStream.range(0, DRAWS)
                .mapToObj(draw -> {
                    int key = keys.get(draw % keys.size());
                    return read(draw, key, scale.applyAsDouble(key), bots.get(draw % bots.size()));
                })
                .toList();
        return figures.put("kept", quantile(weeks, 0.5, week -> week.counted / week.raw))
                .put(
                        "share_that_loses_half",
                        weeks.stream()
                                        .filter(week -> 2 * week.counted < week.raw)
                                        .count()
                                / (double) DRAWS)
                .put("noise", quantile(weeks, 0.9, week -> ((double) week.count - week.counted) / week.raw))
                .put("count_error", quantile(weeks, 0.9, week -> (double) week.count / week.raw - 1))
                .put("error", quantile(weeks, 0.9, Week::error))
                .put("median_bias", quantile(weeks, 0.5, week -> 1 + week.error()) - 1)
                .put("coverage", weeks.stream().filter(Week::isCovered).count() / (double) DRAWS);
    }

    private static double quantile(List<Week> weeks, double share, ToDoubleFunction<Week> figure) {
        return weeks.stream().mapToDouble(figure).map(Math::abs).sorted().toArray()[(int) (share * weeks.size())];
    }

    /** A rollup without estimates is read as if its caps kept everything. */
    private Week read(int draw, int key, double scale, Bots bots) {
        List<KeptShare> stated =
                calibration.parameters().keys().get(keyIndex).rule().kept().rows();
        List<KeptShare> table = stated.isEmpty() ? List.of(new KeptShare(1L << 40, 1, 0)) : stated;
        double ofFans = stated.isEmpty() ? 0 : AlbumListening.mostRatio(calibration.parameters(), keyIndex);
        Week week = new Week(0, 0, 0, Estimate.ZERO);
        for (int day = 0; day < DAYS; day++) {
            Events events = byDay.get(day).getOrDefault(key, new Events());
            double people = scale * events.raw().doubleValue();
            double counted = scale * events.counted().doubleValue() + bots.counted * people;
            byte[] name = KeyCodec.encode(keyIndex, List.of("k" + (draw * DAYS + day)));
            long count = publisher.publish(name, 0, name.length, LAST_MINUTE, Math.round(counted));
            Estimate estimate = DailyEstimator.of(
                    table, Interval.ofRow(count, calibration.stddev(keyIndex, LAST_MINUTE)), ofFans, changeOfEvents);
            week = new Week(
                    week.raw + (1 + bots.raw) * people,
                    week.counted + counted,
                    week.count + count,
                    week.estimate.plus(estimate));
        }
        return week;
    }
}
