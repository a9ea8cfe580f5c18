package hushcount.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Images of all disks are put back, and there is no store. The producers of every other scenario hold receipts too, which shows that
 * those halt no cluster after a power cut, a write-off or a restore.
 */
class ReceiptsTest {
    @ParameterizedTest
    @CsvSource({
        "IMAGES_PUT_BACK, 3, 1",
        "IMAGES_PUT_BACK, 3, 2",
        "IMAGES_PUT_BACK, 5, 3",
        "OPEN_MINUTE_PUT_BACK, 3, 4",
        "OPEN_MINUTE_PUT_BACK, 3, 5",
        "OPEN_MINUTE_PUT_BACK, 5, 6"
    })
    void theClusterHaltsBeforeItPublishesAndNamesTheLoss(Disaster rollback, int nodes, long seed) {
        Instant noon = Instant.parse("2027-03-01T12:00:00Z");
        var scenario = new Scenario(
                seed,
                nodes,
                3,
                true,
                noon,
                "",
                4L << 30,
                1 << 14,
                2,
                80,
                Duration.ofSeconds(8),
                List.of(),
                rollback,
                null);

        Outcome outcome = Simulation.run(scenario, _ -> {});

        assertThat(outcome.violations()).isEmpty();
        assertThat(outcome.checkedValues()).isPositive();
    }
}
