package hushcount.server.ledger.slot;

import hushcount.server.store.HugePages;
import hushcount.server.store.RawMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a {@link Repacker} works in. It is kept for the next one, because the system clears every page that it hands out,
 * which took a fifth of a checkpoint's time.
 */
final class Workspace implements AutoCloseable {
    private static final Queue<Workspace> SPARE = new ArrayBlockingQueue<>(1);

    /** Memory for one purpose. It holds whatever its last user left. */
    static final class Area {
        /** An area is too large if it has more than this beyond twice what is asked for. */
        private static final long SLACK_BYTES = 4L * HugePages.BYTES;

        /** Large and small slots take turns, so an area shrinks only once it has been too large so many times in a row. */
        private static final int MOST_WASTEFUL_USES = 32;
        /** Only a checkpoint that has fallen far behind needs more. */
        private static final long MOST_KEPT_BYTES = 96 << 20;

        private @Nullable HugePages pages;
        private long writtenBytes;
        private int wastefulUses;

        /** Its content may be lost. */
        MemorySegment take(long bytes) {
            HugePages present = pages;
            boolean isWasteful = present != null && present.memory().byteSize() > 2 * bytes + SLACK_BYTES;
            wastefulUses = isWasteful ? wastefulUses + 1 : 0;
            if (present == null || present.memory().byteSize() < bytes || wastefulUses > MOST_WASTEFUL_USES) {
                keepAtMost(0);
                present = new HugePages(RawMemory.roundUp(bytes + bytes / 2 + 1, HugePages.BYTES));
                pages = present;
                writtenBytes = 0;
            }
            // A page that is read first costs a second fault, and older systems then break it into small ones.
            for (; writtenBytes < bytes; writtenBytes += HugePages.BYTES) {
                RawMemory.putByte(present.memory().address() + writtenBytes, 0);
            }
            return present.memory().asSlice(0, bytes);
        }

        /** Frees it if it is larger. */
        void keepAtMost(long bytes) {
            if (pages != null && pages.memory().byteSize() > bytes) {
                pages.close();
                pages = null;
            }
        }
    }

    final Area image = new Area();
    final Area tail = new Area();
    final Area output = new Area();
    /** Few checkpoints make a new filter, so this one is not kept. */
    final Area filter = new Area();

    private Workspace() {}

    static Workspace take() {
        return Objects.requireNonNullElseGet(SPARE.poll(), Workspace::new);
    }

    /** Must come only once. */
    @Override
    public void close() {
        List<Area> kept = List.of(image, tail, output);
        filter.keepAtMost(0);
        kept.forEach(area -> area.keepAtMost(Area.MOST_KEPT_BYTES));
        if (!SPARE.offer(this)) {
            kept.forEach(area -> area.keepAtMost(0));
        }
    }
}
