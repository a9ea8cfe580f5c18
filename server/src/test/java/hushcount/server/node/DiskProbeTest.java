package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest implements Clock {
    private long nanos;

    @Test
    void aDiskHasFailedWhileItHasRefusedWritesForAMinute(@TempDir Path folder) throws IOException {
        Path file = Files.createDirectory(folder.resolve("probe"));
        DiskProbe disk = new DiskProbe(this, file);
        assertThat(hasFailedAfter(disk, Duration.ofSeconds(59))).isFalse();
        assertThat(hasFailedAfter(disk, Duration.ofSeconds(2))).isTrue();

        Files.delete(file);
        assertThat(hasFailedAfter(disk, Duration.ofHours(1))).isFalse();
    }

    private boolean hasFailedAfter(DiskProbe disk, Duration time) {
        disk.probe();
        nanos += time.toNanos();
        return disk.hasFailed();
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
