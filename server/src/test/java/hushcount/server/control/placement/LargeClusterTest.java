package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.state.ViewPatch;
import hushcount.server.view.View;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
    private final PaperCluster cluster = new PaperCluster(260, 3);

    @Test
    void theControllersNodesHoldNoShardsEvenAfterOneIsReplaced() {
        assertThat(cluster.plan()).isFalse();
        assertSpared();

        String lost = controller().getFirst();
        cluster.down.add(lost);
        cluster.waitUntilGone();
        cluster.settle();

        assertThat(controller()).hasSize(5).doesNotContain(lost);
        assertSpared();
    }

    @Test
    void aWholeViewIsPackedToUnderAFifth() {
        View view = cluster.state.view();
        byte[] packed = ViewPatch.between(null, view).pack();

        assertThat(ViewPatch.unpack(packed).applyTo(null)).isEqualTo(view);
        assertThat(packed.length).isLessThan(Json.write(view).length / 5);
    }

    private void assertSpared() {
        assertThat(cluster.placements())
                .allSatisfy(placement ->
                        assertThat(placement.holders()).hasSize(3).doesNotContainAnyElementsOf(controller()));
    }

    private List<String> controller() {
        return cluster.state.topology().roster().controller().members();
    }
}
