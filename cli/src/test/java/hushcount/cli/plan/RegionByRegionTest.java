package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Calibration;
import hushcount.privacy.Parameters;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionByRegionTest {
    @ParameterizedTest
    @CsvSource({"1, 0.97, 1.03", "6, 0.55, 1"})
    void itAgreesWithTheWholeDayAndErrsLowWhereItMultiplies(int regions, double least, double most) {
        assertThat(measuredOverWhole(regions)).isBetween(least, most);
    }

    /** So few listeners leave much to chance, which multiplying makes far worse than on a heavy day. */
    @Test
    void itErrsByNoMoreThanTwoFifths() {
        assertThat(measuredOverWhole(6))
                .as("the part of the useful share that is found")
                .isGreaterThanOrEqualTo(0.6);
    }

    private static double measuredOverWhole(int regions) {
        Model model = new Model(Shape.CASUAL.scaled(0.001).withRegions(regions), 1);
        List<Parameters> settings = List.of(Parameters.DEFAULT.withEpsilon(20));

        Forecast whole =
                Forecast.of(new GeneratedPopulation(model), 1, settings, 1).getFirst();
        Forecast measured = RegionByRegion.measure(
                        model,
                        1e9,
                        settings.stream()
                                .map(Calibration::of)
                                .map(PlannedDay::first)
                                .toList(),
                        1)
                .getFirst();

        assertThat(measured.cappedShare()).isCloseTo(whole.cappedShare(), withinPercentage(20));
        return measured.usefulShare() / whole.usefulShare();
    }
}
