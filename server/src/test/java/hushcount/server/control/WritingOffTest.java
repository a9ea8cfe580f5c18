package hushcount.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Refusal;
import hushcount.server.view.ClusterView;
import hushcount.server.view.LedgerShard;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The orders that drop a shard's copies wait until nodes that are merely cut off have stopped acknowledging. */
class WritingOffTest {
    private final PaperCluster cluster = new PaperCluster(7, 0);
    private final LedgerShard shard = cluster.state.topology().ledgers().getFirst();
    private final List<String> members = shard.placement().members();

    @Test
    void declareLostWaitsOutTheLease() {
        assertWaits(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
    }

    @Test
    void abandonDayWaitsOutTheLease() {
        assertWaits(new AdminRequest.AbandonDay(LocalDate.parse("2026-03-05")));
    }

    @Test
    void anotherSurvivorCanBeNamedOnceTheFirstHasFailedItsCheck() {
        cluster.down.addAll(members.subList(0, 2));
        cluster.waitUntilGone();
        give(new AdminRequest.DeclareLost(shard.id(), members.get(2)));
        AdminRequest second = new AdminRequest.DeclareLost(shard.id(), members.getFirst());
        cluster.down.clear();
        pass(1);
        assertThatThrownBy(() -> give(second)).isInstanceOf(Refusal.class);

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
