package hushcount.server.counter.file;

import static hushcount.server.store.NativeMemory.ALL;

import hushcount.server.store.HugePages;
import hushcount.server.store.MemoryShares;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a node's open days, as equal pages of zeros that never move. Pages that may be paged out come from a
 * scratch file once memory is short, and the others are refused at last: see {@link MemoryShares}.
 */
public final class Pages {
    public static final int BYTES = 1 << 15;

    private static final int MEMORY_REGION_BYTES = HugePages.BYTES;
    private static final int FILE_REGION_BYTES = 8 << 20;

    private final Path directory;
    private final MemoryShares shares;
    private @Nullable Region inMemory;
    private @Nullable Region inFile;
    private volatile long residentBytes;

    /** A mapping that hands out its pages in turn, and ends when they have all come back. */
    private static final class Region {
        final MemorySegment memory;
        final Runnable unmap;
        int taken;
        int held;

        Region(MemorySegment memory, Runnable unmap) {
            this.memory = memory;
            this.unmap = unmap;
        }

        boolean hasRoom() {
            return held > 0 && (long) taken * BYTES < memory.byteSize();
        }
    }

    /** Scratch files go in the directory, and have no name once they are open. */
    public Pages(Path directory) {
        this(directory, MemoryShares.THIS_MACHINE.machine());
    }

    public Pages(Path directory, long machineBytes) {
        this.directory = directory;
        this.shares = new MemoryShares(machineBytes);
    }

    /** What the system cannot page out. */
    public long residentBytes() {
        return residentBytes;
    }

    /** False some time before pages are refused: rows that are on their way must still fit. */
    public boolean hasRoom() {
        return residentBytes < shares.countersBeforeRefusing();
    }

    public Lease lease() {
        return new Lease();
    }

    /** Pages that are given back together. Nothing stops a read of them after that. */
    public final class Lease implements AutoCloseable {
        private final List<Region> sources = new ArrayList<>();
        private boolean hasFilePages;

        private Lease() {}

        /** Returns the address of a page that stays in memory. */
        public long resident() {
            synchronized (Pages.this) {
                if (inMemory == null || !inMemory.hasRoom()) {
                    inMemory = mapMemory();
                }
                long page = take(inMemory);
                // Read before it is written, a fresh page faults twice, and interrupts every core.
                ALL.asSlice(page, BYTES).fill((byte) 0);
                return page;
            }
        }

        /** Returns the address of a page that may lie on the disk, where it may be damaged. */
        public long pageable() {
            synchronized (Pages.this) {
                if (residentBytes < shares.countersBeforeSpilling()) {
                    return resident();
                }
                if (inFile == null || !inFile.hasRoom()) {
                    inFile = mapFile();
                }
                hasFilePages = true;
                return take(inFile);
            }
        }

        /** A file apart from the lease's pages, which the caller closes. */
        public ScratchFile scratchFile(long bytes) {
            return new ScratchFile(directory, bytes);
        }

        public boolean hasFilePages() {
            return hasFilePages;
        }

        public long bytes() {
            return (long) sources.size() * BYTES;
        }

        @Override
        public void close() {
            synchronized (Pages.this) {
                for (Region region : sources) {
                    if (--region.held == 0) {
                        region.unmap.run();
                    }
                }
                sources.clear();
            }
        }

        private long take(Region region) {
            sources.add(region);
            region.held++;
            return region.memory.address() + (long) region.taken++ * BYTES;
        }
    }

    private Region mapMemory() {
        if (residentBytes >= shares.countersAtMost()) {
            throw new OutOfMemoryError("the day's keys fill the memory that counters may use; add nodes");
        }
        HugePages pages = new HugePages(MEMORY_REGION_BYTES);
        addResident(MEMORY_REGION_BYTES);
        return new Region(pages.memory(), () -> {
            pages.close();
            addResident(-MEMORY_REGION_BYTES);
        });
    }

    private synchronized void addResident(long bytes) {
        residentBytes += bytes;
    }

    private Region mapFile() {
        ScratchFile file = new ScratchFile(directory, FILE_REGION_BYTES);
        return new Region(file.memory(), file::close);
    }
}
