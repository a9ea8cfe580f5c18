package hushcount.server.control.reports;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.NodeReport;
import hushcount.server.control.PaperCluster;
import org.junit.jupiter.api.Test;

class HeartbeatInboxTest {
    @Test
    void aHeartbeatThatWasOvertakenIsDroppedButOneAfterARestartIsNot() {
        PaperCluster cluster = new PaperCluster(1, 0);
        cluster.plan();
        NodeReport report = cluster.nodeReports.report("n1").orElseThrow();
        HeartbeatInbox inbox = new HeartbeatInbox();

        inbox.add(new Heartbeat(report, 0, 1, 77, 6));
        assertThat(inbox.takeAll()).hasSize(1);
        inbox.add(new Heartbeat(report, 0, 1, 77, 5));
        assertThat(inbox.takeAll()).isEmpty();
        inbox.add(new Heartbeat(report, 0, 1, 78, 1));
        assertThat(inbox.takeAll()).map(Heartbeat::run).containsExactly(78L);
    }
}
