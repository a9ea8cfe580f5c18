package hushcount.privacy.estimate;

import java.util.Optional;

/**
 * One figure of raw events over another, such as a track's skips for each play, with a 95% interval.
 *
 * <p>The caps need not refuse both alike. A skip follows its play, for one, so it is more often the event that no longer fits.
 * One figure may thus lie at the low end of its interval just because the other lies at its high end, and the ratio's interval reaches to
 * both such corners. It holds whenever both figures' intervals do, also if they share events or noise.
 */
public record Ratio(double value, double low, double high) {
    /** An estimate of raw events, with the ends of its interval. */
    public record Term(long value, long low, long high) {}

    /** Empty if the denominator cannot be told from zero. */
    public static Optional<Ratio> of(Term numerator, Term denominator) {
        if (denominator.low <= 0) {
            return Optional.empty();
        }
        return Optional.of(new Ratio(
                over(numerator.value, denominator.value),
                over(numerator.low, denominator.high),
                over(numerator.high, denominator.low)));
    }

    /** Noise can make a figure negative, but not the events behind it. */
    private static double over(long events, long others) {
        return (double) Math.max(0, events) / (double) others;
    }
}
