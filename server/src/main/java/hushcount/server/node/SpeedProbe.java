package hushcount.server.node;

import hushcount.env.Clock;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

/**
 * Times a fixed piece of work, so that the controller can give a much slower machine less to do. Copies move when the figure
 * changes. So it is the median of half an hour, it ignores small changes, and it outlasts a restart.
 */
final class SpeedProbe {
    static final int SAMPLES = 180;

    private static final Duration GAP = Duration.ofSeconds(10);
    private static final double LEAST_CHANGE = 1.25;
    private static final FileFormat FORMAT = new FileFormat("HCSP", 1);

    /** So few that the work is seldom interrupted, even on a busy core. */
    private static final int STEPS = 100_000;

    private final Clock clock;
    private final Path file;
    private final long[] table = new long[1 << 12];
    private final long[] sampleNanos = new long[SAMPLES];
    private int sampled;
    private volatile long workNanos;

    SpeedProbe(Clock clock, Path file) {
        this.clock = clock;
        this.file = file;
        try {
            workNanos = new ByteReader(AtomicFile.read(file, FORMAT)).readLong();
        } catch (IOException missingOrDamaged) {
            workNanos = 0;
        }
    }

    /** 0 until it has been measured. */
    long workNanos() {
        return workNanos;
    }

    /** For one thread. Returns the time until the next call. */
    Duration probe() throws IOException {
        long startNanos = clock.nanoTime();
        work();
        sampleNanos[sampled++] = clock.nanoTime() - startNanos;
        if (sampled == SAMPLES) {
            sampled = 0;
            Arrays.sort(sampleNanos);
            long median = sampleNanos[SAMPLES / 2];
            if ((double) Math.max(median, workNanos) > LEAST_CHANGE * Math.min(median, workNanos)) {
                workNanos = median;
                AtomicFile.write(
                        file, FORMAT, new ByteWriter().writeLong(median).toByteArray());
            }
        }
        return GAP;
    }

    /** Hashing and counting, like most of a node's work. */
    private void work() {
        for (int step = 0; step < STEPS; step++) {
            long mixed = step * 0x9e37_79b9_7f4a_7c15L;
            table[(int) (((mixed ^ (mixed >>> 32)) * 0xd6e8_feb8_6659_fd93L) >>> 52)]++;
        }
    }
}
