package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class SaltsUnderFaultsTest {
    /** Each stop moves leads, and some the controller's. Mishaps beside them might cost most keepers at once, which allows one more salt. */
    @Test
    void changesOfLeadersAddNoSalts() {
        Instant noon = Instant.parse("2027-03-01T12:00:00Z");
        var stops = Collections.nCopies(8, Fault.STOP);
        var scenario =
                new Scenario(1, 5, 2, true, noon, "", 4L << 30, 1 << 15, 1, 5, Duration.ofSeconds(80), stops, null, null);

        Outcome outcome = Simulation.run(scenario, _ -> {});

        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.mostSalts()).isBetween(1, 2);
    }
}
