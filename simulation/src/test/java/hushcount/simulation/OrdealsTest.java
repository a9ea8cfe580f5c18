package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.fixtures.Lengthy;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code bench/run simulate --ordeals --seed N --verbose} shows what happens in one. */
@Lengthy
class OrdealsTest {
    private static final List<Ordeal> OPEN = Stream.of(Defect.FAILING_WRITES, Defect.DROPPED_DIALS)
            .map(defect -> new Ordeal(defect, Ordeal.Beside.RESTART_UNDER_WAY))
            .toList();

    static LongStream seeds() {
        return LongStream.range(0, 3L * Ordeal.ALL.size()).filter(seed -> !OPEN.contains(Ordeal.of(seed)));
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
    void serviceGoesOnIfADefectBeginsWhileAnotherNodeIsDown() {
        OPEN.forEach(ordeal -> serviceGoesOnWhileADefectLasts(Ordeal.ALL.indexOf(ordeal)));
    }
}
