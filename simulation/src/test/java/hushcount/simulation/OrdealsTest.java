package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --ordeals --seed N --verbose} shows what happens in one. */
@Lengthy
class OrdealsTest {
    private static final Ordeal WRITES_FAIL_DURING_A_RESTART =
            new Ordeal(Defect.FAILING_WRITES, Ordeal.Beside.RESTART_UNDER_WAY);

    static LongStream seeds() {
        return LongStream.range(0, 3L * Ordeal.ALL.size())
                .filter(seed -> !Ordeal.of(seed).equals(WRITES_FAIL_DURING_A_RESTART));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void serviceGoesOnWhileADefectLasts(long seed) {
        Outcome outcome = Simulation.run(Scenario.ordeal(seed), _ -> {});
        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.countedEvents()).isPositive();
        assertThat(outcome.checkedValues()).isPositive();
    }

    @Test
    @KnownBug(ids = "H37", shownBy = "ingest has stopped")
    void serviceGoesOnIfADiskFailsWhileAnotherNodeRestarts() {
        serviceGoesOnWhileADefectLasts(Ordeal.ALL.indexOf(WRITES_FAIL_DURING_A_RESTART));
    }
}
