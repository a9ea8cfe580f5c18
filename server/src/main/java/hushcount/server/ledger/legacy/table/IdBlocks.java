package hushcount.server.ledger.legacy.table;

import hushcount.server.store.RawMemory;
import hushcount.server.store.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Where an {@link IdFile}'s blocks are: in a scratch file, or in their table's memory while the disk has no room or fails
 * writes. So a full disk stops no copy. Buffers are on the heap, and hold whole blocks from position 0.
 */
final class IdBlocks {
    static final int BLOCK_BYTES = 4096;

    private final Scratch scratch;
    private final long bytes;
    private final Region memory;
    private Scratch.@Nullable Space file;
    private int appended;

    IdBlocks(Scratch scratch, PagePool pool, int blocks) {
        this.scratch = scratch;
        bytes = (long) blocks * BLOCK_BYTES;
        memory = new Region(pool, BLOCK_BYTES);
        file = scratch.open(bytes).orElse(null);
    }

    boolean isInMemory() {
        return file == null;
    }

    void append(ByteBuffer blocks) {
        if (file != null && !file.append(blocks)) {
            moveToMemory(file);
        }
        if (file == null) {
            hold(blocks);
        }
        appended += blocks.limit() / BLOCK_BYTES;
    }

    void read(int firstBlock, ByteBuffer into) {
        if (file == null) {
            for (int at = 0; at < into.limit(); at += BLOCK_BYTES) {
                RawMemory.copyTo(
                        into.array(),
                        into.arrayOffset() + at,
                        memory.address(firstBlock + at / BLOCK_BYTES),
                        BLOCK_BYTES);
            }
            return;
        }
        try {
            file.read(into, (long) firstBlock * BLOCK_BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Says whether it did. A failure changes nothing. */
    boolean moveToDisk() {
        Scratch.Space target = file == null && scratch.overflowOf(bytes) == 0
                ? scratch.open(bytes).orElse(null)
                : null;
        if (target == null) {
            return false;
        }
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        for (int number = 0; number < appended; number++) {
            read(number, block.clear());
            if (!target.append(block)) {
                target.close();
                return false;
            }
        }
        file = target;
        memory.clear();
        return true;
    }

    void close() {
        memory.clear();
        if (file != null) {
            file.close();
        }
    }

    private void moveToMemory(Scratch.Space failed) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        for (int number = 0; number < appended; number++) {
            read(number, block.clear());
            hold(block);
        }
        file = null;
        failed.close();
    }

    private void hold(ByteBuffer blocks) {
        for (int at = 0; at < blocks.limit(); at += BLOCK_BYTES) {
            RawMemory.copyFrom(blocks.array(), blocks.arrayOffset() + at, memory.address(memory.add(1)), BLOCK_BYTES);
        }
    }
}
