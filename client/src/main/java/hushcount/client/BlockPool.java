package hushcount.client;

import hushcount.wire.Bounds;
import hushcount.wire.IdHasher;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/** Lends {@link EventBlock}s to buffers. One that is never given back is simply garbage. Safe for many threads. */
final class BlockPool {
    /** A block takes 100 bytes for each event, and so many stay in the processor's cache. */
    private static final int USUAL_EVENTS = 4096;

    /** A run has a fixed cost of a few cache misses. Among hundreds of shards, that outweighs a larger block's. */
    private static final int EVENTS_A_RUN = 64;

    private static final int MOST_EVENTS = 32_768;

    private static final int FEWEST_EVENTS = 16;
    private static final int MOST_SPARE_BLOCKS = 16;

    private final IdHasher hasher;
    private final Queue<EventBlock> spare = new ArrayBlockingQueue<>(MOST_SPARE_BLOCKS);

    BlockPool(IdHasher hasher) {
        this.hasher = hasher;
    }

    /** A program may fill thousands of small buffers at once, so a new block is no larger than it must be. */
    EventBlock take(int expectedEvents, int shards) {
        int capacity = (int) Bounds.clamp(expectedEvents + 1L, FEWEST_EVENTS, fullEvents(shards));
        EventBlock block = spare.poll();
        return block != null && block.capacity() >= capacity ? block : new EventBlock(hasher, capacity);
    }

    /** What to go on with after a block that was filled, and is empty again. */
    EventBlock next(EventBlock drained, int shards) {
        return drained.capacity() < fullEvents(shards) ? take(4 * drained.capacity(), shards) : drained;
    }

    private static int fullEvents(int shards) {
        return (int) Bounds.clamp((long) EVENTS_A_RUN * shards, USUAL_EVENTS, MOST_EVENTS);
    }

    /** The block must be empty. */
    void giveBack(EventBlock block) {
        spare.offer(block);
    }
}
