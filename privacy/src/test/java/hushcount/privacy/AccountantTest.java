package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.adaptive.Guarantee;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountantTest {
    /** Known answers from the tests of Google's differential-privacy library. */
    @ParameterizedTest
    @CsvSource({
        "10, 0.1, 0.008751768145810",
        "1, 1.0986122886681098, 0.10985556344445052",
        "2, 1.0986122886681098, 0.004159742234000802",
        "14, 1, 6.486452831e-47"
    })
    void agreesWithKnownAnswersInBothDirections(double sigma, double epsilon, double delta) {
        assertThat(Accountant.delta(sigma, epsilon)).isCloseTo(delta, withinPercentage(1e-6));
        assertThat(Accountant.multiplier(epsilon, delta)).isCloseTo(sigma, withinPercentage(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"0.01, 1e-14", "0.5, 0.1", "2, 1e-9", "20, 1e-14", "1e7, 1e-9", "1e12, 1e-9"})
    void multiplierIsTheLeastThatIsEnough(double epsilon, double delta) {
        double sigma = Accountant.multiplier(epsilon, delta);
        assertThat(Accountant.delta(sigma, epsilon)).isLessThanOrEqualTo(delta);
        assertThat(Accountant.delta(sigma * 0.999_999, epsilon)).isGreaterThan(delta);
    }

    @ParameterizedTest
    @CsvSource({"0.1, 1", "0.1, 256", "2, 144", "2, 8192", "2, 1000000", "20, 1", "20, 500000"})
    void theSamplersReserveCoversItsCostAtTheFinalScales(double epsilon, int points) {
        Parameters parameters = Parameters.DEFAULT.withEpsilon(epsilon).withCaps(new Caps(points, 4, 0));
        Budget budget = Budget.of(parameters);
        double cost = budget.samplerError().cost(epsilon, 1e-9);
        assertThat(cost).isPositive();
        assertThat(SamplerError.tailIsCovered(Parameters.MAX_PRODUCTION_EPSILON, 1e-13))
                .isTrue();
        assertThat(Accountant.delta(budget.multiplier(), epsilon - cost) * Math.exp(cost / 2))
                .isLessThanOrEqualTo(0.9e-9);
    }

    @Test
    void keysRollupsAndTalliesTogetherSpendExactlyTheBudget() {
        Parameters parameters = Fixtures.plain(
                        new Caps(100, 4, 0),
                        new KeySpec(List.of("track"), 0.2),
                        new KeySpec(List.of("region"), 0.1, new RollupCaps(900, 30, null)))
                .withEstimation(new Estimation(0.05, List.of("region")));
        Calibration calibration = Calibration.of(parameters);
        double[] spent = {100, 100, 900};
        for (int key = 0; key < spent.length; key++) {
            spent[key] /= Math.pow(calibration.scale(key), 2);
            for (int tally :
                    key == 1 ? List.of(Tallies.ALL_CAPPED) : List.of(Tallies.ALL_CAPPED, Tallies.GROUP_COUNTED)) {
                spent[key] += Math.pow(Tallies.NORM / calibration.scale(Tallies.indexOf(tally, key)), 2);
            }
            spent[key] += Math.pow(1 / calibration.scale(RefusedListeners.indexOf(key)), 2);
            spent[key] += Math.pow(1 / calibration.scale(RefusedListeners.indexOfGroups(key)), 2);
            spent[key] *= Math.pow(Budget.of(parameters).multiplier(), 2);
        }
        // Each pays for the delays in proportion to its share.
        double left = 1 - Delays.SHARE;
        assertThat(spent).containsExactly(new double[] {0.7 * left, 0.2 * left, 0.1 * left}, within(1e-12));
        assertThat(spentOnDelays(calibration, List.of(), List.of("US"))
                        * Math.pow(Budget.of(parameters).multiplier(), 2))
                .isCloseTo(Delays.SHARE, within(1e-12));
    }

    /** The squared shift of a listener whose 4 sampled events are in one minute, delay class and group. */
    @SafeVarargs
    private static double spentOnDelays(Calibration calibration, List<String>... groups) {
        double spent = 0;
        for (List<String> group : groups) {
            for (byte[] key : List.of(Delays.sampleKey(group), Delays.classKey(group, 3))) {
                spent += Math.pow(4 / calibration.scale(KeyCodec.keyIndex(key, 0)), 2);
                assertThat(calibration.floor(KeyCodec.keyIndex(key, 0))).isEqualTo(Long.MAX_VALUE);
            }
        }
        return spent;
    }

    @Test
    void theActivityIsPaidForFromTheSameBudget() {
        Parameters parameters = Fixtures.plain(Caps.DEFAULT);
        Calibration calibration = Calibration.of(parameters);
        double spent = 120 / Math.pow(calibration.scale(0), 2)
                + Activity.LEVELS / Math.pow(calibration.scale(Activity.KEY_INDEX), 2)
                + spentOnDelays(calibration, List.of());
        assertThat(1 / Math.sqrt(spent)).isCloseTo(Budget.of(parameters).multiplier(), within(1e-12));
        assertThat(calibration.floor(Activity.KEY_INDEX)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void daysComposeIntoOneGaussianMechanism() {
        assertThat(Guarantee.ofDays(List.of())).isEqualTo(new Guarantee(0, 0));
        assertThat(Guarantee.ofDays(List.of(Parameters.DEFAULT)).epsilon()).isBetween(1.999, 2.0);
        Guarantee month = Guarantee.ofDays(Collections.nCopies(30, Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed())));
        assertThat(month.delta()).isCloseTo(3e-8, within(1e-20));
        // SciPy gives 11.809 without the sampler's reserve.
        assertThat(month.epsilon()).isBetween(11.809, 11.82);
        assertThat(Guarantee.ofDays(Collections.nCopies(365, Parameters.DEFAULT))
                        .epsilon())
                .isBetween(55.0, 56.0);
    }

    /** At epsilon 0.1 the budget refuses the most points that the chooser knows. */
    @ParameterizedTest
    @CsvSource({"2, 11.86, 11.88", "0.1, 0.5, 0.9"})
    void theTotalOfSelfSetDaysHoldsWhateverCapsWereChosen(double epsilon, double least, double most) {
        Parameters settings = Parameters.DEFAULT.withEpsilon(epsilon);
        double total = Guarantee.ofDays(Collections.nCopies(30, settings)).epsilon();
        assertThat(total).isBetween(least, most);
        for (int points : new int[] {48, 190, 1000}) {
            Parameters chosen = settings.withCaps(new Caps(points, 4, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS));
            assertThat(Guarantee.ofDays(Collections.nCopies(30, chosen)).epsilon())
                    .isEqualTo(total);
        }
    }
}
