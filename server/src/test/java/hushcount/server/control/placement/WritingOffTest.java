package hushcount.server.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.control.PaperCluster;
import hushcount.server.control.orders.Administration;
import hushcount.server.control.state.ControllerState.AuditEntry;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The orders that drop a shard's copies act only while they are needed, and once cut-off nodes have stopped acknowledging. */
class WritingOffTest {
    private static final LocalDate TODAY = LocalDate.parse("2026-03-05");

    private final PaperCluster cluster = new PaperCluster(7, 0);
    private final LedgerShard shard = cluster.state.topology().ledgers().getFirst();
    private final List<String> members = shard.placement().members();

    @Test
    void declareLostWaitsOutTheLease() {
        assertWaits(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
    }

    @Test
    void abandonDayWaitsOutTheLease() {
        assertWaits(new AdminRequest.AbandonDay(TODAY));
    }

    @Test
    void abandonDayWaitsForOneSilentNodeToo() {
        cluster.waitOutARestart();
        cluster.down.add(members.getFirst());
        pass(5);
        assertThatThrownBy(() -> give(new AdminRequest.AbandonDay(TODAY)))
                .hasMessageContaining("may still be acknowledging");
    }

    @Test
    void theReturnOfTheNodesLetsNeitherOrderThrough() {
        List<String> two = members.subList(0, 2);
        cluster.down.addAll(two);
        cluster.waitUntilGone();
        cluster.down.clear();
        cluster.restarted = true;
        pass(1);
        assertRefused(503, new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        assertRefused(503, new AdminRequest.AbandonDay(TODAY));

        cluster.waitUntilGone();
        assertRefused(409, new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        assertRefused(409, new AdminRequest.AbandonDay(TODAY, two, false));
        assertRefused(409, new AdminRequest.AbandonDay(TODAY, List.of(), true));
        give(new AdminRequest.AbandonDay(TODAY));
    }

    @Test
    void copiesThatStayInTroubleAreWrittenOffUnlessTheOrderTookTheirNodesForGone() {
        List<String> two = members.subList(0, 2);
        cluster.disproven.addAll(two);
        cluster.waitUntilGone();
        assertRefused(409, new AdminRequest.DeclareLost(shard.id(), members.get(2), two));
        give(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        assertThat(cluster.state.topology().ledgers()).doesNotContain(shard);
    }

    @Test
    void aNodeThatReturnsGetsTheShardAgainOnlyOnceItsWrittenOffCopyIsGone() {
        PaperCluster three = new PaperCluster(3, 0);
        LedgerShard lost = three.state.topology().ledgers().getFirst();
        List<String> two = lost.placement().members().subList(0, 2);
        String survivor = lost.placement().members().getLast();
        three.down.addAll(two);
        three.waitUntilGone();
        three.order(new AdminRequest.DeclareLost(lost.id(), survivor), PaperCluster.START.toEpochMilli(), true);

        three.down.clear();
        three.withFormerCopies.addAll(two);
        three.waitOutARestart();
        three.settle();
        assertThat(holdersOf(lost, three)).containsExactly(survivor);

        three.withFormerCopies.clear();
        three.settle();
        assertThat(holdersOf(lost, three)).hasSize(3);
    }

    private static List<String> holdersOf(LedgerShard shard, PaperCluster cluster) {
        return cluster.state
                .topology()
                .ledger(shard.id())
                .orElseThrow()
                .placement()
                .holders();
    }

    private void assertRefused(int status, AdminRequest order) {
        assertThatThrownBy(() -> give(order))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(status));
    }

    @Test
    void declareLostCanBeRepeatedOnceTheShardHasGoneOn() {
        cluster.down.addAll(members.subList(0, 2));
        cluster.waitUntilGone();
        AdminRequest order = new AdminRequest.DeclareLost(shard.id(), members.get(2));
        Administration.Decision first = decide(order);
        cluster.state = first.next().withAction(new AuditEntry(PaperCluster.START, "root", first.action()));
        while (cluster.plan()) {
            cluster.report((_, _) -> List.of());
            assertThat(decide(order).next()).isSameAs(cluster.state);
        }
        LedgerShard whole = cluster.state.topology().ledger(shard.id()).orElseThrow();
        assertThat(whole.rescue()).isNull();
        assertThat(decide(order).answer()).isEqualTo(first.answer());

        String other = whole.placement().members().stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        assertThatThrownBy(() -> decide(new AdminRequest.DeclareLost(shard.id(), other)))
                .hasMessageContaining("has a leader");

        whole.placement().members().stream()
                .filter(node -> !members.contains(node))
                .forEach(cluster.down::add);
        cluster.waitUntilGone();
        assertThat(decide(order).next().topology().newestRescue())
                .as("after a second loss")
                .isGreaterThan(whole.lastRescue());
    }

    private Administration.Decision decide(AdminRequest order) {
        return new Administration(cluster.state, cluster.nodeReports, 0, true, (_, _) -> Optional.empty())
                .decide(order);
    }

    @Test
    void anotherSurvivorCanBeNamedOnceTheFirstHasFailedItsCheck() {
        cluster.down.addAll(members.subList(0, 2));
        cluster.waitUntilGone();
        give(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        AdminRequest second = new AdminRequest.DeclareLost(shard.id(), members.getFirst());
        cluster.down.clear();
        pass(1);
        assertThatThrownBy(() -> give(second))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("has a leader, so it is not lost");

        cluster.disproven.add(members.get(2));
        pass(1);
        give(second);
        assertThat(cluster.state
                        .topology()
                        .ledger(shard.id())
                        .orElseThrow()
                        .placement()
                        .members())
                .containsExactly(members.getFirst());
    }

    @Test
    void anotherSurvivorCanBeNamedOnceTheFirstHasDiedAndItsLeaseIsOut() {
        cluster.down.addAll(members.subList(0, 2));
        cluster.waitUntilGone();
        give(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        AdminRequest second = new AdminRequest.DeclareLost(shard.id(), members.getFirst());
        cluster.down.clear();
        cluster.down.add(members.get(2));
        pass(ClusterView.LEASE.toSeconds());
        assertThatThrownBy(() -> give(second)).hasMessageContaining("may still be acknowledging");

        pass(10);
        give(second);
        assertThat(cluster.state
                        .topology()
                        .ledger(shard.id())
                        .orElseThrow()
                        .placement()
                        .members())
                .containsExactly(members.getFirst());
    }

    private void assertWaits(AdminRequest order) {
        pass(1);
        cluster.down.addAll(members.subList(0, 2));
        pass(ClusterView.LEASE.toSeconds());
        assertThatThrownBy(() -> give(order)).hasMessageContaining("may still be acknowledging");

        pass(10);
        give(order);
        assertThat(cluster.state.topology().ledgers()).doesNotContain(shard);
    }

    private void give(AdminRequest order) {
        cluster.order(order, PaperCluster.START.toEpochMilli(), true);
    }

    private void pass(long seconds) {
        for (long second = 0; second < seconds; second++) {
            cluster.report((_, _) -> List.of());
        }
    }
}
