package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A plan from a sample against the same seeded day, simulated whole. */
@Lengthy
class HeavyDayTest {
    @Test
    void aSampleForecastsAHeavyAudienceOrSaysThatItCannot() {
        Shape shape = Shape.TIDEWELL.withListeners(10_000);
        List<Parameters> setting = List.of(Parameters.DEFAULT.withEpsilon(1000));
        Forecast whole = Forecast.of(
                        Audience.generated(shape, Integer.MAX_VALUE).sample(), 1, setting, 1)
                .getFirst();

        Outlook projected =
                Projection.of(Audience.generated(shape, 1_000_000), setting).getFirst();

        ShareRange range = projected.ofEstimates();
        assertThat(whole.usefulShare()).isPositive().isBetween(range.low(), range.high());
        assertThat(whole.usefulShareOfCounts())
                .isBetween(projected.ofCounts().low(), projected.ofCounts().high());
        if (!range.isTooWideToTell()) {
            // The margin that an ordinary day is held to.
            assertThat(projected.forecast().usefulShare()).isLessThan(1.2 * whole.usefulShare());
        }
    }
}
