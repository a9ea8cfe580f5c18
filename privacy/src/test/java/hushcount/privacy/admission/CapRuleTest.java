package hushcount.privacy.admission;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Activity;
import hushcount.privacy.Additions;
import hushcount.privacy.Budget;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Delays;
import hushcount.privacy.Estimation;
import hushcount.privacy.Fixtures;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.RollupCaps;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.admission.CapRule.Fit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class CapRuleTest {
    /** What a ledger keeps of one listener, with the counts that it lets through. */
    private static final class Listener {
        final Calibration calibration;
        final Admission admission;
        final SplittableRandom ids = new SplittableRandom(1);
        final Additions additions = new Additions();
        final Map<List<Integer>, Integer> states = new HashMap<>();
        final Map<List<Integer>, int[]> counts = new HashMap<>();

        Listener(Parameters parameters) {
            calibration = Calibration.of(parameters);
            admission = new Admission(calibration);
        }

        Fit play(int minute, int... keys) {
            Arrays.setAll(admission.keyStates, index -> states.getOrDefault(List.of(index, keys[index]), 0));
            long fingerprint = ids.nextLong();
            Fit fit = admission.fit(minute, minute, fingerprint);
            int countedKeys = additions.offer(admission, minute, fingerprint, 0);
            for (int index = 0; index < keys.length; index++) {
                states.put(List.of(index, keys[index]), admission.keyStates[index]);
                counts.computeIfAbsent(List.of(index, keys[index]), _ -> new int[MINUTES])[minute] +=
                        countedKeys >>> index & 1;
            }
            return fit;
        }

        /** Each level of the activity, as often as the listener has added to it. */
        IntStream levels() {
            return IntStream.range(0, Activity.LEVELS)
                    .flatMap(level -> IntStream.generate(() -> level)
                            .limit(Arrays.stream(additions.activity[level]).sum()));
        }

        int counted(int keyIndex, int key) {
            return Arrays.stream(Objects.requireNonNull(counts.get(List.of(keyIndex, key))))
                    .sum();
        }

        /** The squared norm in units of the noise, as a share of what the budget allows the keys. */
        double shareOfBudgetSpent() {
            double squares = counts.entrySet().stream()
                    .mapToDouble(key -> Fixtures.squaredNorm(calibration.levelShares(), key.getValue())
                            / Math.pow(calibration.scale(key.getKey().getFirst()), 2))
                    .sum();
            Parameters parameters = calibration.parameters();
            return squares
                    * Math.pow(Budget.of(parameters).multiplier(), 2)
                    / (1
                            - parameters.estimation().share()
                            - (parameters.versions().measuresDelays() ? Delays.SHARE : 0)
                            - (parameters.caps().selfSet() ? Activity.SHARE : 0));
        }
    }

    @ParameterizedTest
    @EnumSource
    void eventsOnAKeyInOneMinuteCostTheirSquare(Repeats repeats) {
        Listener listener = new Listener(Fixtures.plain(new Caps(14, 3, 0, repeats)));
        assertThat(IntStream.of(1, 1, 1, 1, 2, 2, 2, 3, 4).mapToObj(key -> listener.play(600, key)))
                .containsExactly(
                        Fit.FITS,
                        Fit.FITS,
                        Fit.FITS,
                        Fit.PER_KEY,
                        Fit.FITS,
                        Fit.FITS,
                        Fit.POINTS,
                        Fit.FITS,
                        Fit.POINTS);
    }

    @ParameterizedTest
    @CsvSource({"SQUARED, 2", "SPACED, 4"})
    void onlySpacedRepeatsCostLessHoursApart(Repeats repeats, int counted) {
        Listener listener = new Listener(Fixtures.plain(new Caps(8, 4, 0, repeats)));
        assertThat(IntStream.of(100, 400, 700, 1100).filter(minute -> listener.play(minute, 1) == Fit.FITS))
                .hasSize(counted);
    }

    @Test
    void aRollupCapsOnlyItselfAndSeesOnlyWhatTheMainKeyCounted() {
        Listener listener = new Listener(Fixtures.plain(
                new Caps(12, 1, 0),
                new KeySpec(List.of("artist"), 0.2, new RollupCaps(10, 3, null)),
                new KeySpec(List.of("label"), 0.2, new RollupCaps(1000, 1000, null))));
        assertThat(IntStream.range(0, 12).mapToObj(track -> listener.play(0, track, track / 6, 0)))
                .containsOnly(Fit.FITS);
        assertThat(listener.play(0, 12, 2, 0)).isEqualTo(Fit.POINTS);
        assertThat(List.of(
                        listener.counted(1, 0), listener.counted(1, 1), listener.counted(1, 2), listener.counted(2, 0)))
                .containsExactly(3, 1, 0, 12);
    }

    @Test
    void underTheFirstRuleARollupsCostIsWeightedByItsShare() {
        Listener listener = new Listener(Fixtures.plain(new Caps(7, 9, 0), new KeySpec(List.of("track"), 0.25))
                .withVersions(RuleVersions.FIRST));
        // Four keys under one rollup key cost 0.75·4 + 0.25·16, which is all 7 points.
        assertThat(IntStream.range(0, 4).mapToObj(key -> listener.play(0, key, 0)))
                .containsOnly(Fit.FITS);
        assertThat(listener.play(0, 9, 9)).isEqualTo(Fit.POINTS);
    }

    @Test
    void anEarlyEventDoesNotResetTheHourBeforeIt() {
        Listener listener = new Listener(Fixtures.plain(new Caps(100, 100, 2)));
        assertThat(IntStream.of(119, 121, 119, 119, 120, 120, 300, 299, 180)
                        .mapToObj(minute -> listener.play(minute, 1)))
                .containsExactly(
                        Fit.FITS,
                        Fit.FITS,
                        Fit.FITS,
                        Fit.PER_HOUR,
                        Fit.FITS,
                        Fit.PER_HOUR,
                        Fit.FITS,
                        Fit.FITS,
                        Fit.PER_HOUR);
    }

    @Test
    void theLargestCapsDoNotOverflow() {
        CapRule rule = new CapRule(Calibration.of(
                Fixtures.plain().withEpsilon(1e7).withCaps(new Caps(Caps.MAX_POINTS, 1, Caps.MAX_PER_HOUR))));
        int[] fresh = {0};
        long state = 0;
        for (int event = 0; event < 24 * Caps.MAX_PER_HOUR; event++) {
            int minute = event / Caps.MAX_PER_HOUR * 60;
            assertThat(rule.fit(state, fresh, minute)).isEqualTo(Fit.FITS);
            state = rule.charge(state, fresh, minute);
        }
        assertThat(rule.fit(state, fresh, 1439)).isEqualTo(Fit.PER_HOUR);
        Listener looping = new Listener(
                Fixtures.plain().withEpsilon(1e7).withCaps(new Caps(Caps.MAX_POINTS, Caps.MAX_PER_KEY, 0)));
        assertThat(IntStream.range(0, 1100).filter(_ -> looping.play(0, 1) == Fit.FITS))
                .hasSize(1000);
    }

    @Test
    void aListenerReachesEachLevelOfActivityOnceAndOnlyUnderSelfSetCaps() {
        Listener paced = new Listener(Fixtures.plain(Caps.DEFAULT));
        Listener fixed = new Listener(Fixtures.plain(Caps.DEFAULT.fixed()));
        IntStream.range(0, 100).forEach(key -> List.of(paced, fixed).forEach(listener -> listener.play(1400, key)));
        assertThat(paced.levels()).containsExactly(0, 1, 2, 3, 4);
        assertThat(fixed.levels()).isEmpty();
        for (int event = 0; event < 1_200_000; event++) {
            paced.admission.setPlays(0, 3, MINUTES - 1);
            paced.additions.offer(paced.admission, event % MINUTES, paced.ids.nextLong(), 0);
        }
        assertThat(paced.levels())
                .containsExactlyElementsOf(
                        IntStream.range(0, Activity.LEVELS).boxed().toList());
    }

    /** The sensitivity that the proof rests on, for bursts, gaps and minutes out of order. */
    @ParameterizedTest
    @EnumSource
    void noListenerPassesTheNormOrAnyCap(Repeats repeats) {
        SplittableRandom random = new SplittableRandom(7);
        double fullest = 0;
        for (int round = 0; round < 600; round++) {
            Caps caps = new Caps(random.nextInt(1, 300), random.nextInt(1, 32), random.nextInt(3) * 20, repeats);
            if (caps.perHour() == 0 && round % 5 < 3) {
                caps = new Caps(caps.points(), caps.perKey(), 0, repeats, SelfSetting.WITHOUT_HINTS);
            }
            boolean first = round % 3 == 0;
            RollupCaps own = round % 3 == 2
                    ? new RollupCaps(
                            random.nextInt(1, 300),
                            random.nextInt(1, 32),
                            random.nextBoolean() ? Repeats.SPACED : Repeats.SQUARED)
                    : RollupCaps.NONE;
            Parameters parameters = Fixtures.plain(
                            caps, new KeySpec(List.of("track"), random.nextDouble(0.01, 0.9), own))
                    .withVersions(first ? RuleVersions.FIRST : RuleVersions.NEWEST);
            Listener listener = new Listener(
                    round % 2 == 0 ? parameters : parameters.withEstimation(new Estimation(0.01, List.of())));
            int keys = random.nextInt(1, 12);
            int gap = 1 << random.nextInt(9);
            int[] byHour = new int[24];
            for (int event = 0, minute = random.nextInt(MINUTES); event < 300; event++) {
                minute = Math.floorMod(minute + random.nextInt(-gap / 4, gap), MINUTES);
                int key = random.nextInt(keys);
                byHour[minute / 60] += listener.play(minute, key, key / 2) == Fit.FITS ? 1 : 0;
                if (event % 60 == 59) {
                    assertThat(listener.shareOfBudgetSpent()).isLessThanOrEqualTo(1 + 1e-11);
                }
            }
            fullest = Math.max(fullest, listener.shareOfBudgetSpent());
            listener.counts.forEach(
                    (key, counts) -> assertThat(Arrays.stream(counts).sum())
                            .isLessThanOrEqualTo(listener.calibration.mostOnOneKey(key.getFirst())));
            assertThat(Arrays.stream(byHour).max().orElseThrow())
                    .isLessThanOrEqualTo(caps.perHour() > 0 ? caps.perHour() : 300);
        }
        assertThat(fullest).isGreaterThan(0.99);
    }
}
