package hushcount.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.MemoryShares;
import hushcount.server.view.ManualClock;
import java.lang.reflect.Proxy;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicLong;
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
    void soDoSlotsThatAreFarOver() {
        long farOver = 2 * JUST_OVER;

        assertThat(new Capacity(Environment.SYSTEM, DiskGuard.none(), () -> farOver, () -> farOver).hasMemory())
                .isTrue();
    }

    @Test
    void aDiskThatHoversAtItsReserveIsSteadyOnlyAMinuteAfterItWasLastFull() {
        var clock = new ManualClock();
        var env = (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) ->
                        method.invoke(method.getName().equals("nanoTime") ? clock : Environment.SYSTEM, arguments));
        var freeBytes = new AtomicLong(1L << 40);
        var capacity = new Capacity(env, new DiskGuard(freeBytes::get, 1 << 20), () -> 0, () -> 0);
        var none = new LongSummaryStatistics();
        assertThat(capacity.hasSteadyDisk()).isTrue();

        freeBytes.set(0);
        capacity.measure(none, none, 0, 0);
        freeBytes.set(1L << 40);
        clock.advanceMillis(59_000);
        capacity.measure(none, none, 0, 0);
        assertThat(capacity.hasDisk()).isTrue();
        assertThat(capacity.hasSteadyDisk()).isFalse();

        clock.advanceMillis(1_000);
        assertThat(capacity.hasSteadyDisk()).isTrue();
    }

    @Test
    void theReserveKeepsRoomForWhatCountersWillMakeOfTheWaitingRows() {
        var capacity = new Capacity(Environment.SYSTEM, new DiskGuard(() -> 300 << 20, 100 << 20), () -> 0, () -> 0);
        var none = new LongSummaryStatistics();
        capacity.measure(none, none, 0, 150 << 20);
        assertThat(capacity.hasDisk()).isTrue();
        capacity.measure(none, none, 0, 250 << 20);
        assertThat(capacity.hasDisk()).isFalse();
    }

    @Test
    void tablesThatCannotGiveWayFillTheNode() {
        assertThat(new Capacity(Environment.SYSTEM, DiskGuard.none(), () -> JUST_OVER, () -> 0).hasMemory())
                .isFalse();
    }
}
