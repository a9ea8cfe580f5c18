package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

    @Test
    @KnownBug(ids = "L1074", shownBy = "was acknowledged after its day was abandoned")
    void norDoesItIfAHeadOfACellHasRenewedALease() {
        long first = LastResort.ALL.indexOf(new LastResort(LastResort.Course.GLIMPSE, true, false));
        // About half of these seeds show it, and the first one ends the test.
        for (long seed = first; seed < 16L * LastResort.ALL.size(); seed += LastResort.ALL.size()) {
            assertThat(Simulation.run(Scenario.lastResortInCells(seed), _ -> {}).violations())
                    .isEmpty();
        }
    }
}
