package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.control.status.Diagnosis;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsealedAdviceTest {
    private final PaperCluster cluster = new PaperCluster(3, 0);

    @Test
    void noNodeIsToBeDeclaredDeadWhileAllAreUp() {
        assertThat(remedy()).contains("are all up", "links").doesNotContain("declare-dead");
    }

    @Test
    void oneThatIsDownMayBe() {
        cluster.down.add("n2");
        assertThat(remedy()).contains("Bring their nodes back", "declare-dead");
    }

    private String remedy() {
        cluster.restarted = true;
        for (int second = 0; second < 4; second++) {
            cluster.report((_, _) -> List.of());
        }
        return new Diagnosis(cluster.state, cluster.nodeReports).withheld().remedy();
    }
}
