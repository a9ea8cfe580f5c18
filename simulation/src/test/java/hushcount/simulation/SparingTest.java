package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Lengthy
class SparingTest {
    static LongStream seeds() {
        return LongStream.range(0, 2L * Sparing.ALL.size());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void serviceGoesOnWithoutANodeThatWasSaidToBeSpare(long seed) {
        Outcome outcome = Simulation.run(Scenario.sparing(seed), _ -> {});
        assertThat(outcome.violations())
                .as("seed %d, %s", seed, Sparing.of(seed))
                .isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
    }
}
