package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapAudit;
import hushcount.privacy.admission.CapRule.Fit;
import hushcount.privacy.admission.PlayHistory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RiseTest {
    private static final List<Rise> RISES = List.of(new Rise(5, 4), new Rise(40, 20));
    private static final Calibration FIRST_DAY =
            Calibration.of(CapChooser.firstDay(Parameters.DEFAULT)).withRises(RISES);

    @ParameterizedTest
    @EnumSource
    void noListenerPassesTheBudgetOverAllPeriodsAndSomeComeClose(Repeats repeats) {
        Caps caps = new Caps(24, 4, 0, repeats, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 20)));
        Calibration day = Calibration.of(Fixtures.plain(caps)).withRises(RISES);
        SplittableRandom random = new SplittableRandom(1);
        double largest = IntStream.range(0, 60)
                .mapToDouble(listener -> squaredShift(day, listener % 2 == 0 ? 12 : 300, random))
                .max()
                .orElseThrow();
        double allowed = caps.points() / Math.pow(day.scale(0), 2);
        assertThat(largest / allowed).isBetween(0.9, 1 + 1e-9);
    }

    /** Σ ‖Cx‖²/σ² over keys and periods, of a listener who plays without end, partly out of order. A copy audits each charge. */
    private static double squaredShift(Calibration day, int keys, SplittableRandom random) {
        Admission admission = new Admission(day);
        CapAudit audit = new CapAudit(day, 0);
        long account = 0;
        Additions additions = new Additions();
        int[][][] counts = new int[keys][RISES.size() + 1][MINUTES];
        PlayHistory[] histories = new PlayHistory[keys];
        Arrays.setAll(histories, _ -> new PlayHistory());
        int start = random.nextInt(45);
        int eventsAMinute = 1 + random.nextInt(8);
        for (int event = 0; event < 800; event++) {
            int minute = start + event / eventsAMinute + random.nextInt(3);
            int key = random.nextInt(keys);
            admission.setPlays(0, histories[key], minute, 0);
            if (additions.offer(admission, minute, random.nextLong(), 0) != 0) {
                account = audit.charge(account, audit.keyState(histories[key], minute, 0), minute);
                assertThat(CapAudit.isCoveredBy(account, admission.capStates[0]))
                        .isTrue();
                histories[key].add(minute);
                counts[key][Rise.periodAt(RISES, minute)][minute]++;
            }
        }
        double sum = 0;
        for (int[][] ofKey : counts) {
            for (int period = 0; period < ofKey.length; period++) {
                sum += Fixtures.squaredNorm(day.levelShares(), ofKey[period]) / Math.pow(day.scale(0, period), 2);
            }
        }
        return sum;
    }

    @Test
    void whatIsLeftOfTheAccountBuysMoreAfterEachRiseAndTheTalliesStayBoundedAndUnbiased() {
        SplittableRandom random = new SplittableRandom(2);
        int listeners = 300;
        double counted = 0;
        double refused = 0;
        for (int listener = 0; listener < listeners; listener++) {
            Admission admission = new Admission(FIRST_DAY);
            Additions additions = new Additions();
            long hash = random.nextLong();
            assertThat(firstPlays(admission, additions, 4, 100, hash, random)).isEqualTo(100);
            assertThat(firstPlays(admission, additions, 5, 160, hash, random)).isEqualTo(160);
            assertThat(firstPlays(admission, additions, 40, 8000, hash, random)).isEqualTo(100 * 20);
            assertThat(Arrays.stream(additions.tallies[0]).sum()).isEqualTo(12);
            assertThat(additions.sampledForDelays).isLessThanOrEqualTo(DelaySample.most(240));
            TallyRule last = new TallyRule(FIRST_DAY.likePeriod(2).parameters(), 0);
            counted += (double) (additions.tallies[0][40] * last.stride(0));
            refused += (double) (additions.tallies[1][40] * last.stride(1));
        }
        assertThat(counted / listeners).isCloseTo(2000, withinPercentage(3));
        assertThat(refused / listeners).isCloseTo(6000, withinPercentage(8));
    }

    private static int firstPlays(
            Admission admission, Additions additions, int minute, int plays, long hash, SplittableRandom random) {
        int counted = 0;
        for (int play = 0; play < plays; play++) {
            admission.keyStates[0] = 0;
            counted += additions.offer(admission, minute, random.nextLong(), hash) & 1;
        }
        return counted;
    }

    @Test
    void anEventThatWasRefusedBeforeARiseIsRefusedWhenItIsSentAgainAfterIt() {
        Admission admission = new Admission(FIRST_DAY);
        admission.setPlays(0, 6, 3);
        assertThat(admission.fit(4, 4, 0)).isEqualTo(Fit.PER_KEY);
        assertThat(admission.fit(50, 4, 0)).isEqualTo(Fit.PER_KEY);
        assertThat(admission.fit(50, 50, 0)).isEqualTo(Fit.FITS);

        firstPlays(admission, new Additions(), 4, 238, 0, new SplittableRandom(3));
        admission.setPlays(0, 1, 4);
        assertThat(admission.fit(4, 4, 0)).isEqualTo(Fit.POINTS);
        assertThat(admission.fit(50, 4, 0)).isEqualTo(Fit.POINTS);
        assertThat(admission.fit(50, 50, 0)).isEqualTo(Fit.FITS);
    }

    @Test
    void aRollupWithItsOwnPointsOrItsOwnTreeKeepsItsPointsAndItsNoise() {
        assertKeeps(10, new KeySpec(List.of("track"), 0.2, new RollupCaps(10, null, null)));
        RollupRule hourly = new RollupRule(List.of(), Map.of(), Publishing.HOURLY);
        assertKeeps(20, new KeySpec(List.of("track"), 0.2, new RollupCaps(20, 2, Repeats.SQUARED), hourly));
        // Its tree has no noise for a rise, so it must never take the day's points.
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new KeySpec(List.of("track"), 0.2, RollupCaps.NONE, hourly));
    }

    private static void assertKeeps(int points, KeySpec own) {
        Calibration frozen = Calibration.of(CapChooser.firstDay(Fixtures.plain(Caps.DEFAULT, own)));
        Calibration risen = frozen.withRises(RISES);
        Admission admission = new Admission(risen);
        int onRollup = 0;
        for (int play = 0; play < 300; play++) {
            Arrays.fill(admission.keyStates, 0);
            onRollup += (new Additions().offer(admission, 100, play, 0)
                            | admission.countOn(admission.standingAlone, 100, play))
                    >>> 1;
        }
        assertThat(onRollup).isEqualTo(points);
        assertThat(risen.stddev(1, 100)).isEqualTo(frozen.stddev(1, 100));
        assertThat(risen.stddev(0, 100)).isGreaterThan(Math.sqrt(20) * frozen.stddev(0, 100));
    }

    @Test
    void listingAllowsForEveryTimingOfTheRises() {
        int minute = 703;
        double tails = 0;
        double[] ways = {1, minute * 13, minute * (minute - 1) / 2.0 * 78};
        for (int rises = 0; rises < ways.length; rises++) {
            Calibration day = FIRST_DAY.withRises(RISES.subList(0, rises));
            long margin = day.threshold(0, minute)
                    - day.floor(0)
                    - day.capsAt(0, minute).perKey();
            tails += ways[rises] * Normal.tail((double) margin / day.stddev(0, minute));
        }
        assertThat(tails / Normal.tail(FIRST_DAY.anchorZ())).isBetween(0.6, 7.0 / 8);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 2, 6, 20})
    void theTotalOverDaysAllowsForAnyCapsThatMayRise(double epsilon) {
        Parameters settings = Parameters.DEFAULT.withEpsilon(epsilon);
        SamplerError allowed = CapChooser.largestSamplerError(settings);
        for (int factor : Rise.FACTORS) {
            for (int points : new int[] {48, 240, 64_000 / factor / 24 * 24}) {
                SelfSetting mayRise = SelfSetting.WITHOUT_HINTS.with(new Fitting(false, factor));
                SamplerError error = Budget.of(settings.withCaps(new Caps(points, 4, 0, Repeats.SPACED, mayRise)))
                        .samplerError();
                assertThat(error.sum()).isLessThanOrEqualTo(allowed.sum());
                assertThat(error.sumOfSquares()).isLessThanOrEqualTo(allowed.sumOfSquares());
            }
        }
    }

    @Test
    void capsCannotRiseFurtherThanTheSamplersReserveAllows() {
        Parameters mayRise = FIRST_DAY.parameters();
        assertThat(Budget.of(mayRise).samplerError().sumOfSquares())
                .isGreaterThan(SamplerError.ofKeys(240 * 250, FIRST_DAY.scale(0) * Math.sqrt(250), MINUTES)
                        .sumOfSquares());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Calibration.of(Parameters.DEFAULT).withRises(RISES));
    }
}
