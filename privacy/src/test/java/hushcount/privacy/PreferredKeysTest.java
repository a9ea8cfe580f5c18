package hushcount.privacy;

import static hushcount.privacy.Tree.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.adaptive.CapChooser;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Days that 3.0.0 planned with preferred keys must end as they began. */
class PreferredKeysTest {
    private static final Calibration PREFERRING = new PreferredKeys("7/73v9/9e/s=").onDayWith(120, 4);
    private static final Parameters SETTINGS = PREFERRING.parameters();
    private static final Calibration PLAIN = Calibration.of(SETTINGS);

    /** The counted shares of other and of preferred events, where every fourth is preferred. */
    private static double[] counted(Calibration calibration, int events, int fromMinute) {
        SplittableRandom random = new SplittableRandom(1);
        Admission admission = new Admission(calibration);
        Additions additions = new Additions();
        double[] counted = new double[2];
        double[] all = new double[2];
        for (int listener = 0; listener < 200; listener++) {
            Arrays.fill(admission.capStates, 0);
            for (int event = 0; event < events; event++) {
                int minute = event * MINUTES / events;
                int kind = event % 4 / 3;
                admission.keyStates[0] = 0;
                admission.preferred = kind == 1;
                int keys = additions.offer(admission, minute, random.nextLong(), 0);
                counted[kind] += minute < fromMinute ? 0 : keys;
                all[kind] += minute < fromMinute ? 0 : 1;
            }
            assertThat(CapRule.pointsSpent(admission.capStates[0])).isLessThanOrEqualTo(120);
        }
        return new double[] {counted[0] / all[0], counted[1] / all[1]};
    }

    @Test
    void otherKeysBearTheCaps() {
        assertThat(counted(PLAIN, 200, 0)[1]).isLessThan(0.65);
        assertThat(counted(PREFERRING, 200, 0)[1]).isGreaterThan(0.9);
        assertThat(counted(PREFERRING, 200, 0)[0]).isBetween(0.35, 0.5);
        assertThat(counted(PREFERRING, 80, 0)).containsOnly(1);
    }

    @Test
    void aHeavyListenersPreferredKeysCountUntilMidnight() {
        assertThat(counted(PREFERRING, 3000, 22 * 60)[1]).isGreaterThan(0.01);
    }

    @Test
    void theyChangeThePlansFingerprintAndNoNoise() {
        assertThat(new DayPlan(0, PREFERRING, Fixtures.SECRET).fingerprint())
                .isNotEqualTo(new DayPlan(0, PLAIN, Fixtures.SECRET).fingerprint());
        assertThat(PREFERRING.scales()).isEqualTo(PLAIN.scales());
        assertThat(Tallies.keys(SETTINGS, 0, List.of("US"), true))
                .doesNotContainAnyElementsOf(Tallies.keys(SETTINGS, 0, List.of("US"), false));
    }

    @Test
    void aLaterDayOfTheSameSettingsPrefersNone() {
        assertThat(CapChooser.firstDay(SETTINGS).caps().prefersKnownKeys()).isFalse();
    }
}
