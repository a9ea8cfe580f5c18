package hushcount.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

@Lengthy
class UpgradeIT {
    /** Violations are printed to standard error. The waits depend on the machine, so only the benchmark's figures show them. */
    @Test
    void thePromisesHoldThroughAnUpgradeTheWayBackAndItsFinalizing() {
        assertThat(new CommandLine(new UpgradeBenchmark()).execute("--rate=200", "--untimed"))
                .isZero();
    }
}
