package hushcount.server.counter.copy;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.view.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardDirectoryTest {
    @Test
    void aShardThatMovedAwayStaysWhileItHasADayThatTheControllerLacks(@TempDir Path root) throws IOException {
        ShardDirectory shard = new ShardDirectory(Files.createDirectory(root.resolve("0")));
        for (int day : List.of(10, 11, 12)) {
            Files.createFile(shard.archive(day));
        }

        shard.deleteAfterMove(lacking(12, 11));
        assertThat(shard.archives()).containsExactly(11, 12);

        shard.deleteAfterMove(lacking(13, 11));
        assertThat(shard.root()).doesNotExist();
    }

    private static Schedule lacking(int day, int firstRetainedDay) {
        return new Schedule(1, 0, firstRetainedDay, List.of()).withPast(List.of(), IntStream.of(day));
    }
}
