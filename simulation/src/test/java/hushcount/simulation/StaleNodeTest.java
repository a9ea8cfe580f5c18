package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleNodeTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void oneNodesMistakeChangesNoVerdictAndNoPlan(long seed) {
        Outcome outcome = Simulation.run(Scenario.staleNode(seed), _ -> {});

        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
