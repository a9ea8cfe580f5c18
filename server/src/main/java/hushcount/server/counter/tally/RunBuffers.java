package hushcount.server.counter.tally;

import hushcount.server.counter.file.ScratchFile;
import hushcount.server.counter.file.Section;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Holds runs off the heap until they are saved, where the collector would copy them in its pauses. One buffer usually
 * serves all minutes, since fresh memory is slow. Large lists of keys wait in scratch files. Only {@link #reading} is for any thread.
 */
final class RunBuffers implements AutoCloseable {
    /** A smaller run stays on the heap: copying it costs a collection less than a buffer would cost. */
    static final int LEAST_BYTES = 1 << 13;

    /** In the order of their minutes. */
    private final Deque<Buffer> unsaved = new ArrayDeque<>();

    /** Their runs are saved, but a reader may still have a history that names them. */
    private final List<Buffer> retired = new ArrayList<>();

    /** In the order of their minutes. */
    private final Deque<Spilled> spilled = new ArrayDeque<>();

    private final LongFunction<ScratchFile> scratchFiles;
    private final AtomicInteger readers = new AtomicInteger();
    private int savedMinute = -1;

    private record Spilled(ScratchFile file, int minute) {}

    private record Buffer(Arena arena, MemorySegment memory, int minute) {}

    RunBuffers(LongFunction<ScratchFile> scratchFiles) {
        this.scratchFiles = scratchFiles;
    }

    /** The same section, in memory that the system may page out. */
    Section spill(Section section) {
        ScratchFile file = scratchFiles.apply(section.content().byteSize());
        spilled.add(new Spilled(file, section.first()));
        return section.copiedTo(file.memory());
    }

    /** The same run, in a buffer. */
    Section hold(Section run) {
        long bytes = run.content().byteSize();
        if (bytes < LEAST_BYTES) {
            return run;
        }
        boolean isUnread = freeAllButOne();
        Buffer buffer = isUnread && !retired.isEmpty() ? retired.removeLast() : allocate(bytes);
        if (buffer.memory().byteSize() < bytes) {
            buffer.arena().close();
            buffer = allocate(bytes);
        }
        unsaved.add(new Buffer(buffer.arena(), buffer.memory(), run.first()));
        return run.copiedTo(buffer.memory());
    }

    /** To be called once new readers get a history without the runs through this minute of the day. */
    void retire(int minute) {
        savedMinute = minute;
        while (!unsaved.isEmpty() && unsaved.getFirst().minute() <= minute) {
            retired.add(unsaved.removeFirst());
        }
        freeAllButOne();
    }

    /** No buffer is used again or freed meanwhile. The reader must get its history inside. */
    <T> T reading(Supplier<T> reader) {
        readers.incrementAndGet();
        try {
            return reader.get();
        } finally {
            readers.decrementAndGet();
        }
    }

    /** Readers get an {@link IllegalStateException} from now on. */
    @Override
    public void close() {
        retired.addAll(unsaved);
        unsaved.clear();
        retired.forEach(buffer -> buffer.arena().close());
        retired.clear();
        spilled.forEach(section -> section.file().close());
        spilled.clear();
    }

    /** Returns false, and frees nothing, if there is a reader. */
    private boolean freeAllButOne() {
        boolean isUnread = readers.get() == 0;
        while (isUnread && retired.size() > 1) {
            retired.removeFirst().arena().close();
        }
        while (isUnread && !spilled.isEmpty() && spilled.getFirst().minute() <= savedMinute) {
            spilled.removeFirst().file().close();
        }
        return isUnread;
    }

    @SuppressWarnings("MustBeClosedChecker") // The buffer owns the arena.
    private static Buffer allocate(long bytes) {
        Arena arena = Arena.ofShared();
        return new Buffer(arena, arena.allocate(bytes + bytes / 4), 0);
    }
}
