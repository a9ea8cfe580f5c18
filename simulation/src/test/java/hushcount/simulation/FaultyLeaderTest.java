package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From a leader's wrong entry to the withheld release, through a restart of every node, and out by the runbook. */
class FaultyLeaderTest {
    @ParameterizedTest
    @CsvSource({"ROWS_WITHOUT_EFFECTS, 3", "EVENTS_CHARGED_ONCE_AND_COUNTED_TWICE, 5"})
    void nothingThatItCountedIsPublished(Disaster bug, int nodes) {
        Instant noon = Instant.parse("2027-03-01T12:00:00Z");
        var scenario = new Scenario(
                1, nodes, 3, true, noon, "", 4L << 30, 1 << 14, 2, 80, Duration.ofSeconds(8), List.of(), bug, null);

        Outcome outcome = Simulation.run(scenario, _ -> {});

        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
