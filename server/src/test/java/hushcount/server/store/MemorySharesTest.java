package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemorySharesTest {
    @Test
    void aBusyNodeOfFourGibibytesCountsOnWhatRealServersHad() {
        var node = new MemoryShares(4L << 30);

        assertThat((double) node.roomWhenBusy() / node.machine()).isBetween(0.39, 0.45);
    }

    @ParameterizedTest
    @ValueSource(longs = {768, 1536, 4096, 16_384, 262_144})
    void plannedListenersLeaveRoomForAFullHeapAndNearlyForALostZone(long mebibytes) {
        var node = new MemoryShares(mebibytes << 20);

        assertThat(node.roomWhenBusy() + node.machine() / 4).isLessThan(node.wholeNode());
        assertThat(node.plannedForListeners() * 7 / 5).isPositive().isLessThan(node.roomWhenBusy());
    }
}
