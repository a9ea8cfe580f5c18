package hushcount.bench.day;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A day's useful share, as its {@link Poll} shows it. A key is drawn in proportion to its whole day's events, so at an
 * earlier moment a draw weighs as much as the part of them that had come.
 *
 * @param error the standard error that comes from the choice of keys
 */
record UsefulShare(double share, double error) {
    private static final double TOLERANCE = 0.1;

    static UsefulShare of(Poll.Answers answers, List<RawCounts> producers) {
        int[] draws = answers.draws();
        long[][] raw = runningTotals(producers);
        double share = 0;
        double[] influences = new double[draws.length];
        for (int moment = 0; moment < Poll.MOMENTS; moment++) {
            long[] truths = raw[moment];
            long[] shown = answers.figures().get(moment);
            double[] weights = Arrays.stream(draws)
                    .mapToDouble(key -> (double) truths[key] / Math.max(1, raw[Poll.MOMENTS][key]))
                    .toArray();
            double[] useful = Arrays.stream(draws)
                    .mapToDouble(key -> Math.abs(shown[key] - truths[key]) <= TOLERANCE * truths[key] ? 1 : 0)
                    .toArray();
            double total = Math.max(Double.MIN_NORMAL, Arrays.stream(weights).sum());
            double now = IntStream.range(0, draws.length)
                            .mapToDouble(draw -> weights[draw] * useful[draw])
                            .sum()
                    / total;
            share += now / Poll.MOMENTS;
            for (int draw = 0; draw < draws.length; draw++) {
                influences[draw] += weights[draw] * (useful[draw] - now) / total / Poll.MOMENTS;
            }
        }
        return new UsefulShare(
                share, Math.sqrt(Arrays.stream(influences).map(one -> one * one).sum()));
    }

    private static long[][] runningTotals(List<RawCounts> producers) {
        long[] sums = new long[producers.getFirst().byMoment().getFirst().length];
        long[][] totals = new long[Poll.MOMENTS + 1][];
        for (int moment = 0; moment < totals.length; moment++) {
            for (RawCounts producer : producers) {
                int[] added = producer.byMoment().get(moment);
                Arrays.setAll(sums, key -> sums[key] + added[key]);
            }
            totals[moment] = sums.clone();
        }
        return totals;
    }
}
