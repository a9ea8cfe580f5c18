package hushcount.privacy.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Interval;
import hushcount.privacy.Parameters;
import hushcount.privacy.RuleVersions;
import hushcount.privacy.estimate.SimulatedDay.Hours;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Days that 5.0.0 planned keep what they published, also where it is wrong. The figures are those of that release. */
class FifthEstimatorTest {
    private static final Parameters FIFTH = Parameters.DEFAULT.withVersions(new RuleVersions(3, 5));

    @Test
    void aKeyOfATinyRegionIsStillShown() {
        Calibration day = Calibration.of(FIFTH);
        SimulatedDay region =
                new SimulatedDay(day, 3000, 300, 300).asRegionBeside(new SimulatedDay(day, 92, 2e6, 1000));

        assertThat(shown(region.playedOnly(0, 24, 0.002, 1439).estimate())).isEqualTo(List.of(239L, -165L, 1315L));
    }

    @Test
    void aKeyOfADrySpellKeepsItsInterval() {
        Calibration day = Calibration.of(FIFTH.withCaps(Caps.DEFAULT.fixed()));
        SimulatedDay burst = SimulatedDay.ofAlikeListeners(Hours.between(704, 736), day, 8640, 1e6, 0);

        assertThat(shown(burst.playedInMinutes(732, 736, 0.003).at(1439).estimate()))
                .isEqualTo(List.of(298L, -158L, 1385L));
    }

    private static List<Long> shown(Estimate estimate) {
        assertThat(estimate.withheld()).isFalse();
        return List.of(estimate.value(), estimate.low(Interval.ofRow(0, 0)), estimate.high());
    }
}
