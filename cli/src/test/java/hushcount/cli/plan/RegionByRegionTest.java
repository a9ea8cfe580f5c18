package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionByRegionTest {
    /** So few listeners leave much to chance, which multiplying makes far worse than on a heavy day. */
    @ParameterizedTest
    @CsvSource({"1, 0.97, 1.03", "6, 0.6, 1"})
    void itAgreesWithTheWholeDayAndErrsLowWhereItMultiplies(int regions, double least, double most) {
        Model model = new Model(Shape.CASUAL.scaled(0.001).withRegions(regions), 1);
        List<Parameters> settings = List.of(Parameters.DEFAULT.withEpsilon(20));

        Forecast whole =
                Forecast.of(new GeneratedPopulation(model), 1, settings, 1).getFirst();
        Forecast measured = RegionByRegion.measure(model, 1e9, settings, 1).getFirst();

        assertThat(measured.usefulShare()).isBetween(least * whole.usefulShare(), most * whole.usefulShare());
        assertThat(measured.cappedShare()).isCloseTo(whole.cappedShare(), withinPercentage(20));
    }
}
