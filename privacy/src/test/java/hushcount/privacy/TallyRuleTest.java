package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TallyRuleTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** By tier, what one listener adds who plays in one minute, and repeats a key with this chance. */
    private long[] tallies(Admission admission, int events, double repeats, LongSupplier fingerprints) {
        long[] tallies = new long[TallyRule.tiers(RuleVersions.NEWEST)];
        long hash = random.nextLong();
        Admission.Sink sink = new Admission.Sink() {
            @Override
            public void tally(int keyIndex, int tier) {
                tallies[tier]++;
            }

            @Override
            public void reach(int level) {}

            @Override
            public void sampleDelay() {}
        };
        Arrays.fill(admission.capStates, 0);
        for (int event = 0; event < events; event++) {
            admission.keyStates[0] = event > 0 && random.nextDouble() < repeats ? admission.keyStates[0] : 0;
            if (admission.fit(0, 0, 0) == CapRule.Fit.FITS) {
                admission.count(0, fingerprints.getAsLong(), hash, sink);
            } else {
                admission.sampleRefusal(0, fingerprints.getAsLong(), sink);
            }
        }
        return tallies;
    }

    /** Events of one minute have the largest norm, and a fingerprint of 0 is in every sample. */
    @ParameterizedTest
    @ValueSource(ints = {1, 11, 12, 13, 120, 121, 5000})
    void noListenerPassesTheNorm(int points) {
        Admission admission = new Admission(Calibration.of(Parameters.DEFAULT.withCaps(new Caps(points, 4, 0))));
        for (int listener = 0; listener < 300; listener++) {
            long[] tallies = tallies(admission, points + 200, listener % 3 * 0.2, () -> 0);
            assertThat(Arrays.stream(tallies).map(each -> each * each).sum()).isBetween(848L, 1024L);
            assertThat(Arrays.stream(tallies).sum()).isLessThanOrEqualTo(TallyRule.mostSampled(RuleVersions.NEWEST));
        }
    }

    /** With a cap of 1 on each key, every counted event fills it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 11, 12, 13, 120, 121, 5000})
    void norDoesOneWhoseEveryEventFillsAKey(int points) {
        Admission admission = new Admission(Calibration.of(Parameters.DEFAULT.withCaps(new Caps(points, 1, 0))));
        for (int listener = 0; listener < 300; listener++) {
            long[] tallies = tallies(admission, points + 200, 0, () -> 0);
            assertThat(tallies[TallyRule.FILLING_TIER]).isLessThanOrEqualTo(5);
            assertThat(Arrays.stream(tallies).map(each -> each * each).sum()).isBetween(848L, 1024L);
            assertThat(Arrays.stream(tallies).sum()).isLessThanOrEqualTo(TallyRule.mostSampled(RuleVersions.NEWEST));
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 3, 0", "4, 4, 1", "4, 30, 1", "3, 30, 0"})
    void theFillingTierCountsEachKeyThatIsPlayedUpToItsCapOnce(int version, int plays, int filled) {
        Parameters parameters =
                Parameters.DEFAULT.withCaps(new Caps(120, 4, 0)).withVersions(new RuleVersions(3, version));
        Admission admission = new Admission(Calibration.of(parameters));
        int listeners = 100_000;
        long sampled = 0;
        for (int listener = 0; listener < listeners; listener++) {
            sampled += tallies(admission, plays, 1, random::nextLong)[TallyRule.FILLING_TIER];
        }
        long stride = new TallyRule(parameters, 0).stride(TallyRule.COUNTED_TIER);
        assertThat((double) sampled * stride / listeners).isCloseTo(filled, withinPercentage(6));
    }

    @Test
    void theFirstVersionTalliesThirtyTwoEventsInAll() {
        Admission admission =
                new Admission(Calibration.of(Parameters.DEFAULT.withCaps(new Caps(20, 4, 0)), RuleVersions.FIRST));
        assertThat(tallies(admission, 500, 0, () -> 0)).containsExactly(20, 12, 0, 0, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 600, 3240, 30_000})
    void tiersTimesStridesAddUpToTheEventsOfAnyListener(int events) {
        Parameters parameters = Parameters.DEFAULT.withCaps(new Caps(120, 4, 0));
        Admission admission = new Admission(Calibration.of(parameters));
        TallyRule rule = new TallyRule(parameters, 0);
        int listeners = Math.max(1000, 1_000_000 / events);
        long total = 0;
        for (int listener = 0; listener < listeners; listener++) {
            long[] tallies = tallies(admission, events, 0.2, random::nextLong);
            total += IntStream.range(0, rule.tiers())
                    .mapToLong(tier -> tallies[tier] * rule.stride(tier))
                    .sum();
        }
        assertThat((double) total / listeners).isCloseTo(events, withinPercentage(4));
    }

    @Test
    void nothingIsTalliedWithoutEstimates() {
        assertThat(tallies(new Admission(Calibration.of(Fixtures.plain())), 500, 0, () -> 0))
                .containsOnly(0);
        assertThat(tallies(new Admission(Calibration.of(Fixtures.plain(Caps.DEFAULT))), 500, 0, () -> 0))
                .containsOnly(0);
    }
}
