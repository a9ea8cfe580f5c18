package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.server.counter.file.Checkpoint;
import hushcount.server.counter.file.Commit;
import hushcount.server.counter.file.DayLog;
import hushcount.server.counter.file.Identity;
import hushcount.server.counter.file.MinuteStamp;
import hushcount.server.counter.file.Section;
import hushcount.server.raft.standing.IntactMark;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.disk.Disk.Condition;
import hushcount.simulation.disk.OnDisk;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sync fails, the process starts again and finds its write in the cache, goes on from there, and the power is cut. */
class FailedSyncTest {
    @Test
    void aDaysLogKeepsWhatItFound() {
        int last = OnDisk.run(0, disk -> {
            try (DayLog log = new DayLog(dayLogOn(disk))) {
                log.append(checkpoint(0));
                disk.condition = Condition.DROPS_WRITES;
                assertThatIOException().isThrownBy(() -> log.append(checkpoint(1)));
                disk.condition = Condition.SOUND;
            }
            try (DayLog log = new DayLog(dayLogOn(disk))) {
                log.recover();
                assertThat(log.contents().commit().last()).isOne();
                log.append(checkpoint(2));
            }
            disk.losePower();
            try (DayLog log = new DayLog(dayLogOn(disk))) {
                log.recover();
                return log.contents().commit().last();
            }
        });
        assertThat(last).isEqualTo(2);
    }

    /** This disk has no direct writes. */
    @Test
    void aRaftLogKeepsWhatItFound() {
        long last = OnDisk.run(0, disk -> {
            LogWriter writer = newRaftLog(disk);
            writer.write(LogSegment.outline(1, 0));
            writer.sync();
            // The first sync has padded the file to a block, and this disk drops only what lies beyond.
            for (int index = 1; index <= 200; index++) {
                writer.write(LogSegment.outline(1, index));
            }
            disk.condition = Condition.DROPS_WRITES;
            assertThatIOException().isThrownBy(writer::sync);
            disk.condition = Condition.SOUND;
            writer.close();
            assertThat(recoverRaftLog(disk)).isEqualTo(200);
            disk.losePower();
            return recoverRaftLog(disk);
        });
        assertThat(last).isEqualTo(200);
    }

    @Test
    void aRaftLogKeepsWhatItHasSynced() {
        long last = OnDisk.run(0, disk -> {
            LogWriter writer = newRaftLog(disk);
            for (int index = 0; index <= 1000; index++) {
                writer.write(LogSegment.outline(1, index));
                writer.sync();
            }
            disk.losePower();
            return recoverRaftLog(disk);
        });
        assertThat(last).isEqualTo(1000);
    }

    private static LogWriter newRaftLog(Disk disk) throws IOException {
        Path root = disk.mount();
        IntactMark mark = new IntactMark(root);
        mark.set();
        return new LogFiles(root, mark).writer(1 << 20);
    }

    private static Path dayLogOn(Disk disk) {
        return disk.mount().resolve("day");
    }

    private static Checkpoint checkpoint(int minute) {
        return new Checkpoint(
                Section.of(Section.Kind.KEYS, minute, minute, new ByteWriter()),
                List.of(),
                new Commit(new Identity(0, 1, 0, 0), minute, 0, List.of(new MinuteStamp(1, 2, 3)), new byte[0]));
    }

    private static long recoverRaftLog(Disk disk) throws IOException {
        Path root = disk.mount();
        IntactMark mark = new IntactMark(root);
        mark.load();
        return new LogFiles(root, mark)
                .recover(SnapshotLabel.NONE, true, (file, _) -> Files.move(file, root.resolve("aside")))
                .getIndex();
    }
}
