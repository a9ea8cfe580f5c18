package hushcount.server.control.placement;

import static hushcount.server.control.PaperCluster.FIRST_MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.PaperCluster;
import hushcount.server.control.release.Agreement;
import hushcount.server.control.release.Agreement.Claim;
import hushcount.server.control.reports.Stragglers;
import hushcount.server.control.status.Diagnosis;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node goes on reporting, but saves nothing. */
class FailingNodeTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);

    @Test
    void oneWhoseDiskHasFailedHoldsNoRowsBackAndLosesItsCopies() {
        cluster.settle();
        cluster.stuckAt.put("n4", FIRST_MINUTE - 1);
        cluster.failedDisks.add("n4");
        publishAndReport();
        assertThat(Agreement.durableMinute(cluster.state, cluster.nodeReports)).isEqualTo(FIRST_MINUTE);

        cluster.settle();
        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n4"));
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n4") && problem.contains("disk"));
    }

    @Test
    void copiesThatStandStillHoldRowsBackForFiveMinutesOnly() {
        cluster.stuckAt.put("n4", FIRST_MINUTE - 1);
        publishAndReport();
        assertThat(Agreement.durableMinute(cluster.state, cluster.nodeReports)).isEqualTo(FIRST_MINUTE - 1);
        outwaitStragglers();
        assertThat(Agreement.durableMinute(cluster.state, cluster.nodeReports)).isEqualTo(FIRST_MINUTE);
    }

    @Test
    void rowsStayUntilTwoCopiesHaveThem() {
        publishAndReport();
        cluster.stuckAt.put("n3", FIRST_MINUTE - 1);
        cluster.stuckAt.put("n4", FIRST_MINUTE - 1);
        outwaitStragglers();
        assertThat(Agreement.durableMinute(cluster.state, cluster.nodeReports)).isEqualTo(FIRST_MINUTE - 1);
    }

    private void publishAndReport() {
        cluster.report((_, shard) -> List.of(new Claim(shard, 0, 0)));
        assertThat(cluster.publish()).isTrue();
        cluster.report((_, _) -> List.of());
    }

    private void outwaitStragglers() {
        for (long waited = 0; waited <= Stragglers.PATIENCE_MILLIS; waited += 1000) {
            cluster.report((_, _) -> List.of());
        }
    }
}
