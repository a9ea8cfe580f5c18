package hushcount.server.read.figure;

import hushcount.privacy.Interval;
import hushcount.privacy.estimate.Estimate;
import org.jspecify.annotations.Nullable;

/** Adds up the figures of distinct keys, or of distinct days. Their noises are independent. */
public final class FigureSum {
    private long count;
    private double variance;
    private long figures;
    private @Nullable Estimate estimate = Estimate.ZERO;

    public void add(@Nullable Figure figure) {
        if (figure != null) {
            count += figure.count().count();
            variance += figure.count().stddev() * figure.count().stddev();
            figures++;
            estimate = estimate == null || figure.estimate() == null ? null : estimate.plus(figure.estimate());
        }
    }

    public long figures() {
        return figures;
    }

    /**
     * The sum so far, with its intervals.
     *
     * @param roundings how many published counts went into all of the figures
     */
    public Figure total(long roundings) {
        return new Figure(Interval.ofSum(count, variance, roundings), estimate);
    }
}
