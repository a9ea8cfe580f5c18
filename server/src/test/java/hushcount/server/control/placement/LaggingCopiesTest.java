package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LaggingCopiesTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);

    @BeforeEach
    void settle() {
        cluster.settle();
    }

    @Test
    void aSlowFollowerIsNamedAndReplacedAndGetsCopiesAgainOnlyMuchLater() {
        cluster.slow.add("n4");
        planFor(5);
        assertThat(followedBy("n4")).isNotEmpty();
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .singleElement()
                .asString()
                .startsWith("n4, ledger")
                .contains("stays behind");

        planFor(60);
        assertThat(followedBy("n4")).isEmpty();

        cluster.slow.clear();
        planFor(600);
        assertThat(followedBy("n4")).isEmpty();
        planFor(600);
        assertThat(followedBy("n4")).isNotEmpty();
    }

    @Test
    void soIsOneThatIsUpButLeftOut() {
        cluster.leftOut.add("n4");
        planFor(60);
        assertThat(followedBy("n4")).isEmpty();
    }

    @Test
    void itsCountersLeaveOnlyIfTheyAreBehindToo() {
        cluster.slow.add("n4");
        planFor(60);
        assertThat(cluster.state.topology().counters()).anyMatch(placement -> placement.heldBy("n4"));

        cluster.neverArriving.add("n4");
        planFor(120);
        assertThat(cluster.state.topology().counters()).noneMatch(placement -> placement.heldBy("n4"));
    }

    @Test
    void aCopyThatIsBeingRefilledGetsMinutes() {
        cluster.slow.add("n4");
        cluster.gated.add("n4");
        planFor(240);
        assertThat(followedBy("n4")).isNotEmpty();
        planFor(120);
        assertThat(followedBy("n4")).isEmpty();
    }

    @Test
    void nothingMovesWhileAllFollowersAreBehind() {
        List<Placement> before = cluster.placements();
        cluster.slow.addAll(List.of("n1", "n2", "n3", "n4"));
        planFor(120);
        assertThat(cluster.placements()).isEqualTo(before);
    }

    @Test
    void anAddedNodeTakesCopiesThatLackTheMemoryToLoad() {
        cluster.gated.addAll(List.of("n3", "n4"));
        cluster.gated.forEach(node -> cluster.spareMemory.put(node, 0L));
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(4, 0)));
        planFor(120);
        assertThat(followedBy("n5")).as("the added node's ledgers").isNotEmpty();
    }

    private List<LedgerShard> followedBy(String node) {
        return cluster.state.topology().ledgers().stream()
                .filter(shard -> shard.placement().target().indexOf(node) > 0)
                .toList();
    }

    private void planFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.plan();
        }
    }
}
