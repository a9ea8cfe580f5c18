package hushcount.server.counter.file;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class KnownRunsTest implements Clock {
    private static final int BYTES = 8 << 20;

    private long nanos;

    /** Cutting the file short takes pages out of the memory on any file system. */
    @ParameterizedTest(name = "{0} MiB are left after {1} s")
    @CsvSource({"0, 0", "6, 1"})
    void theLossOfAllPagesShowsAtOnceAndThatOfSomeWithinASecond(long leftMebibytes, int seconds, @TempDir Path root)
            throws IOException {
        try (FileChannel file = FileChannel.open(Files.write(root.resolve("log"), new byte[BYTES]), READ, WRITE);
                Arena arena = Arena.ofConfined()) {
            MemorySegment content = file.map(FileChannel.MapMode.READ_ONLY, 0, BYTES, arena);
            Section run = new Section(Section.Kind.RUN, 0, 0, content, 0);
            KnownRuns known = new KnownRuns(this);
            content.load();
            assertThat(known.isInMemory(run)).isTrue();

            file.truncate(leftMebibytes << 20);
            nanos += Duration.ofSeconds(seconds).toNanos();
            assertThat(known.isInMemory(run)).isFalse();
            assertThat(known.isInMemory(run)).as("asked again").isFalse();
        }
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
