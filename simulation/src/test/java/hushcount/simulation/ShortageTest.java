package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Lengthy
class ShortageTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 2L * Shortage.values().length));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void countsStayExactAndServiceResumes(long seed) {
        Outcome outcome = Simulation.run(Scenario.shortage(seed), _ -> {});

        assertThat(outcome.violations())
                .as("seed %d, %s", seed, Shortage.of(seed))
                .isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
    }
}
