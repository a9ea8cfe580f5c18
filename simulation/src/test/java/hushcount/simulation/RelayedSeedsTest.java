package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --relayed --seed N --verbose} shows what happens in one. */
class RelayedSeedsTest {
    static LongStream seeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void thePromisesHoldInAClusterOfSeveralCells(long seed) {
        Outcome outcome = Simulation.run(Scenario.relayed(seed), _ -> {});
        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
