package hushcount.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import hushcount.fixtures.Lengthy;
import hushcount.generator.Shape;
import hushcount.privacy.Caps;
import hushcount.privacy.Parameters;
import hushcount.privacy.Repeats;
import hushcount.privacy.Rise;
import hushcount.privacy.adaptive.CapChooser;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A plan from a sample against the same seeded day, simulated whole. */
@Lengthy
class HeavyDayTest {
    @Test
    void aSampleThatMissesMostKeysSaysThatItCannotTell() {
        Shape shape = Shape.TIDEWELL.withListeners(10_000);
        Outlook projected = project(shape, 1000);

        assertWithinRanges(whole(shape, 1000), projected);
        assertThat(projected.ofEstimates().isTooWideToTell()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, 0.2, 0.8", "12, 0.8, 0.95"})
    void aSampleForecastsAHeavyAudienceOfASmallCatalogue(double epsilon, double leastUseful, double mostUseful) {
        Shape shape = new Shape(8000, 500, 0.5, 1, 600, 300, 2.5, 0, 0, Shape.Turns.NATURAL);
        Forecast whole = whole(shape, epsilon);
        Outlook projected = project(shape, epsilon);

        assertThat(whole.cappedShare()).isGreaterThan(0.75);
        assertThat(whole.usefulShare()).isBetween(leastUseful, mostUseful);
        assertWithinRanges(whole, projected);
        assertThat(projected.ofEstimates().isTooWideToTell()).isFalse();
        // The margin that an ordinary day is held to.
        assertThat(projected.forecast().usefulShare()).isCloseTo(whole.usefulShare(), withinPercentage(20));
    }

    @Test
    void aSampleTellsTheShareOfAHeavyAudienceWhoseCapsFit() {
        Shape shape = Shape.TIDEWELL.withListeners(6000).withRegions(1);
        List<Parameters> fitting =
                List.of(Parameters.DEFAULT.withEpsilon(200).withCaps(new Caps(17_000, 78, 0, Repeats.EXACT)));
        Outlook projected =
                Projection.of(Audience.generated(shape, 400_000), fitting).getFirst();

        assertWithinRanges(
                Forecast.of(Audience.generated(shape, Integer.MAX_VALUE).sample(), 1, fitting, 1)
                        .getFirst(),
                projected);
        assertThat(projected.ofEstimates().isTooWideToTell()).isFalse();
    }

    /** The caps of the first minutes make up much of each tally, and once gave regions the wrong refused share all day. */
    @Test
    void aFirstDayWhoseCapsRiseInMinutesIsForecastLikeADayThatStartsWithThem() {
        Audience audience = Audience.generated(Shape.TIDEWELL.withRegions(12), 2_000_000);
        Outlook first = Projection.of(audience, List.of(CapChooser.firstDay(Parameters.DEFAULT)))
                .getFirst();
        List<Rise> rises = first.calibration().rises();
        Outlook risen = Projection.of(
                        audience,
                        List.of(first.parameters().risen(rises.getLast().factor())))
                .getFirst();

        assertThat(first.forecast().usefulShare()).isCloseTo(risen.forecast().usefulShare(), withinPercentage(10));
    }

    private static Forecast whole(Shape shape, double epsilon) {
        return Forecast.of(
                        Audience.generated(shape, Integer.MAX_VALUE).sample(),
                        1,
                        List.of(Parameters.DEFAULT.withEpsilon(epsilon)),
                        1)
                .getFirst();
    }

    private static Outlook project(Shape shape, double epsilon) {
        return Projection.of(Audience.generated(shape, 1_000_000), List.of(Parameters.DEFAULT.withEpsilon(epsilon)))
                .getFirst();
    }

    private static void assertWithinRanges(Forecast whole, Outlook projected) {
        ShareRange range = projected.ofEstimates();
        assertThat(whole.usefulShare()).isPositive().isBetween(range.low(), range.high());
        assertThat(whole.usefulShareOfCounts())
                .isBetween(projected.ofCounts().low(), projected.ofCounts().high());
    }
}
