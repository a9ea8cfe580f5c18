package hushcount.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest {
    private static void assertRefused(String setting, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(IllegalArgumentException.class).hasMessageContaining(setting);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, -1, Double.NaN, Double.POSITIVE_INFINITY})
    void aSenselessBoundNeverTurnsTheNoiseOff(double value) {
        assertRefused("privacy.epsilon", () -> Parameters.DEFAULT.withEpsilon(value));
        assertRefused(
                "privacy.delta", () -> Parameters.of(2, value, Lookups.ANY, Caps.DEFAULT, List.of("a"), List.of()));
        assertRefused("share", () -> new KeySpec(List.of("a"), value));
        assertRefused("caps.points", () -> new Caps((int) value, 1, 0));
        assertRefused("caps.per_key", () -> new Caps(1, (int) value, 0));
        Calibration good = Calibration.of(Fixtures.plain());
        assertRefused(
                "scale",
                () -> new Calibration(good.parameters(), good.levelShares(), 9, 9, List.of(value), good.floors()));
    }

    @Test
    void refusesWhatCannotBeKept() {
        assertRefused(
                "caps.points", () -> Fixtures.plain(new Caps(1_000_000, 4, 0)).withEpsilon(0.1));
        assertRefused("caps.per_key", () -> new Caps(100, 32, 0, Repeats.SPACED));
        assertRefused("caps.per_hour", () -> new Caps(100, 1, 2048));
        assertRefused("rollups.share", () -> Fixtures.plain(Caps.DEFAULT, new KeySpec(List.of("track"), 1)));
        assertRefused("rollups", () -> Fixtures.plain(Caps.DEFAULT, new KeySpec(List.of("region", "track"), 0.1)));
        assertRefused("estimate.share", () -> new Estimation(Double.NaN, List.of()));
        assertRefused("estimate.by", () -> Parameters.DEFAULT.withEstimation(new Estimation(0.1, List.of("type"))));
    }

    @Test
    void changingOneCapChangesNothingElse() {
        List<String> key = List.of("track", "region");
        assertThat(Caps.withDefaults(null, null, null, null)).isEqualTo(Caps.DEFAULT);
        assertThat(Caps.withDefaults(256, null, null, null)).isEqualTo(new Caps(256, 4, 0, Repeats.EXACT));
        assertThat(Caps.withDefaults(null, 100, null, null))
                .isEqualTo(new Caps(120, 100, 0, Repeats.EXACT, new SelfSetting(100, null, null, true)));
        assertThat(Caps.withDefaults(null, null, 9, null)).isEqualTo(new Caps(120, 4, 9, Repeats.EXACT));
        assertThat(Caps.withDefaults(null, 101, null, null).repeats()).isEqualTo(Repeats.SQUARED);
        assertThat(Caps.withDefaults(256, 4, null, null).repeats()).isEqualTo(Repeats.SQUARED);
        assertThat(Caps.withDefaults(256, 4, null, Repeats.SPACED).repeats()).isEqualTo(Repeats.SPACED);
        assertThat(Estimation.withDefaults(0.1, null, key)).isEqualTo(new Estimation(0.1, List.of("region")));
        assertThat(Estimation.withDefaults(null, null, List.of("page")).by()).isEmpty();
    }

    @Test
    void theFingerprintTellsPlansApartAndTheSecretIsNeverPrinted() {
        Calibration calibration = Calibration.of(Fixtures.plain());
        DayPlan plan = new DayPlan(1, calibration, Fixtures.SECRET);
        assertThat(plan.toString()).doesNotContain("0a0b0c");
        assertThat(plan.fingerprint())
                .isEqualTo(new DayPlan(1, Calibration.of(Fixtures.plain()), Fixtures.SECRET).fingerprint());
        assertThat(Stream.of(
                                plan,
                                new DayPlan(2, calibration, Fixtures.SECRET),
                                new DayPlan(1, calibration, new DaySecret("f".repeat(64))),
                                new DayPlan(1, Calibration.of(Fixtures.plain(new Caps(256, 4, 9))), Fixtures.SECRET),
                                new DayPlan(1, Calibration.of(Parameters.DEFAULT), Fixtures.SECRET))
                        .map(DayPlan::fingerprint))
                .doesNotHaveDuplicates();
    }
}
