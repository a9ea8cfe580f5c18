package hushcount.server.counter.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Section.Kind;
import hushcount.server.counter.tally.DayTally;
import hushcount.server.store.DiskGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard has saved a long span one release at a time. */
class DeferredMergeTest {
    private static final int LAST = DayLog.LONG_SPAN - 1;

    @TempDir
    Path root;

    private DayTally tally;
    private DayLog log;
    private byte[] answers;

    @BeforeEach
    void saveALongSpan() throws IOException {
        tally = ShardDays.empty(root);
        log = new DayLog(root.resolve("log"));
        for (int minute = 0; minute <= LAST; minute++) {
            ShardDays.save(tally, log, minute);
        }
        answers = ShardDays.read(tally.history(), LAST);
    }

    @AfterEach
    void close() {
        tally.close();
        log.close();
    }

    @Test
    void theLastReleaseDoesNotWaitForTheMergeWhichChangesNoAnswer() throws IOException {
        assertThat(log.contents().sections(Kind.RUN)).hasSize(DayLog.MOST_RUNS_IN_SPAN);
        assertThat(log.hasRunsToMerge()).isTrue();

        DayContents merged = log.mergeRuns();
        tally.saved(merged);

        assertThat(merged.sections(Kind.RUN)).hasSize(1);
        assertThat(log.hasRunsToMerge()).isFalse();
        assertThat(ShardDays.read(tally.history(), LAST)).isEqualTo(answers);
    }

    @Test
    void theNextCheckpointMakesUpForAMergeThatNeverCame() throws IOException {
        assertThat(ShardDays.save(tally, log, LAST + 1).sections(Kind.RUN)).hasSize(2);
    }

    @Test
    void neitherAMergeNorACheckpointTakesTheRoomThatIsKeptForTheLogs() throws IOException {
        long floor = 1 << 20;
        AtomicLong freeBytes = new AtomicLong(floor + 1000);
        long size = Files.size(root.resolve("log"));
        try (DayLog guarded = new DayLog(root.resolve("log"), new DiskGuard(freeBytes::get, 32 * floor))) {
            guarded.recover();
            assertThatIOException().isThrownBy(guarded::mergeRuns).matches(DiskGuard::ranOutOfRoom);
            assertThatIOException().isThrownBy(() -> ShardDays.save(tally, guarded, LAST + 1));
            assertThat(root.resolve("log")).hasSize(size);

            freeBytes.addAndGet(size);
            assertThat(ShardDays.save(tally, guarded, LAST + 1).sections(Kind.RUN))
                    .hasSize(2);
        }
    }

    @Test
    void aMergeThatIsCutShortLosesNoMinute() throws IOException {
        int before = (int) log.contents().file().byteSize();
        int after = (int) log.mergeRuns().file().byteSize();
        byte[] bytes = Files.readAllBytes(root.resolve("log"));

        for (int length : new int[] {before + 1, (before + after) / 2, after - 1, after}) {
            Path cut = Files.write(root.resolve("cut-" + length), Arrays.copyOf(bytes, length));
            try (DayLog found = ShardDays.recovered(cut);
                    DayTally restored = ShardDays.restored(found.contents(), root.resolve("pages-" + length))) {
                assertThat(found.hasRunsToMerge()).isEqualTo(length < after);
                assertThat(ShardDays.read(restored.history(), LAST)).isEqualTo(answers);
            }
        }
    }
}
