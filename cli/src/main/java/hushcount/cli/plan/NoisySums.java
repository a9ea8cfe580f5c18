package hushcount.cli.plan;

import hushcount.cli.api.Failure;
import hushcount.privacy.Accountant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sums over listeners that are differentially private together. Each listener's part must follow from her own events, the
 * settings and earlier sums. docs/internals/privacy-proof.md, "Kept shares", has the argument. Not thread-safe.
 */
final class NoisySums {
    /** Of a sum's budget, this much goes to choosing the length at which parts are clipped. */
    private static final double FOR_THE_BOUND = 0.3;

    private static final double BOUND_STEP = Math.sqrt(2);
    private static final int BOUNDS = 120;

    /** In standard deviations, so that noise alone rarely passes for listeners. */
    private static final double SURELY_LISTENERS = 5;

    /** Whatever the budget, fewer listeners than this are outliers, such as bots. */
    private static final int LEAST_LISTENERS = 10;

    /** One listener's amounts for some cells, of which each comes once. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Part(int[] cells, double[] amounts) {
        static Part of(double... amounts) {
            return new Part(IntStream.range(0, amounts.length).toArray(), amounts);
        }

        double length() {
            return Math.sqrt(
                    Arrays.stream(amounts).map(amount -> amount * amount).sum());
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Sum(double[] cells, double stddev) {}

    private final double multiplier;
    private final RandomGenerator random;
    private int sumsLeft;

    /** The budget is divided evenly among so many sums. The generator must be unpredictable. */
    NoisySums(double epsilon, double delta, int sums, RandomGenerator random) {
        this.multiplier = Accountant.multiplier(epsilon, delta) * Math.sqrt(sums);
        this.random = random;
        this.sumsLeft = sums;
    }

    <L> Sum of(List<L> listeners, int cells, Function<L, Part> partOf) {
        return of(listeners, cells, partOf, 1);
    }

    /** Clips at so many times the usual length, which keeps more of the heaviest listeners for that much more noise. */
    <L> Sum of(List<L> listeners, int cells, Function<L, Part> partOf, double headroom) {
        if (sumsLeft-- <= 0) {
            throw new IllegalStateException("the budget is spent");
        }
        double bound = headroom * boundFor(listeners, partOf);
        double stddev = bound * multiplier / Math.sqrt(1 - FOR_THE_BOUND);
        double[] sums = noise(cells, stddev);
        for (L listener : listeners) {
            Part part = partOf.apply(listener);
            double weight = bound / Math.max(bound, part.length());
            for (int at = 0; at < part.cells.length; at++) {
                sums[part.cells[at]] += weight * part.amounts[at];
            }
        }
        return new Sum(sums, stddev);
    }

    static Failure tooFewListeners() {
        return new Failure(
                "the sample has too few listeners to tell what caps keep through the noise that protects them."
                        + " Give more listeners' events, or a larger --sample");
    }

    /** The greatest length that a noisy histogram shows many listeners to have. */
    private <L> double boundFor(List<L> listeners, Function<L, Part> partOf) {
        double stddev = multiplier / Math.sqrt(FOR_THE_BOUND);
        double[] counts = noise(BOUNDS, stddev);
        for (L listener : listeners) {
            double steps = Math.log(partOf.apply(listener).length()) / Math.log(BOUND_STEP);
            counts[(int) Math.clamp(Math.ceil(steps), 0, BOUNDS - 1)]++;
        }
        return IntStream.range(0, BOUNDS)
                .filter(step -> counts[step] > Math.max(LEAST_LISTENERS, SURELY_LISTENERS * stddev))
                .mapToDouble(step -> Math.pow(BOUND_STEP, step))
                .max()
                .orElseThrow(NoisySums::tooFewListeners);
    }

    private double[] noise(int cells, double stddev) {
        double[] noise = new double[cells];
        Arrays.setAll(noise, _ -> stddev * random.nextGaussian());
        return noise;
    }
}
