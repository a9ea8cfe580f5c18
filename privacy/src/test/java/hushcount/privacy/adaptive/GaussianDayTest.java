package hushcount.privacy.adaptive;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Accountant;
import hushcount.privacy.Budget;
import hushcount.privacy.Parameters;
import hushcount.privacy.WatchList;
import hushcount.privacy.SamplerError;
import java.util.Collections;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GaussianDayTest {
    /** The proof takes a randomized response of epsilon a for a Gaussian step. Their curves meet at the former's one corner. */
    @Test
    void aGaussianStepTellsAtLeastAsMuchAsOneKeysRounding() {
        for (double a = 1e-3; a < 10; a *= 1.1) {
            double shift = new SamplerError(a, a * a).shift() / 2;
            assertThat(Accountant.delta(1 / shift, 0)).isGreaterThanOrEqualTo(Math.tanh(a / 2));
        }
    }

    @Test
    void theTotalIsNeverBelowThatOfIdealNoiseAndCloseToIt() {
        SplittableRandom random = new SplittableRandom(68);
        for (int trial = 0; trial < 40; trial++) {
            Parameters day = Parameters.DEFAULT.withEpsilon(random.nextDouble(1, 20));
            int days = random.nextInt(1, 1000);
            Guarantee total = Guarantee.ofDays(Collections.nCopies(days, day));
            double idealSigma =
                    Accountant.multiplier(day.epsilon(), Budget.GAUSSIAN_DELTA * day.delta()) / Math.sqrt(days);
            assertThat(Accountant.delta(idealSigma, total.epsilon())).isLessThan(total.delta());
            assertThat(Accountant.delta(idealSigma, 0.95 * total.epsilon())).isGreaterThan(total.delta());
        }
    }

    @Test
    void aDayWithoutNoiseHasOnlyThePlainSum() {
        Parameters exact = Parameters.DEFAULT.withEpsilon(Parameters.EXACT_EPSILON);
        assertThat(GaussianDay.of(exact).squaredShift()).isInfinite();
        assertThat(Guarantee.ofDays(Collections.nCopies(3, exact)).epsilon()).isGreaterThan(Parameters.EXACT_EPSILON);
    }

    @Test
    void theLargestDailyEpsilonUsesNearlyAllOfAnAllowance() {
        Allowance month = new Allowance(8, 30, 1e-9);
        PossiblePlans usual = new PossiblePlans(Parameters.DEFAULT, WatchList.DEFAULT);
        assertThat(month.sustains(usual)).isFalse();
        PossiblePlans fitted = usual.withEpsilon(month.largestEpsilonFor(usual).orElseThrow());
        assertThat(fitted.guaranteeOf(30).epsilon()).isBetween(7.8, 8.0);
        assertThat(new Allowance(0.01, 366, 1e-9).largestEpsilonFor(usual))
                .isEmpty();
    }
}
