package hushcount.server.counter;

import hushcount.env.Clock;
import hushcount.formats.Json;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory that the counters took before this node's start, and will take again once they have loaded. Without it, full nodes would
 * seem empty after a power cut, and acknowledge keys that they cannot hold.
 */
final class RememberedMemory {
    private static final Logger LOG = LoggerFactory.getLogger(RememberedMemory.class);
    private static final FileFormat FORMAT = new FileFormat("HCCM", 1);

    /** The file is written whenever the counters have grown or shrunk by so small a part of the machine. */
    private static final int STEPS = 128;

    /** Between loading its files and counting its rows again, a copy waits for the ledgers. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

    private final Clock clock;
    private final Path file;
    private final long stepBytes;
    private long savedBytes;
    private long loadedAtNanos;
    private volatile long expectedBytes;

    RememberedMemory(Clock clock, Path file, long machineBytes) {
        this.clock = clock;
        this.file = file;
        stepBytes = machineBytes / STEPS;
        loadedAtNanos = clock.nanoTime();
        try {
            savedBytes = Files.exists(file) ? Json.read(AtomicFile.read(file, FORMAT), Long.class) : 0;
        } catch (IOException e) {
            LOG.warn("The counters' memory is unknown until they have loaded: {}", e.toString());
        }
        expectedBytes = savedBytes;
    }

    /** 0 once they have loaded. */
    long expectedBytes() {
        return expectedBytes;
    }

    /** For one thread. */
    void note(long residentBytes, boolean areLoading) throws IOException {
        if (areLoading) {
            loadedAtNanos = clock.nanoTime();
        } else if (clock.nanoTime() - loadedAtNanos > LONGEST_PAUSE.toNanos()) {
            expectedBytes = 0;
        }
        // Rounded up, so that a node that was full is remembered as full.
        long bytes = residentBytes < stepBytes ? 0 : Math.ceilDiv(residentBytes, stepBytes) * stepBytes;
        if (bytes != savedBytes && bytes >= expectedBytes) {
            AtomicFile.write(file, FORMAT, Json.write(bytes));
            savedBytes = bytes;
        }
    }
}
