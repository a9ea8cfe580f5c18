package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --exact --seed N --verbose} shows what happens in one. */
class ExactSeedsTest {
    static LongStream seeds() {
        return LongStream.range(0, 3);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHoldWhereEstimatesAreGiven(long seed) {
        Outcome outcome = Simulation.run(Scenario.exact(seed), _ -> {});
        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
