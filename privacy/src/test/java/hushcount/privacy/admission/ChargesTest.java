package hushcount.privacy.admission;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fixtures;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.SelfSetting;
import hushcount.privacy.Tree;
import hushcount.privacy.admission.CapRule.Fit;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Charges against the norm that the tree's definition gives. */
class ChargesTest {
    private static final List<Double> SHARES =
            Calibration.of(Parameters.DEFAULT).levelShares();

    private final SplittableRandom random = new SplittableRandom(1);

    /** The last has negative inner products on several levels, and they do not rise with the level. */
    static Stream<List<Double>> shares() {
        return Stream.of(
                SHARES,
                Tree.bestShares(1),
                List.of(0.01, 0.05, 0.02, 0.3, 0.01, 0.5, 0.01, 0.02, 0.02, 0.02, 0.02, 0.02));
    }

    @ParameterizedTest
    @MethodSource("shares")
    void aChargeCoversWhatTheEventAddsEvenAmongOtherKeysPlaysAndLaterMinutes(List<Double> shares) {
        Charges charges = new Charges(shares);
        for (int trial = 0; trial < 3_000; trial++) {
            int[] counts = new int[MINUTES];
            PlayHistory seen = new PlayHistory();
            int minute = random.nextInt(MINUTES);
            for (int plays = random.nextInt(6); plays > 0; plays--) {
                int earlier = near(minute);
                counts[earlier]++;
                seen.add(random.nextInt(4) == 0 ? random.nextInt(earlier, MINUTES) : earlier);
            }
            for (int others = random.nextInt(3); others > 0; others--) {
                seen.add(random.nextInt(MINUTES));
            }
            int step = random.nextInt(Charges.PRICE_STEPS);

            assertThat(Charges.charge(charges.overlap(seen, minute), step) / 1000.0)
                    .isGreaterThanOrEqualTo(Math.pow(2, step / 4.0) * (added(shares, counts, minute) - 1e-9));
        }
    }

    @Test
    void aChargeIsExactButForRoundingAndTheClampAtZero() {
        Charges charges = new Charges(SHARES);
        for (int trial = 0; trial < 1_000; trial++) {
            int minute = random.nextInt(MINUTES);
            PlayHistory history = new PlayHistory();
            double exact = 1;
            for (int plays = random.nextInt(8); plays > 0; plays--) {
                int[] counts = new int[MINUTES];
                int earlier = Math.min(minute, near(minute));
                counts[earlier]++;
                history.add(earlier);
                exact += Math.max(0, added(SHARES, counts, minute) - 1);
            }

            assertThat(Charges.charge(charges.overlap(history, minute), 0) / 1000.0)
                    .isBetween(exact - 1e-9, exact + 0.002 * history.plays() + 1e-9);
        }
    }

    @Test
    void coarseningChangesNoChargeFromTheReferenceOnAndLowersNoneBefore() {
        Charges charges = new Charges(SHARES);
        for (int trial = 0; trial < 50_000; trial++) {
            int reference = random.nextInt(MINUTES);
            int play = Math.min(reference, near(reference));
            int coarse = PlayHistory.coarsened(play, reference);
            int later = random.nextInt(reference, MINUTES);
            int any = random.nextInt(MINUTES);

            assertThat(coarse).isBetween(play, reference);
            assertThat(charges.overlap(coarse, later)).isEqualTo(charges.overlap(play, later));
            assertThat(charges.overlap(coarse, any)).isGreaterThanOrEqualTo(charges.overlap(play, any));
            assertThat(PlayHistory.coarsened(coarse, later)).isEqualTo(PlayHistory.coarsened(play, later));
        }
    }

    @Test
    void aTreeOfOneLevelChargesTheSquare() {
        Charges daily = new Charges(List.of(1.0));
        PlayHistory history = new PlayHistory();
        long sum = 0;
        for (int plays = 1; plays <= 20; plays++) {
            sum += Charges.charge(daily.overlap(history, 0), 0);
            history.add(0);

            assertThat(sum).isEqualTo(1000L * plays * plays);
        }
    }

    @Test
    void aTreeOverHoursChargesByItsOwnLevels() {
        Charges hourly = new Charges(List.of(0.25, 0.25, 0.125, 0.125, 0.125, 0.125));

        assertThat(IntStream.of(23, 22, 20, 16, 15).map(hour -> hourly.overlap(hour, 23)))
                .containsExactly(1000, 750, 625, 500, 0);
    }

    @Test
    void aListenerWhoSpendsAllPointsOnPricedKeysStaysWithinTheNormAndNearIt() {
        Calibration calibration = Calibration.of(Fixtures.plain(new Caps(20_000, 100, 0, Repeats.EXACT)));
        Admission admission = new Admission(calibration);
        CapAudit audit = new CapAudit(calibration, 0);
        int keys = 12;
        int[][] counts = new int[keys][MINUTES];
        List<PlayHistory> histories =
                Stream.generate(PlayHistory::new).limit(keys).toList();
        long audited = 0;
        for (int minute = 0; minute < MINUTES; minute++) {
            int key = random.nextInt(keys);
            admission.setPlays(0, histories.get(key), minute, key);
            if (admission.fit(minute, minute, 0) == Fit.FITS) {
                admission.count(minute, 0, 0, new Additions());
                audited = audit.charge(audited, audit.keyState(histories.get(key), minute, key), minute);
                histories.get(key).add(minute);
                counts[key][minute]++;
            }
        }

        assertThat(IntStream.range(0, keys)
                        .mapToDouble(key ->
                                Math.pow(2, key / 4.0) * Fixtures.squaredNorm(calibration.levelShares(), counts[key]))
                        .sum())
                .isBetween(19_800.0, 20_000.0);
        assertThat(audited).isEqualTo(admission.capStates[0]);
    }

    /** The discount depends on the minute, so a resend in a later one must not get a better one. */
    @Test
    void underSelfSetCapsARepeatThatWasRefusedIsRefusedWhenItComesAgain() {
        Admission admission = new Admission(
                Calibration.of(Fixtures.plain(new Caps(8, 100, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS))));
        PlayHistory history = new PlayHistory();
        for (int play = 0; play < 2; play++) {
            admission.setPlays(0, history, 1023, 0);
            admission.count(1023, play, 0, new Additions());
            history.add(1023);
        }

        admission.setPlays(0, history, 1023, 0);
        assertThat(admission.fit(1023, 1023, 7)).isEqualTo(Fit.POINTS);
        admission.setPlays(0, history, 1024, 0);
        assertThat(admission.fit(1024, 1023, 7)).isEqualTo(Fit.POINTS);
        assertThat(admission.fit(1024, 1024, 8)).isEqualTo(Fit.FITS);
    }

    @Test
    void aPriceIsRefusedByARuleThatWouldIgnoreIt() {
        Admission admission = new Admission(Calibration.of(Fixtures.plain(new Caps(120, 4, 0, Repeats.SPACED))));

        assertThatIllegalArgumentException().isThrownBy(() -> admission.setPlays(0, new PlayHistory(), 0, 1));
    }

    /** A minute at any distance, on a logarithmic scale. */
    private int near(int minute) {
        int reach = 1 << random.nextInt(11);
        return Math.clamp(minute + random.nextInt(-reach, reach), 0, MINUTES - 1);
    }

    private static double added(List<Double> shares, int[] counts, int minute) {
        int[] after = counts.clone();
        after[minute]++;
        return Fixtures.squaredNorm(shares, after) - Fixtures.squaredNorm(shares, counts);
    }
}
