package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SaltsUnderFaultsTest {
    /** Every ledger and the controller lose their leaders, and none of the first keepers is left. */
    @Test
    void changesOfLeadersAddNoSalts() {
        assertThat(mostSalts(3, Duration.ofSeconds(5), List.of(Fault.KILL_EACH_IN_TURN)))
                .isOne();
    }

    /** Mishaps beside the stops might cost most keepers at once, which allows one more salt. */
    @Test
    void norDoManyStopsAmongFiveNodes() {
        assertThat(mostSalts(5, Duration.ofSeconds(80), Collections.nCopies(8, Fault.STOP)))
                .isBetween(1, 2);
    }

    private static int mostSalts(int nodes, Duration calm, List<Fault> faults) {
        Instant noon = Instant.parse("2027-03-01T12:00:00Z");
        var scenario = new Scenario(1, nodes, 2, true, noon, "", 4L << 30, 1 << 15, 1, 5, calm, faults, null, null);

        Outcome outcome = Simulation.run(scenario, _ -> {});

        assertThat(outcome.violations()).isEmpty();
        return outcome.mostSalts();
    }
}
