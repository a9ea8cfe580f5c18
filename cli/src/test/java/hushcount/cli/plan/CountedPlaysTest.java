package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountedPlaysTest {
    @Test
    void aForecastRefusesLeastUnderExactCharges() {
        List<Parameters> settings = Stream.of(Repeats.EXACT, Repeats.SPACED, Repeats.SQUARED)
                .map(repeats -> Parameters.DEFAULT.withCaps(new Caps(100, 12, 0, repeats)))
                .toList();

        List<Forecast> forecasts =
                Forecast.of(new GeneratedPopulation(new Model(Shape.REALISTIC.withListeners(5000), 1)), 1, settings, 1);

        assertThat(forecasts).map(Forecast::cappedShare).isSorted().doesNotHaveDuplicates();
    }
}
