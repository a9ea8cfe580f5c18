package hushcount.privacy.admission;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Activity;
import hushcount.privacy.Additions;
import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Fixtures;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Parameters;
import hushcount.privacy.admission.CapRule.Fit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacingTest {
    private static final int LISTENERS = 200;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Additions additions = new Additions();

    /** Plays a new track, which is the listener's second on its key of any rollup. Returns the keys that count it. */
    private int play(Admission admission, int minute, long id) {
        for (int key = 0; key < admission.keyStates.length; key++) {
            admission.setPlays(key, key == 0 ? 0 : 1, key == 0 ? 0 : minute);
        }
        return additions.offer(admission, minute, id, 0);
    }

    /** By hour, one key's mean counted events of listeners who play steadily from an hour until midnight. */
    private double[] countedByHour(Parameters parameters, int keyIndex, int firstHour, int eventsInHour) {
        Admission admission = new Admission(Calibration.of(parameters));
        double[] counted = new double[24];
        for (int listener = 0; listener < LISTENERS; listener++) {
            Arrays.fill(admission.capStates, 0);
            for (int event = firstHour * eventsInHour; event < 24 * eventsInHour; event++) {
                int minute = 60 * event / eventsInHour;
                counted[minute / 60] +=
                        (double) (play(admission, minute, random.nextLong()) >>> keyIndex & 1) / LISTENERS;
            }
        }
        return counted;
    }

    @ParameterizedTest
    @CsvSource({"0, 135", "0, 2000", "9, 135", "0, 30", "0, 12"})
    void aHeavyListenerCountsUntilMidnightAndSpendsNearlyAllPoints(int firstHour, int eventsInHour) {
        double[] paced = countedByHour(Parameters.DEFAULT, 0, firstHour, eventsInHour);
        double[] fixed = countedByHour(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()), 0, firstHour, eventsInHour);

        assertThat(fixed[22]).isZero();
        assertThat(paced[22]).isGreaterThan(Math.max(1, paced[firstHour + 11] / 2));
        assertThat(Arrays.stream(paced).sum()).isBetween(115.0, 120.001);
    }

    @Test
    void aRollupThatTakesTheMainKeysPointsIsPacedByItsOwnDemand() {
        Parameters parameters = Fixtures.plain(Caps.DEFAULT, new KeySpec(List.of("artist"), 0.2));
        assertThat(Arrays.stream(countedByHour(parameters, 0, 0, 4)).sum()).isGreaterThan(95.9);
        assertThat(countedByHour(parameters, 1, 0, 4)[22]).isGreaterThan(0.3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 720, 1300})
    void neitherABurstOfFortyNorHoursOfOrdinaryListeningAreThinned(int start) {
        Admission burst = new Admission(Calibration.of(Parameters.DEFAULT));
        Admission steady = new Admission(Calibration.of(Parameters.DEFAULT));
        assertThat(IntStream.range(0, 40).map(_ -> play(burst, start, random.nextLong())))
                .containsOnly(1);
        assertThat(IntStream.range(0, 70)
                        .map(event -> play(steady, Math.min(start + 3 * event, MINUTES - 1), random.nextLong())))
                .containsOnly(1);
    }

    @Test
    void aThinnedEventStaysThinnedWheneverItIsSentAgain() {
        Admission admission = new Admission(Calibration.of(Parameters.DEFAULT));
        long[] thinned =
                random.longs(500).filter(id -> play(admission, 100, id) == 0).toArray();

        assertThat(CapRule.spent(admission.capStates[0])).isLessThan(100_000);
        assertThat(Arrays.stream(thinned).mapToObj(id -> admission.fit(MINUTES - 1, 100, id)))
                .containsOnly(Fit.POINTS);
    }

    @Test
    void theRememberedEventsGiveTheDemandOfAll() {
        Admission admission = new Admission(Calibration.of(Parameters.DEFAULT));
        for (int listener = 0; listener < LISTENERS; listener++) {
            Arrays.fill(admission.capStates, 0);
            IntStream.range(0, 2 * MINUTES).forEach(event -> play(admission, event / 2, random.nextLong()));
        }

        int below = Activity.levelsOf(2 * MINUTES) - 1;
        assertThat(Arrays.stream(additions.activity[below]).sum()).isGreaterThan(LISTENERS * 3 / 4);
        assertThat(Arrays.stream(additions.activity[below + 1]).sum()).isLessThan(LISTENERS / 4);
    }
}
