package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import org.junit.jupiter.api.Test;

class HeapSharesTest {
    private static final HeapShares HEAP = new HeapShares(1 << 30);

    @Test
    void everyQueueOnTheBinaryEventsWayCanBeFullAtOnce() {
        assertThat(ofEvents()).isLessThan(HEAP.heap());
    }

    @Test
    @KnownBug(ids = "H95", shownBy = "with HTTP and the readers' caches")
    void allSharesAddUpToLessThanTheHeap() {
        long ofHttp = 2 * HEAP.largeHttpLane() + HEAP.streamsLane() + 2 * HEAP.smallHttpLane();
        long ofCaches = HEAP.cachedReleases() + 2 * HEAP.cachedSpanTotals() + HEAP.cachedCharts() + HEAP.cachedLookUps() + HEAP.cachedFieldValues() + HEAP.cachedAnswers();
        assertThat(ofEvents() + ofHttp + ofCaches)
                .as("with HTTP and the readers' caches")
                .isLessThan(HEAP.heap());
    }

    private static long ofEvents() {
        return 2 * HEAP.port()
                + HEAP.heldBackEntries()
                + HEAP.cachedEntries()
                + Math.max(HEAP.unwrittenEffects(), HEAP.olderLedgersUndo())
                + HEAP.effectsForOpenings()
                + HEAP.entriesToReplay()
                + HEAP.rowsAhead()
                + HEAP.uncountedRows()
                + HEAP.relayedRows()
                + HEAP.cachedRows()
                + HEAP.unwrittenJournal();
    }
}
