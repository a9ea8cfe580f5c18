package hushcount.privacy.adaptive;

import hushcount.privacy.Accountant;
import hushcount.privacy.Budget;
import hushcount.privacy.Normal;
import hushcount.privacy.Parameters;
import hushcount.privacy.SamplerError;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A differential privacy guarantee for one listener. */
public record Guarantee(double epsilon, double delta) {
    /** What one day adds to the total. */
    record Charge(double multiplier, SamplerError samplerError) {
        /** Self-set caps react to the day before, so they get the least noise and the largest error of any choice. */
        static Charge of(Parameters day) {
            if (!day.caps().selfSet()) {
                Budget budget = Budget.of(day);
                return new Charge(budget.multiplier(), budget.samplerError());
            }
            return new Charge(
                    Accountant.multiplier(day.epsilon(), Budget.GAUSSIAN_DELTA * day.delta()),
                    CapChooser.largestSamplerError(day));
        }
    }

    /**
     * What these days add up to for a listener who is active on all of them. The deltas add, and epsilon grows about as
     * the square root of the number of days at first, because Gaussian mechanisms compose into one.
     * This is the better of two bounds: one pays less for the sampler, and the other, of {@link GaussianDay}s, also holds past an epsilon of 30.
     */
    public static Guarantee ofDays(List<Parameters> days) {
        if (days.isEmpty()) {
            return new Guarantee(0, 0);
        }
        GaussianDay together = new GaussianDay(0, 0);
        double precision = 0;
        SamplerError samplerError = SamplerError.NONE;
        double plainSum = 0;
        double delta = 0;
        Map<Parameters, Charge> charges = new HashMap<>();
        for (Parameters parameters : days) {
            Charge charge = charges.computeIfAbsent(parameters, Charge::of);
            precision += 1 / (charge.multiplier * charge.multiplier);
            samplerError = samplerError.plus(charge.samplerError);
            together = together.plus(GaussianDay.of(charge, parameters.delta()));
            plainSum += parameters.epsilon();
            delta += parameters.delta();
        }
        double sigma = 1 / Math.sqrt(precision);
        double samplerEpsilon = samplerError.cost(plainSum, delta);
        double allowed = Budget.gaussianDelta(delta, samplerEpsilon);
        double epsilon =
                samplerEpsilon + Normal.least(0, plainSum, candidate -> Accountant.delta(sigma, candidate) <= allowed);
        boolean proven = SamplerError.tailIsCovered(epsilon, delta / days.size());
        return new Guarantee(
                Math.min(proven ? Math.min(plainSum, epsilon) : plainSum, together.epsilonAt(delta)), delta);
    }
}
