package hushcount.privacy;

import java.util.List;

/** A differential privacy guarantee for one listener. */
public record Guarantee(double epsilon, double delta) {
    /**
     * What these days add up to for a listener who is active on all of them. The deltas add, and epsilon grows about as
     * the square root of the number of days at first, because Gaussian mechanisms compose into one.
     */
    public static Guarantee ofDays(List<Parameters> days) {
        double precision = 0;
        double samplerEpsilon = 0;
        double plainSum = 0;
        double delta = 0;
        Budget budget = null;
        for (int day = 0; day < days.size(); day++) {
            Parameters parameters = days.get(day);
            if (budget == null || !parameters.equals(days.get(day - 1))) {
                budget = Budget.of(parameters);
            }
            precision += 1 / (budget.multiplier() * budget.multiplier());
            samplerEpsilon += budget.samplerEpsilon();
            plainSum += parameters.epsilon();
            delta += parameters.delta();
        }
        double sigma = 1 / Math.sqrt(precision);
        double allowed = Budget.gaussianDelta(delta, samplerEpsilon);
        double epsilon = Normal.least(0, plainSum, candidate -> Accountant.delta(sigma, candidate) <= allowed);
        return new Guarantee(Math.min(plainSum, epsilon + samplerEpsilon), delta);
    }
}
