package hushcount.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BusyClockTest implements Clock {
    @TempDir
    Path folder;

    private long nanos;
    private long processNanos;

    @Test
    void whatTheHostTakesCountsAsBusy() throws IOException {
        Path statistics = Files.writeString(folder.resolve("stat"), "cpu  10 0 10 70 0 0 0 10 0 0\n");
        BusyClock clock = new BusyClock(this, () -> 40.0 / 70, () -> 0, statistics);
        Files.writeString(statistics, "cpu  40 0 20 100 0 0 0 40 0 0\n");
        nanos = 1000;

        assertThat(clock.nanos()).isEqualTo(700);
    }

    @Test
    void aPinnedProcessIsBusyOnAnIdleMachineThatKeepsNoStatistics() {
        BusyClock clock = new BusyClock(this, () -> -1, () -> processNanos, folder.resolve("none"));
        nanos = 1000;
        processNanos = 900;

        assertThat(clock.nanos()).isEqualTo(900);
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
