package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import hushcount.generator.Shape;
import hushcount.privacy.Parameters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A plan from a sample against the same seeded day, simulated whole. */
@Lengthy
class HeavyDayTest {
    private static final String AIM = "the useful share that is projected for a heavy day";

    @Test
    @KnownBug(ids = "A16", shownBy = AIM)
    void aSampleForecastsAHeavyAudience() {
        Shape shape = Shape.TIDEWELL.withListeners(10_000);
        List<Parameters> setting = List.of(Parameters.DEFAULT.withEpsilon(1000));
        Forecast whole = Forecast.of(
                        Audience.generated(shape, Integer.MAX_VALUE).sample(), 1, setting, 1)
                .getFirst();

        Forecast projected = Projection.of(Audience.generated(shape, 1_000_000), setting)
                .getFirst()
                .forecast();

        assertThat(whole.usefulShare()).isPositive();
        // The margin that an ordinary day is held to.
        assertThat(projected.usefulShare()).as(AIM).isLessThan(1.2 * whole.usefulShare());
    }
}
