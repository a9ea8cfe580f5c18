package hushcount.server.counter.file;

import hushcount.server.store.DiskGuard;
import hushcount.server.store.HugePages;
import hushcount.server.store.MemoryShares;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The memory of a node's open days, as equal pages that never move and may hold anything at first. Pages that may be paged out come from a
 * scratch file once memory is short, and the others are refused at last: see {@link MemoryShares}.
 */
public final class Pages {
    public static final int BYTES = 1 << 15;

    private static final int MEMORY_REGION_BYTES = HugePages.BYTES;
    private static final int FILE_REGION_BYTES = 8 << 20;

    private final Path directory;
    private final DiskGuard disk;
    private final MemoryShares shares;
    /** The regions that have a free page. The oldest is filled first, so that gaps close before memory grows. */
    private final SequencedSet<Region> memoryWithRoom = new LinkedHashSet<>();

    private final SequencedSet<Region> filesWithRoom = new LinkedHashSet<>();
    private volatile long residentBytes;

    /** A mapping whose pages go to any shards. It ends when they have all come back. */
    private abstract static class Region {
        final MemorySegment memory;
        final Set<Region> withRoom;
        final BitSet taken = new BitSet();

        Region(MemorySegment memory, Set<Region> withRoom) {
            this.memory = memory;
            this.withRoom = withRoom;
            withRoom.add(this);
        }

        int take() {
            int page = taken.nextClearBit(0);
            taken.set(page);
            if (taken.cardinality() == memory.byteSize() / BYTES) {
                withRoom.remove(this);
            }
            return page;
        }

        void giveBack(BitSet pages) {
            taken.andNot(pages);
            if (taken.isEmpty()) {
                withRoom.remove(this);
                unmap();
            } else {
                withRoom.add(this);
            }
        }

        abstract void unmap();
    }

    /** Shards grow side by side and so share every region. One that leaves must free its pages, not wait for the rest. */
    private final class MemoryRegion extends Region {
        private final HugePages mapping;
        private final BitSet discarded = new BitSet();

        MemoryRegion(HugePages mapping) {
            super(mapping.memory(), memoryWithRoom);
            this.mapping = mapping;
            addResident(memory.byteSize());
        }

        @Override
        int take() {
            int page = taken.nextClearBit(0);
            if (discarded.get(page)) {
                requireMemory();
                discarded.clear(page);
                addResident(BYTES);
                if (discarded.isEmpty()) {
                    mapping.preferHugePages();
                }
            }
            return super.take();
        }

        @Override
        void giveBack(BitSet pages) {
            super.giveBack(pages);
            if (!taken.isEmpty()) {
                pages.stream().forEach(page -> mapping.discard((long) page * BYTES, BYTES));
                discarded.or(pages);
                addResident(-(long) pages.cardinality() * BYTES);
            }
        }

        @Override
        void unmap() {
            mapping.close();
            addResident((long) discarded.cardinality() * BYTES - memory.byteSize());
        }
    }

    private final class FileRegion extends Region {
        private final ScratchFile file;

        FileRegion(ScratchFile file) {
            super(file.memory(), filesWithRoom);
            this.file = file;
        }

        @Override
        void unmap() {
            file.close();
        }
    }

    /** Scratch files go in the directory, and have no name once they are open. */
    public Pages(Path directory, long machineBytes) {
        this(directory, machineBytes, DiskGuard.none());
    }

    /** The same, on a disk that it shares. */
    public Pages(Path directory, long machineBytes, DiskGuard disk) {
        this.disk = disk;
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
        private final Map<Region, BitSet> held = new LinkedHashMap<>();
        private long bytes;
        private boolean hasFilePages;

        private Lease() {}

        /** Returns the address of a page that stays in memory. Write it first: a read makes a fresh page fault twice. */
        public long resident() {
            synchronized (Pages.this) {
                if (memoryWithRoom.isEmpty()) {
                    requireMemory();
                }
                return take(
                        memoryWithRoom.isEmpty()
                                ? new MemoryRegion(new HugePages(MEMORY_REGION_BYTES))
                                : memoryWithRoom.getFirst());
            }
        }

        /** Returns the address of a page that may lie on the disk, where it may be damaged. */
        public long pageable() {
            synchronized (Pages.this) {
                if (residentBytes < shares.countersBeforeSpilling()) {
                    return resident();
                }
                Region region = filesWithRoom.isEmpty()
                        ? new FileRegion(scratchFile(FILE_REGION_BYTES))
                        : filesWithRoom.getFirst();
                hasFilePages = true;
                return take(region);
            }
        }

        /** A file apart from the lease's pages, which the caller closes. */
        public ScratchFile scratchFile(long bytes) {
            try {
                return disk.writeAboveFloor(bytes, () -> new ScratchFile(directory, bytes));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        public boolean hasFilePages() {
            return hasFilePages;
        }

        public long bytes() {
            return bytes;
        }

        @Override
        public void close() {
            synchronized (Pages.this) {
                held.forEach(Region::giveBack);
                held.clear();
                bytes = 0;
            }
        }

        private long take(Region region) {
            int page = region.take();
            held.computeIfAbsent(region, _ -> new BitSet()).set(page);
            bytes += BYTES;
            return region.memory.address() + (long) page * BYTES;
        }
    }

    private void requireMemory() {
        if (residentBytes >= shares.countersAtMost()) {
            throw new OutOfMemoryError("the day's keys fill the memory that counters may use; add nodes");
        }
    }

    private synchronized void addResident(long bytes) {
        residentBytes += bytes;
    }
}
