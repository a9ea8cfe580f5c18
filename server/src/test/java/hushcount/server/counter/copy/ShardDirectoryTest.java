package hushcount.server.counter.copy;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Minutes;
import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.server.settings.Lateness;
import hushcount.server.settings.Settings;
import hushcount.server.view.Day;
import hushcount.server.view.LostDays;
import hushcount.server.view.Publication;
import hushcount.server.view.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

    @Test
    void theDayOnWhichTheClusterWasCreatedAgainIsNoReasonToStay(@TempDir Path root) throws IOException {
        ShardDirectory shard = new ShardDirectory(Files.createDirectory(root.resolve("0")));
        Files.createFile(shard.archive(12));
        DayPlan plan = new DayPlan(12, Calibration.of(Settings.DEFAULT.privacy()), new DaySecret("0".repeat(64)));
        Day day = new Day(plan, Lateness.of(Duration.ZERO), Duration.ZERO, 0, 1, 0, 0, false, null, List.of());
        Schedule closed =
                lacking(12, 0).withDays(0, List.of(day.closedWith(new Publication(Minutes.lastOf(12), List.of(0L)))));

        shard.deleteAfterMove(lacking(12, 0).withDays(0, List.of(day.closedWith(null))));
        shard.deleteAfterMove(closed.with(LostDays.between(12, 13)));
        assertThat(shard.archives()).containsExactly(12);

        shard.deleteAfterMove(closed);
        assertThat(shard.root()).doesNotExist();
    }

    @Test
    void aShortLogThatAKillLeftPaddedDoesNotReplaceTheOneSetAside(@TempDir Path root) throws IOException {
        ShardDirectory shard = new ShardDirectory(root);
        Files.writeString(shard.logSetAside(12), "many checkpoints");
        Files.writeString(shard.log(12), "one" + "\0".repeat(1 << 20));
        shard.setLogAside(12);
        assertThat(Files.size(shard.logSetAside(12))).isEqualTo("many checkpoints".length());

        Files.writeString(shard.logSetAside(12), "one" + "\0".repeat(1 << 20));
        Files.writeString(shard.log(12), "many checkpoints");
        shard.setLogAside(12);
        assertThat(Files.size(shard.logSetAside(12))).isEqualTo("many checkpoints".length());
    }

    private static Schedule lacking(int day, int firstRetainedDay) {
        return new Schedule(1, 0, firstRetainedDay, List.of()).withPast(List.of(), IntStream.of(day));
    }
}
