package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status.NodeStatus;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.Day;
import hushcount.server.view.StoredCatalogue;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedFileCopiesTest {
    private final PaperCluster cluster = new PaperCluster(4, 0);

    @BeforeEach
    void storeACatalogueThatOnlyOneNodeStillHas() {
        cluster.settle();
        cluster.commit(cluster.state.with(cluster.state.schedule().with(new StoredCatalogue("file", Instant.EPOCH))));
        cluster.withoutSharedFiles.addAll(List.of("n2", "n3", "n4"));
    }

    @Test
    void aNodeWithoutTheCatalogueIsNotUp() {
        cluster.settle();
        Diagnosis diagnosis = new Diagnosis(cluster.state, cluster.nodeReports);

        assertThat(diagnosis.nodes())
                .extracting(NodeStatus::state)
                .containsExactly("up", "starting", "starting", "starting");
        assertThat(diagnosis.problems()).anyMatch(problem -> problem.startsWith("n2 has no copy of the catalogue"));
    }

    @Test
    void aDrainedNodeStaysUntilMostOfTheControllerHasIt() {
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.settle();
        cluster.withoutSharedFiles.remove("n2");
        cluster.settle();
        assertThat(isMember("n1")).isTrue();

        cluster.withoutSharedFiles.remove("n3");
        cluster.settle();
        assertThat(isMember("n1")).isFalse();
    }

    @Test
    void noLedgerLeavesTheNodesThatHaveTheDaysCatalogue() {
        Day today = cluster.state.schedule().days().getLast();
        cluster.commit(cluster.state.with(cluster.state
                .schedule()
                .with(new Day(today.plan().withCatalogue("file"), today.lateness(), today.earliness(), false, null))));
        long held = ledgersOn("n1");
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.settle();
        assertThat(ledgersOn("n1")).isPositive().isEqualTo(held);

        cluster.withoutSharedFiles.clear();
        cluster.settle();
        assertThat(isMember("n1")).isFalse();
    }

    private long ledgersOn(String node) {
        return cluster.state.topology().ledgers().stream()
                .filter(shard -> shard.placement().heldBy(node))
                .count();
    }

    @Test
    void aSilentOneThatMayHaveTheLastCopyStaysUntilItIsGivenUp() {
        cluster.order(new AdminRequest.Drain("n1"));
        cluster.settle();
        cluster.down.add("n1");
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(isMember("n1")).isTrue();

        cluster.order(new AdminRequest.GiveUp("n1"));
        cluster.settle();
        assertThat(isMember("n1")).isFalse();
    }

    private boolean isMember(String node) {
        return cluster.state.topology().roster().node(node).isPresent();
    }
}
