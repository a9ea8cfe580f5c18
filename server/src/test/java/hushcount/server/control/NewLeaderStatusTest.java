package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.control.status.Diagnosis;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewLeaderStatusTest {
    @Test
    void aNewLeaderCallsNoRunningNodeSilent() {
        // Its leader has only just begun, and no node is down.
        PaperCluster cluster = new PaperCluster(3, 3);
        assertThat(cluster.nodeReports.isSilent("n2")).isFalse();

        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).nodes())
                .extracting(NodeStatus::state)
                .containsOnly("unknown");
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems()).isEmpty();
    }

    @Test
    void oneThatMissesThreeHeartbeatsIsSilent() {
        PaperCluster cluster = new PaperCluster(3, 3);
        cluster.down.add("n2");
        for (int second = 0; second < 4; second++) {
            cluster.report((_, _) -> List.of());
        }

        Diagnosis diagnosis = new Diagnosis(cluster.state, cluster.nodeReports);
        assertThat(diagnosis.nodes()).extracting(NodeStatus::state).containsExactly("up", "silent", "up");
        assertThat(diagnosis.problems()).contains("n2 is not answering");
    }
}
