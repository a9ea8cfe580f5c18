package hushcount.client;

import hushcount.wire.Bounds;
import hushcount.wire.IdHasher;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Lends {@link EventBlock}s to buffers. One that is never given back is simply garbage. Safe for many threads. */
final class BlockPool {
    /** A run has a fixed cost of a few cache misses, so it should be long. A block takes 100 bytes for each event. */
    private static final int MOST_EVENTS = 4096;

    private static final int FEWEST_EVENTS = 16;
    private static final int MOST_SPARE_BLOCKS = 16;

    private final IdHasher hasher;
    private final Queue<EventBlock> spare = new ArrayBlockingQueue<>(MOST_SPARE_BLOCKS);

    BlockPool(IdHasher hasher) {
        this.hasher = hasher;
    }

    /** A program may fill thousands of small buffers at once, so a new block is no larger than it must be. */
    EventBlock take(int expectedEvents) {
        int capacity = (int) Bounds.clamp(expectedEvents + 1L, FEWEST_EVENTS, MOST_EVENTS);
        EventBlock block = spare.poll();
        return block != null && block.capacity() >= capacity ? block : new EventBlock(hasher, capacity);
    }

    /** What to go on with after a block that was filled, and is empty again. */
    EventBlock next(EventBlock drained) {
        return drained.capacity() < MOST_EVENTS ? take(4 * drained.capacity()) : drained;
    }

    /** The block must be empty. */
    void giveBack(EventBlock block) {
        spare.offer(block);
    }
}
