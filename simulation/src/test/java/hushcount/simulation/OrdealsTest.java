package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --ordeals --seed N --verbose} shows what happens in one. */
@Lengthy
class OrdealsTest {
    static LongStream seeds() {
        return LongStream.range(0, 3L * Ordeal.ALL.size());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void serviceGoesOnWhileADefectLasts(long seed) {
        Outcome outcome = Simulation.run(Scenario.ordeal(seed), _ -> {});
        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
