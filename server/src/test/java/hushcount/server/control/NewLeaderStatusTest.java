package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.server.admin.Status.NodeStatus;
import org.junit.jupiter.api.Test;

class NewLeaderStatusTest {
    private static final String UNHEARD = "nodes that have had no time to report";

    @Test
    @KnownBug(ids = "O12", shownBy = UNHEARD)
    void aNewLeaderCallsNoRunningNodeSilent() {
        // Its leader has only just begun, and no node is down.
        PaperCluster cluster = new PaperCluster(3, 3);
        assertThat(cluster.nodeReports.isSilent("n2")).isFalse();

        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).nodes())
                .extracting(NodeStatus::state)
                .as(UNHEARD)
                .doesNotContain("silent");
    }
}
