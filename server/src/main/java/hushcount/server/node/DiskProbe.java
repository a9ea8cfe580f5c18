package hushcount.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hushcount.env.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Shows whether the disk completes writes. A node whose disk hangs or refuses them goes on answering, and would look well. */
final class DiskProbe {
    private static final Duration GAP = Duration.ofSeconds(5);
    private static final Duration STALL = Duration.ofSeconds(4);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Clock clock;
    private final Path file;
    private volatile @Nullable Long tryingSinceNanos;

    DiskProbe(Clock clock, Path file) {
        this.clock = clock;
        this.file = file;
    }

    /** For a thread of its own, since it may never return. It writes in place, which a full disk allows. */
    Duration probe() {
        if (tryingSinceNanos == null) {
            tryingSinceNanos = clock.nanoTime();
        }
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            channel.write(ByteBuffer.allocate(1), 0);
            channel.force(false);
            tryingSinceNanos = null;
        } catch (IOException ignored) {
            // The replicas log the cause, and this shows in hasFailed if it lasts.
        }
        return GAP;
    }

    boolean hasFailed() {
        return hasWaited(PATIENCE);
    }

    boolean hasStalled() {
        return hasWaited(STALL);
    }

    private boolean hasWaited(Duration time) {
        Long since = tryingSinceNanos;
        return since != null && clock.nanoTime() - since > time.toNanos();
    }
}
