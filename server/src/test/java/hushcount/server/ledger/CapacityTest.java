package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.MemoryShares;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final long JUST_OVER = new MemoryShares(Environment.SYSTEM.memoryBytes()).listenersAndCounters() + 1;

    @Test
    void slotsThatHaveOvershotGiveWayInsteadOfMakingTheNodeGiveUpItsLeads() {
        var capacity = new Capacity(Environment.SYSTEM, DiskGuard.none(), () -> JUST_OVER, () -> JUST_OVER);

        assertThat(capacity.hasMemory()).isTrue();
        assertThat(capacity.slotBudgetBytes()).isLessThan(JUST_OVER);
    }

    @Test
    void tablesThatCannotGiveWayFillTheNode() {
        assertThat(new Capacity(Environment.SYSTEM, DiskGuard.none(), () -> JUST_OVER, () -> 0).hasMemory())
                .isFalse();
    }
}
