package hushcount.server.store;

import static hushcount.server.store.MappedFiles.PAGE_BYTES;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** This process's mappings of the files under a directory, as Linux shows them. */
public final class Mappings {
    private static final int MADV_DONTNEED = 4;

    /** A fault also maps the cached pages around it, in an aligned window of this many. */
    private static final int WINDOW_PAGES = 16;

    private final List<MemorySegment> mappings = new ArrayList<>();

    public Mappings(Path directory) throws IOException {
        String prefix = directory.toRealPath().toString();
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
            if (line.contains(prefix)) {
                String[] range = line.split("[- ]", 3);
                long start = Long.parseLong(range[0], 16);
                mappings.add(NativeMemory.ALL.asSlice(start, Long.parseLong(range[1], 16) - start));
            }
        }
    }

    /** The windows in which the work reads or writes a page, from the page tables. */
    public Set<Long> touchedBy(Runnable work) throws IOException {
        mappings.forEach(mapping -> NativeMemory.advise(mapping.address(), mapping.byteSize(), MADV_DONTNEED));
        work.run();
        Set<Long> windows = new HashSet<>();
        try (FileChannel pageMap = FileChannel.open(Path.of("/proc/self/pagemap"))) {
            for (MemorySegment mapping : mappings) {
                long page = mapping.address() / PAGE_BYTES;
                ByteBuffer flags = ByteBuffer.allocate((int) (mapping.byteSize() / PAGE_BYTES) * Long.BYTES);
                FileChannels.readFully(pageMap, flags, page * Long.BYTES);
                for (flags.rewind().order(ByteOrder.nativeOrder()); flags.hasRemaining(); page++) {
                    boolean present = flags.getLong() < 0;
                    if (present) {
                        windows.add(page / WINDOW_PAGES);
                    }
                }
            }
        }
        return windows;
    }

    public void blank() {
        mappings.forEach(mapping -> mapping.fill((byte) 0));
    }
}
