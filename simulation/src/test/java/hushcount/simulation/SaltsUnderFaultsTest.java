package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SaltsUnderFaultsTest {
    /** Every ledger and the controller lose their leaders, and none of the first keepers is left. */
    @Test
    void changesOfLeadersAddNoSalts() {
        Instant noon = Instant.parse("2027-03-01T12:00:00Z");
        var kills = List.of(Fault.KILL_EACH_IN_TURN);
        var scenario = new Scenario(
                1, 3, 2, true, noon, "", 4L << 30, 1 << 15, 1, 5, Duration.ofSeconds(5), kills, null, null);

        Outcome outcome = Simulation.run(scenario, _ -> {});

        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.mostSalts()).isOne();
    }
}
