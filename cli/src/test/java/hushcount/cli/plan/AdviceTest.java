package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.server.settings.Settings;
import hushcount.server.settings.SettingsToml;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdviceTest {
    @Test
    void aSampleForecastsItsWholeAudience() {
        Shape shape = new Shape(40_000, 30, 0.9, 3, 100_000, 300, 3, 0.35, 0, Shape.Turns.NATURAL);
        List<Parameters> setting = List.of(Parameters.DEFAULT.withEpsilon(16));
        Forecast whole = Forecast.of(
                        Audience.generated(shape, Integer.MAX_VALUE).sample(), 1, setting, 1)
                .getFirst();

        Forecast projected = Projection.of(Audience.generated(shape, 40_000), setting)
                .getFirst()
                .forecast();

        assertThat(whole.usefulShare()).isGreaterThan(0.15);
        assertThat(projected.usefulShare()).isCloseTo(whole.usefulShare(), withinPercentage(20));
        assertThat(projected.keysListed()).isCloseTo(whole.keysListed(), withinPercentage(20));
        assertThat(projected.cappedShare()).isCloseTo(whole.cappedShare(), within(0.02));
    }

    @Test
    void heavyListenersGetCapsThatLastIntoTheEvening() {
        Shape shape = new Shape(4_000_000, 1000, 0.5, 2, 2000, 20, 1.5, 0, 0, Shape.Turns.NATURAL);

        Advice advice = Advice.search(
                Audience.generated(shape, 60_000), Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()), _ -> {});

        assertThat(advice.given().keepsMoving()).isFalse();
        assertThat(advice.given().forecast().cappedByHour().get(22)).isGreaterThan(0.95);
        assertThat(advice.recommended().keepsMoving()).isTrue();
        assertThat(advice.recommended().forecast().cappedByHour().get(22)).isLessThan(0.9);
        assertThat(advice.recommended().score())
                .isGreaterThan(2 * advice.given().score());
    }

    @Test
    void selfSetCapsAreShownOnTheFirstDayAndOnceSettled() {
        Shape shape = new Shape(4_000_000, 1000, 0.5, 2, 200_000, 2000, 2.5, 0, 0, Shape.Turns.NATURAL);

        Report report = Report.of(
                Advice.search(Audience.generated(shape, 60_000), Parameters.DEFAULT, _ -> {}),
                Settings.DEFAULT,
                new CostOptions(),
                false);

        assertThat(report.columns().values().stream()
                        .limit(2)
                        .map(each -> each.forecast().cappedShare()))
                .satisfiesExactly(
                        first -> assertThat(first).isBetween(0.05, 0.35),
                        settled -> assertThat(settled).isBetween(0.05, 0.35));
        assertThat(report.columns())
                .hasEntrySatisfying("first day", first -> {
                    assertThat(first.parameters().caps().points()).isEqualTo(240);
                    assertThat(first.calibration().rises()).isNotEmpty();
                })
                .hasEntrySatisfying("current", settled -> {
                    assertThat(settled.parameters().caps().points()).isBetween(1000, 6000);
                    assertThat(settled.parameters().caps().largestRise()).isEqualTo(1);
                });
        assertThat(report.findings()).anyMatch(finding -> finding.contains("caps.expected_events"));
    }

    @Test
    void aRollupIsSimulatedOnItsOwnKeys() {
        Shape shape = new Shape(400_000, 30, 0.5, 2, 100_000, 300, 3, 0, 0, Shape.Turns.NATURAL);
        Parameters settings = SettingsToml.parse(
                        "rollups = [{key = ['region'], share = 0.1}, {key = ['track'], share = 0.1}, {key = ['label'], share = 0.1}]\ncaps.points = 400")
                .privacy();
        Audience audience = Audience.generated(shape, 40_000);
        List<Outlook> main = Projection.of(audience, List.of(settings));

        List<RollupOutlooks> rollups = RollupOutlooks.of(audience, main);

        assertThat(main.getFirst().forecast().cappedShare()).isLessThan(0.05);
        assertThat(rollups.get(0).beside(main.getFirst()).forecast().cappedShare())
                .isCloseTo(1 - 4.0 / 30, within(0.03));
        assertThat(rollups.get(1).beside(main.getFirst()).forecast().cappedShare())
                .isEqualTo(main.getFirst().forecast().cappedShare());
        assertThat(rollups.get(2).wasSimulated()).isFalse();
    }
}
