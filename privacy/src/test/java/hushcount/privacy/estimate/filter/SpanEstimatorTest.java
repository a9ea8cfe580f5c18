package hushcount.privacy.estimate.filter;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.Activity;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.TallyRule;
import hushcount.privacy.Tree;
import hushcount.privacy.estimate.Estimate;
import hushcount.privacy.estimate.Estimator;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.noise.Publisher;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The estimator's arithmetic, on tallies without noise. Everyone has a million events counted in each minute. */
class SpanEstimatorTest {
    private static final Calibration CALIBRATION = Calibration.of(Parameters.DEFAULT);
    private static final TallyRule RULE = new TallyRule(Parameters.DEFAULT, 0);
    private static final int MINUTE = 655;

    /** A quarter as many events are refused as counted until minute 320, and as many from then on. */
    private final Estimator ofAll =
            everyone(CALIBRATION, tallies(at -> 1e6 * at, at -> 0.25e6 * at + 0.75e6 * Math.max(0, at - 320)));

    private static Estimator everyone(Calibration calibration, Estimator.Published tallies) {
        return Estimators.ofEveryone(calibration, 0, 0, tallies, (_, _) -> 0);
    }

    /** From the counted and the refused events of the day's first so many minutes. */
    private static Estimator.Published tallies(IntToDoubleFunction counted, IntToDoubleFunction refused) {
        return (tier, minute) -> tier > 1
                ? 0
                : Math.round((tier == 0 ? counted : refused).applyAsDouble(minute + 1) / (double) RULE.stride(tier));
    }

    private static Waypoints waypoints(int minute, IntToLongFunction counts) {
        return Waypoints.of(Anchors.before(minute), counts::applyAsLong);
    }

    private static Estimate total(Estimator estimator, int minute, IntToLongFunction counts) {
        return estimator.total(minute, waypoints(minute, counts), counts.applyAsLong(minute));
    }

    /** A key that has 1,000 events counted in each of these minutes. */
    private static IntToLongFunction played(int from, int until) {
        return minute -> 1000L * (Math.clamp(minute + 1, from, until) - from);
    }

    @Test
    void aPeriodIsCutAtTheAnchorsWithinIt() {
        assertThat(Anchors.cuts(-1, 20)).containsExactly(-1, 20);
        assertThat(Anchors.cuts(-1, 63)).containsExactly(-1, 31, 63);
        assertThat(Anchors.cuts(31, 64)).containsExactly(31, 63, 64);
        assertThat(Anchors.cuts(30, 32)).containsExactly(30, 31, 32);
        assertThat(Anchors.cuts(40, 50)).containsExactly(40, 50);
    }

    @Test
    void eachSpanIsScaledByItsOwnRatio() {
        assertThat(total(ofAll, MINUTE, played(64, 128)).value()).isCloseTo(80_000, withinPercentage(1));
        assertThat(total(ofAll, MINUTE, played(400, 464)).value()).isCloseTo(128_000, withinPercentage(1));
        IntToLongFunction across = played(288, 352);
        assertThat(ofAll.change(299, MINUTE, across.applyAsLong(299), waypoints(MINUTE, across), 64_000)
                        .value())
                .isCloseTo(20 * 1250 + 32 * 2000, withinPercentage(1));
    }

    /** A plan's draft looks up no other minute. */
    @Test
    void theDaysRefusedShareComesFromOneAnchorAndOnlyIfItIsWellMeasured() {
        Estimator.Published tallies = tallies(at -> 1e6 * at, at -> 0.25e6 * at);
        Estimator.Published atOneMinute = (tier, minute) -> {
            assertThat(minute).isEqualTo(Activity.MINUTE);
            return tallies.tally(tier, minute);
        };
        assertThat(Estimators.ofEveryone(CALIBRATION, 0, 0, atOneMinute, atOneMinute)
                        .mostRefusedShare(Activity.MINUTE))
                .hasValueCloseTo(0.2, within(0.001));
        assertThat(everyone(CALIBRATION, tallies(at -> 100.0 * at, _ -> 0)).mostRefusedShare(Activity.MINUTE))
                .isEmpty();
    }

    @Test
    void aSpikeIsFollowedWithinTheMinute() {
        long quiet = total(ofAll, MINUTE, minute -> 2L * minute).value();
        assertThat(total(ofAll, MINUTE, minute -> 2L * minute + (minute == MINUTE ? 20_000 : 0))
                        .value())
                .isCloseTo(quiet + 40_000, withinPercentage(1));
    }

    @Test
    void refusalsInMinutesThatCountedNothingAreSpreadOverAllKeys() {
        Estimator flooded = everyone(CALIBRATION, tallies(at -> 1e6 * Math.min(at, 640), at -> at > 640 ? 1.6e8 : 0));
        for (int minute : new int[] {MINUTE, 671, 690, 900}) {
            assertThat(total(flooded, minute, played(0, 640)).value())
                    .as("at %d", minute)
                    .isCloseTo(800_000, withinPercentage(3));
        }
    }

    /** Under 10 points the refusals' tallies have 16 times the noise of the counted events. Here it is one standard deviation. */
    @Test
    void aBurstOfWhichNothingIsRefusedIsReadAsItsCount() {
        Calibration fewPoints = Calibration.of(Parameters.DEFAULT.withCaps(new Caps(10, 4, 0)));
        long noise = Math.round(fewPoints.stddev(Tallies.ALL_CAPPED, 863));
        long burst = 128 * noise;
        Estimator estimator = everyone(
                fewPoints,
                (tier, minute) -> tier == 0 && minute >= 839 ? burst : tier == 1 && minute > 863 ? noise : 0);
        for (int minute = 839; minute < MINUTES; minute++) {
            Estimate estimate = total(estimator, minute, at -> at >= 839 ? burst : 0);
            assertThat(estimate.withheld()).as("at %d", minute).isFalse();
            assertThat(estimate.value()).as("at %d", minute).isCloseTo(burst, withinPercentage(1));
        }
    }

    @Test
    void aLargeGroupHasItsOwnRatiosAndASmallOneEveryones() {
        assertThat(total(ofAll.ofGroup(tallies(at -> 5e5 * at, at -> 1e6 * at)), MINUTE, played(64, 128))
                        .value())
                .isCloseTo(192_000, withinPercentage(2));
        assertThat(total(ofAll.ofGroup(tallies(at -> 3.0 * at, _ -> -9000)), MINUTE, played(64, 128))
                        .value())
                .isCloseTo(80_000, withinPercentage(3));
    }

    @Test
    void aKeyThatWasHiddenMayHaveBeenPlayedJustBeforeItWasListed() {
        IntToLongFunction late = played(560, 600);
        Estimate estimate = ofAll.total(
                MINUTE, Waypoints.of(Anchors.before(MINUTE), at -> at < 600 ? null : late.applyAsLong(at)), 40_000);
        assertThat(80_000L).isBetween(estimate.low(Interval.ofRow(0, 0)), estimate.high());
    }

    @Test
    void withoutNoiseOrRefusalsTheEstimateIsTheCount() {
        Estimator exact =
                everyone(Calibration.of(Parameters.DEFAULT.withEpsilon(1e7)), tallies(at -> at / 3.0, _ -> 0));
        SplittableRandom random = new SplittableRandom(1);
        for (double pace : new double[] {0, 0.01, 3, 1e9}) {
            long[] counts = Fixtures.roughSeries(random, pace, 0);
            for (int minute = 0; minute < MINUTES; minute++) {
                assertThat(total(exact, minute, at -> counts[at]).value()).isEqualTo(counts[minute]);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {31, 100, MINUTE, 1023, 1439})
    void theFilterTakesNoiseOutOfASteadyKeyAndStatesWhatIsLeft(int minute) {
        Estimator uncapped = everyone(CALIBRATION, tallies(at -> 1e6 * at, _ -> 0));
        Publisher publisher = Fixtures.publisher(CALIBRATION);
        int keys = 2000;
        long raw = 1200;
        double ofCounts = 0;
        double ofEstimates = 0;
        double stated = 0;
        for (int key = 0; key < keys; key++) {
            long[] noise = Fixtures.noise(publisher, Fixtures.key(key));
            Estimate estimate = total(uncapped, minute, at -> raw * (at + 1) / (minute + 1) + noise[at]);
            ofCounts += Math.pow((double) noise[minute], 2);
            ofEstimates += Math.pow((double) (estimate.value() - raw), 2);
            stated += estimate.variance();
        }
        assertThat(ofEstimates).isLessThanOrEqualTo(ofCounts);
        assertThat(ofEstimates / stated).isBetween(0.5, 1.1);
    }

    @Test
    void aSumOfPiecesHasTheVarianceThatTheTreeGives() {
        int[] cuts = Anchors.cuts(100, 700);
        double[] weights = new SplittableRandom(1).doubles(cuts.length - 1).toArray();
        double[] ofCuts = new double[cuts.length];
        Arrays.setAll(ofCuts, i -> (i == 0 ? 0 : weights[i - 1]) - (i == weights.length ? 0 : weights[i]));
        double variance = 0;
        for (int i = 0; i < cuts.length; i++) {
            for (int j = 0; j < cuts.length; j++) {
                variance += ofCuts[i] * ofCuts[j] * Tree.covariance(CALIBRATION.levelShares(), cuts[i], cuts[j]);
            }
        }
        assertThat(AnchorNoise.of(CALIBRATION.levelShares()).variance(cuts, weights))
                .isCloseTo(variance, within(1e-9));
    }

    @Test
    void talliesAreReadOnlyAtTheMinutesThatAreAskedFor() {
        Set<Integer> read = new HashSet<>();
        Estimator.Published tallies = (tier, minute) -> {
            read.add(minute);
            return tier > 1 ? 0 : 100_000L * (minute + 1);
        };
        for (int minute = 1; minute < MINUTES; minute += 3) {
            for (int since : new int[] {minute / 10, minute * 2 / 3, minute - 1}) {
                read.clear();
                Estimator estimator = Estimators.ofEveryone(CALIBRATION, 0, 0, tallies, tallies)
                        .ofGroup(tallies);
                total(estimator, minute, played(0, MINUTES));
                assertThat(Estimators.tallyMinutes(CALIBRATION, minute)).containsAll(read);
                estimator.change(since, minute, 0, Waypoints.NONE, 1000);
                assertThat(IntStream.of(since, minute).flatMap(at -> Estimators.tallyMinutes(CALIBRATION, at)))
                        .containsAll(read);
            }
        }
    }

    /** Small audiences' tallies are mostly noise, and so fall, go negative and contradict each other. */
    @Test
    void anyTalliesGiveAnIntervalAroundTheValue() {
        SplittableRandom random = new SplittableRandom(1);
        for (int day = 0; day < 300; day++) {
            Estimator estimator = Estimators.ofEveryone(CALIBRATION, 0, 0, rough(random), rough(random));
            estimator = day % 2 == 0 ? estimator : estimator.ofGroup(rough(random));
            Estimator.Published key = rough(random);
            for (int read = 0; read < 20; read++) {
                int minute = random.nextInt(1, MINUTES);
                int since = random.nextInt(-1, minute);
                Estimate estimate = estimator.change(
                        since,
                        minute,
                        since < 0 ? 0 : key.tally(0, since),
                        waypoints(minute, at -> key.tally(0, at)),
                        key.tally(0, minute));
                assertThat(estimate.toString()).doesNotContain("NaN", "Infinity");
                assertThat(estimate.refusedPercent()).isBetween(0L, 100L);
                if (!estimate.withheld()) {
                    assertThat(estimate.value()).isBetween(estimate.low(Interval.ofRow(0, 0)), estimate.high());
                }
            }
        }
    }

    /** Each series has a size, a noise and hours of its own. */
    private static Estimator.Published rough(SplittableRandom random) {
        long[][] series = new long[16][];
        Arrays.setAll(series, _ -> {
            long[] all = Fixtures.roughSeries(random, random.nextInt(3) * Math.pow(10, random.nextInt(6)), 0);
            int from = random.nextInt(2) * random.nextInt(MINUTES);
            int until = random.nextInt(from, MINUTES);
            long noise = 1 + random.nextInt(2) * 10_000L;
            return IntStream.range(0, MINUTES)
                    .mapToLong(minute ->
                            all[Math.clamp(minute, from, until)] - all[from] + random.nextLong(1 - noise, noise))
                    .toArray();
        });
        return (position, minute) -> series[position][minute];
    }
}
