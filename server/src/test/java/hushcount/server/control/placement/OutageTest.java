package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.SHARD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.reports.Silence;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Progress;
import hushcount.server.view.Topology;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many nodes fall silent together. */
class OutageTest {
    private static final List<String> ZONE = List.of("n1", "n4", "n7");

    private PaperCluster cluster = new PaperCluster(9, 3);

    @Test
    void aZoneThatComesBackOneNodeAtATimeHasLostNoCopy() {
        Topology before = silence(ZONE);
        pass(Duration.ofMinutes(5));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n1 and 2 more: many nodes fell silent together"));

        for (String node : ZONE) {
            cluster.down.remove(node);
            pass(Duration.ofMinutes(2));
        }

        assertThat(cluster.state.topology()).isEqualTo(before);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
    }

    @Test
    void manyNodesWithoutAZoneAreWaitedForToo() {
        cluster = new PaperCluster(15, 0);
        Topology before = silence(List.of("n1", "n7", "n10", "n13"));
        pass(Duration.ofMinutes(2));

        assertThat(cluster.state.topology()).isEqualTo(before);
    }

    @Test
    void aNodeThatDoesNotComeBackWithItsZoneIsReplaced() {
        silence(ZONE);
        pass(Duration.ofMinutes(2));
        cluster.down.retainAll(List.of("n4"));
        pass(Duration.ofMinutes(6));

        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n4"));
    }

    @Test
    void aDrainDoesNotWait() {
        silence(ZONE);
        pass(Duration.ofSeconds(10));
        cluster.order(new AdminRequest.Drain("n4"));
        cluster.settle();

        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n4"));
    }

    /** Each survivor would go from three copies to four or five, and has the disk for ten as they are. */
    @ParameterizedTest(name = "{0} hours before midnight")
    @CsvSource({"1, 0", "18, 9"})
    void aZoneThatStaysAwayIsRebuiltOnlyWhereTheDisksWillLastTheDay(int hoursLeft, int notRebuilt) {
        int minute = PaperCluster.FIRST_MINUTE + 60 - 60 * hoursLeft;
        cluster.state = cluster.state.with(new Progress(null, minute, 0, 0, 0));
        cluster.state.topology().roster().nodes().forEach(node -> cluster.diskLimits.put(node.id(), 10 * SHARD_BYTES));
        silence(ZONE);
        pass(Silence.LONGEST_OUTAGE.plusMinutes(1));

        assertThat(cluster.state.topology().ledgers())
                .filteredOn(shard -> ZONE.stream().anyMatch(shard.placement()::heldBy))
                .hasSize(notRebuilt);
    }

    private Topology silence(List<String> nodes) {
        cluster.settle();
        cluster.down.addAll(nodes);
        return cluster.state.topology();
    }

    private void pass(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            cluster.plan();
        }
    }
}
