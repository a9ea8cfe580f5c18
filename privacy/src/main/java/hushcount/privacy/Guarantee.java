package hushcount.privacy;

import java.util.List;

/** A differential privacy guarantee for one listener. */
public record Guarantee(double epsilon, double delta) {
    /**
     * What these days add up to for a listener who is active on all of them. The deltas add, and epsilon grows about as
     * the square root of the number of days at first, because Gaussian mechanisms compose into one. Past an epsilon of about 30 the proof gives only the plain sum.
     */
    public static Guarantee ofDays(List<Parameters> days) {
        double precision = 0;
        SamplerError samplerError = SamplerError.NONE;
        double plainSum = 0;
        double delta = 0;
        Budget budget = null;
        for (int day = 0; day < days.size(); day++) {
            Parameters parameters = days.get(day);
            if (budget == null || !parameters.equals(days.get(day - 1))) {
                budget = Budget.of(parameters);
            }
            precision += 1 / (budget.multiplier() * budget.multiplier());
            samplerError = samplerError.plus(budget.samplerError());
            plainSum += parameters.epsilon();
            delta += parameters.delta();
        }
        double sigma = 1 / Math.sqrt(precision);
        double samplerEpsilon = days.isEmpty() ? 0 : samplerError.cost(plainSum, delta);
        double allowed = Budget.gaussianDelta(delta, samplerEpsilon);
        double epsilon =
                samplerEpsilon + Normal.least(0, plainSum, candidate -> Accountant.delta(sigma, candidate) <= allowed);
        boolean proven = SamplerError.tailIsCovered(epsilon, delta / days.size());
        return new Guarantee(proven ? Math.min(plainSum, epsilon) : plainSum, delta);
    }
}
