package hushcount.server.counter.file;

import static hushcount.server.store.MappedFiles.PAGE_BYTES;

import hushcount.server.store.MappedFiles;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Makes every seek in a run wait for the disk once, unless the whole run is in memory. An open day's keys lie in the order
 * in which they came, so an analyst can have a played key's page cached by asking for a key that it played just after.
 * Without this, that key would be answered sooner than one that nobody played.
 */
public final class ColdPages {
    private final MemorySegment content;
    private final BitSet cold;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from dropping the reads.
    private int touched;

    /** Call it just before the seeks. It loads the run's index, through which their paths would differ too. */
    public ColdPages(Section run, KeyIndex keys, RunFacts facts) {
        content = run.content();
        // An archive's keys lie in the order of a secret hash, so nobody knows their neighbours.
        if (keys instanceof KeyDirectory || facts.isInMemory(run)) {
            cold = new BitSet(0);
            return;
        }
        long indexStart = new TableCursor(run).indexStart();
        run.readAhead(indexStart, content.byteSize() - indexStart);
        content.asSlice(indexStart).load();
        cold = MappedFiles.absentPages(content);
    }

    /** If the block that the run has just read was in memory, reads as much from a page that is not. */
    public void evenOut(Run run) {
        if (!cold.isEmpty()) {
            long block = run.blockStart();
            int page = pageOf(block);
            int read = page;
            if (!cold.get(page) && !cold.get(pageOf(block + TableWriter.BLOCK_BYTES))) {
                read = cold.nextSetBit(ThreadLocalRandom.current().nextInt(cold.length()));
            }
            touch(block + (long) (read - page) * PAGE_BYTES);
            touch(block + (long) (read - page) * PAGE_BYTES + TableWriter.BLOCK_BYTES);
        }
    }

    private void touch(long offset) {
        long within = Math.clamp(offset, 0, content.byteSize() - 1);
        touched += content.get(ValueLayout.JAVA_BYTE, within);
        cold.clear(pageOf(within));
    }

    private int pageOf(long offset) {
        return (int) ((content.address() % PAGE_BYTES + offset) / PAGE_BYTES);
    }
}
