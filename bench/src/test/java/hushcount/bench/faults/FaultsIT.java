package hushcount.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FaultsIT {
    /** Crosses midnight, and ends with every disk rolled back. Violations are printed to standard error. */
    @Test
    void thePromisesHoldThroughFaults() {
        int exitCode = new CommandLine(new FaultsBenchmark())
                .execute("--faults=PAUSE_CONTROLLER,OLD_DISK", "--rate=200", "--patience=2m");

        assertThat(exitCode).isZero();
    }
}
