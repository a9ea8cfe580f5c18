package hushcount.server.control.reports;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.PaperCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportAgesTest {
    private final PaperCluster paper = new PaperCluster(2, 0);
    private final ReportAges ages = new ReportAges();

    @Test
    void aReportIsAsOldAsTheOneBeforeItHoweverOftenItIsPassedOn() {
        paper.report((_, _) -> List.of());
        hear("n1", 7, 1, 0);
        hear("n2", 8, 1, 1000);
        hear("n1", 7, 2, 2000);
        assertThat(oldestAt(2000)).isNull();

        hear("n2", 8, 2, 3000);
        hear("n1", 7, 2, 4000);
        assertThat(oldestAt(5000)).isEqualTo(5);
        hear("n1", 7, 3, 5000);
        assertThat(oldestAt(5000)).isEqualTo(4);

        hear("n2", 9, 1, 6000);
        assertThat(oldestAt(6000)).as("after a restart").isNull();
    }

    private void hear(String node, long run, long serial, long millis) {
        ages.hear(new Heartbeat(paper.nodeReports.report(node).orElseThrow(), 0, 0, run, serial), millis);
    }

    private Double oldestAt(long millis) {
        return ages.oldestSeconds(paper.state.topology().roster().nodes(), millis);
    }
}
