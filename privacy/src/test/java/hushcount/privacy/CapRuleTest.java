package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.privacy.CapRule.Fit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        final CapRule rule;
        final Map<List<Integer>, Integer> states = new HashMap<>();
        final Map<List<Integer>, int[]> counts = new HashMap<>();
        long state;

        Listener(Parameters parameters) {
            calibration = Calibration.of(parameters);
            rule = new CapRule(calibration);
        }

        Fit play(int minute, int... keys) {
            int[] before = IntStream.range(0, keys.length)
                    .map(index -> states.getOrDefault(List.of(index, keys[index]), 0))
                    .toArray();
            Fit fit = rule.fit(state, before, minute);
            if (fit == Fit.FITS) {
                state = rule.charge(state, before, minute);
                for (int index = 0; index < keys.length; index++) {
                    states.put(List.of(index, keys[index]), rule.nextKeyState(before[index], minute));
                    counts.computeIfAbsent(List.of(index, keys[index]), _ -> new int[MINUTES])[minute]++;
                }
            }
            return fit;
        }

        double squaredNorm() {
            return counts.entrySet().stream()
                    .mapToDouble(key -> calibration
                                    .parameters()
                                    .keys()
                                    .get(key.getKey().getFirst())
                                    .share()
                            * Fixtures.squaredNorm(calibration.levelShares(), key.getValue()))
                    .sum();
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
    void aRollupsCostIsWeightedByItsShare() {
        Listener listener = new Listener(Fixtures.plain(new Caps(7, 9, 0), new KeySpec(List.of("track"), 0.25)));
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

    /** The sensitivity that the proof rests on, for bursts, gaps and minutes out of order. */
    @ParameterizedTest
    @EnumSource
    void noListenerPassesTheNormOrAnyCap(Repeats repeats) {
        SplittableRandom random = new SplittableRandom(7);
        double fullest = 0;
        for (int round = 0; round < 400; round++) {
            Caps caps = new Caps(random.nextInt(1, 300), random.nextInt(1, 32), random.nextInt(3) * 20, repeats);
            Parameters parameters = Fixtures.plain(caps, new KeySpec(List.of("track"), random.nextDouble(0.01, 0.9)));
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
                    assertThat(listener.squaredNorm()).isLessThanOrEqualTo(caps.points() + 1e-9);
                }
            }
            fullest = Math.max(fullest, listener.squaredNorm() / caps.points());
            listener.counts.forEach(
                    (key, counts) -> assertThat(Arrays.stream(counts).sum())
                            .isLessThanOrEqualTo(listener.calibration.mostOnOneKey(key.getFirst())));
            assertThat(Arrays.stream(byHour).max().orElseThrow())
                    .isLessThanOrEqualTo(caps.perHour() > 0 ? caps.perHour() : 300);
        }
        assertThat(fullest).isGreaterThan(0.99);
    }

    @Test
    void aListenerIsTalliedALimitedNumberOfTimesAndOnlyWithEstimates() {
        CapRule rule = new CapRule(Calibration.of(Parameters.DEFAULT.withCaps(new Caps(128, 4, 5))));
        assertThat((double) new SplittableRandom(1)
                        .longs(160_000)
                        .filter(bits -> rule.tallies(0, bits))
                        .count())
                .isCloseTo(10_000, within(400.0));
        long state = 0;
        int tallied = 0;
        int[] fresh = {0};
        for (int minute = 0; minute < MINUTES; minute++) {
            state = rule.fit(state, fresh, minute) == Fit.FITS ? rule.charge(state, fresh, minute) : state;
            if (rule.tallies(state, 0)) {
                state = rule.afterTally(state);
                tallied++;
            }
        }
        assertThat(tallied).isEqualTo(Tallies.PER_LISTENER);
        assertThat(new CapRule(Calibration.of(Fixtures.plain())).tallies(0, 0)).isFalse();
    }
}
