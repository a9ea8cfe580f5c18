package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Lengthy
class LastResortTest {
    static LongStream seeds() {
        return LongStream.range(0, LastResort.ALL.size());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anOrderActsOnlyWhileItIsNeededAndLosesNoLaterEvent(long seed) {
        Outcome outcome = Simulation.run(Scenario.lastResort(seed), _ -> {});
        assertThat(outcome.violations())
                .as("seed %d, %s", seed, LastResort.of(seed))
                .isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
    }

    /** Seeds 18, 38 and 59 lost events while nothing suspended the silent nodes. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {17, 18, 38, 59})
    void norDoesItIfAHeadOfACellHasRenewedALease(long seed) {
        assertThat(Simulation.run(Scenario.lastResortInCells(seed), _ -> {}).violations())
                .isEmpty();
    }
}
