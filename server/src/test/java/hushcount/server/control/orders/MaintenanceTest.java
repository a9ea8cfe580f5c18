package hushcount.server.control.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Impairment;
import hushcount.server.admin.Refusal;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.control.status.Diagnosis;
import hushcount.server.view.LedgerShard;
import hushcount.server.view.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MaintenanceTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private final PaperCluster cluster = new PaperCluster(6, 3);

    MaintenanceTest() {
        cluster.settle();
    }

    @Test
    void aMarkedZoneIsNotRebuiltUntilItsMarkEndsByItself() {
        List<Placement> before = cluster.placements();
        begin("n1", "n4");
        cluster.down.addAll(List.of("n1", "n4"));
        cluster.waitUntilGone();
        cluster.settle();
        assertThat(cluster.placements()).isEqualTo(before);
        assertThat(new Diagnosis(cluster.state, cluster.nodeReports).problems())
                .anyMatch(problem -> problem.startsWith("n1 and 1 more: under maintenance"));

        long end = PaperCluster.START.plus(HOUR).toEpochMilli();
        assertThat(maintenance().expire(end - 1)).isEmpty();
        cluster.commit(maintenance().expire(end).orElseThrow());
        cluster.settle();
        assertThat(cluster.placements()).noneMatch(placement -> placement.heldBy("n1") || placement.heldBy("n4"));
    }

    @Test
    void nodesAreRefusedWithoutWhichAGroupHasNoMajority() {
        assertThatThrownBy(() -> begin("n1", "n2", "n4", "n5")).hasMessageContaining("no majority");
        assertThatThrownBy(() -> begin("n9")).hasMessageContaining("no node n9");

        cluster.down.addAll(List.of("n2", "n5"));
        cluster.waitUntilGone();
        assertThatThrownBy(() -> begin("n1")).hasMessageContaining("no majority");
        assertThat(maintenance().describe().until()).isEmpty();
    }

    @Test
    void aStopWaitsUntilTheOtherCopiesHaveCaughtUpAndLead() {
        LedgerShard shard = cluster.state.topology().ledgers().getFirst();
        String lagging = shard.placement().members().get(2);
        cluster.gated.add(lagging);
        begin(shard.placement().members().get(1));
        reportAnew();
        assertThat(maintenance().describe().waitingFor()).contains(lagging + " " + Impairment.LEDGER_COPY.words);

        cluster.gated.clear();
        cluster.settle();
        // The paper cluster's leaders never hand over.
        assertThat(maintenance().describe().waitingFor())
                .isNotEmpty()
                .allMatch(reason -> reason.endsWith("led by another node"));
    }

    @Test
    void nothingMovesToANewNodeUntilTheMaintenanceEnds() {
        List<Placement> before = cluster.placements();
        begin("n1");
        cluster.order(new AdminRequest.AddNode(PaperCluster.node(6, 3)));
        cluster.settle();
        assertThat(cluster.placements()).isEqualTo(before);

        cluster.order(new AdminRequest.EndMaintenance(List.of()));
        cluster.settle();
        assertThat(cluster.placements()).anyMatch(placement -> placement.heldBy("n7"));
    }

    @Test
    void aNodeIsRefusedBesideAFullDisk() {
        cluster.fullDisks.addAll(List.of("n2", "n5"));
        cluster.report((_, _) -> List.of());
        assertThat(catchThrowable(() -> begin("n1")))
                .as("the refusal of a stop beside a full disk")
                .isInstanceOf(Refusal.class);
    }

    @Test
    void aNodeThatDiedJustBeforeTheOrderIsNotCountedOn() {
        cluster.down.add("n2");
        begin("n1");
        for (int second = 0; second < 10; second++) {
            assertThat(maintenance().describe().waitingFor()).anyMatch(reason -> reason.startsWith("n2 "));
            cluster.plan();
        }
    }

    @Test
    void aStopWaitsForASlowFollowerAndForAMemberThatTheControllerHasLeftOut() {
        begin("n1");
        cluster.slow.add("n2");
        cluster.nodeReports.noteControllerVoters(List.of("n1", "n2", "n4", "n5", "n6"));
        reportAnew();
        assertThat(maintenance().describe().waitingFor())
                .contains("n2 " + Impairment.BEHIND_LEADER.words, "n3 " + Impairment.BEHIND_LEADER.words);
    }

    @Test
    void aLeaderThatHasHeardNobodyYetTakesNoNodeForDown() {
        cluster.order(new AdminRequest.Drain("n6"));
        NodeReports none = new NodeReports();
        none.advance(0, cluster.state.topology().roster());
        Administration newLeader = new Administration(
                cluster.state, none, PaperCluster.START.toEpochMilli(), false, (_, _) -> Optional.empty());

        assertThat(List.of(
                        new AdminRequest.BeginMaintenance(List.of("n1"), HOUR),
                        new AdminRequest.DeclareLost(1, "n1"),
                        new AdminRequest.GiveUp("n6")))
                .allSatisfy(order ->
                        assertThatThrownBy(() -> newLeader.decide(order)).hasMessageContaining("Ask again"));
    }

    /** The first report after an order may have been made before it. */
    private void reportAnew() {
        cluster.plan();
        cluster.plan();
    }

    private void begin(String... nodes) {
        cluster.order(new AdminRequest.BeginMaintenance(List.of(nodes), HOUR));
    }

    private Maintenance maintenance() {
        return new Maintenance(cluster.state, cluster.nodeReports);
    }
}
