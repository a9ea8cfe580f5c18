package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapSharesTest {
    /** The first is what Java reports on a node of 4 GiB. {@link LruCacheTest} shows that the readers' caches give way. */
    @ParameterizedTest
    @ValueSource(longs = {928L << 20, 4L << 30, 30L << 30})
    void everyQueueAndEveryRequestCanBeAtItsLimitAtOnce(long heapBytes) {
        var heap = new HeapShares(heapBytes);

        long sum = 2 * heap.port()
                + heap.heldBackEntries()
                + heap.cachedEntries()
                + Math.max(heap.unwrittenEffects(), heap.olderLedgersUndo())
                + heap.effectsForOpenings()
                + heap.entriesToReplay()
                + heap.rowsAhead()
                + heap.uncountedRows()
                + heap.relayedRows()
                + heap.cachedRows()
                + heap.unwrittenJournal()
                + heap.allHttpRequests();

        assertThat(sum).isLessThan(heapBytes);
    }
}
