package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --seed N --verbose} shows what happens in a seed. */
class SimulationTest {
    static LongStream seeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void thePromisesHold(long seed) {
        Outcome outcome = run(seed);
        assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }

    @Test
    void aSeedGivesTheSameTraceAgain() {
        for (long seed = 0; seed < 3; seed++) {
            assertThat(run(seed)).isEqualTo(run(seed));
        }
    }

    private static Outcome run(long seed) {
        return Simulation.run(Scenario.of(seed), _ -> {});
    }
}
