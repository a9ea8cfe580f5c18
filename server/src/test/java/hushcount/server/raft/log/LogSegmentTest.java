package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import hushcount.server.raft.standing.IntactMark;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An open segment of three writes, each of three entries. */
class LogSegmentTest {
    private static final int SECTOR = 512;

    private final List<Integer> offsets = new ArrayList<>();
    private byte[] sound = {};

    @TempDir
    Path directory;

    @BeforeEach
    void write() throws IOException {
        LogWriter writer = new LogFiles(directory, new IntactMark(directory)).writer(1 << 20);
        for (int index = 0; index < 9; index++) {
            var data = StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(400)));
            var entry = LogEntryProto.newBuilder().setTerm(1).setIndex(index).setStateMachineLogEntry(data);
            offsets.add(writer.write(entry.build()).offset());
            if (index % 3 == 2) {
                writer.sync();
            }
        }
        sound = Files.readAllBytes(LogSegment.open(directory, 0).file());
        writer.close();
    }

    @Test
    void aLastWriteIsTornWhicheverOfItsSectorsArrived() throws IOException {
        Random random = new Random(1);
        int start = offsets.get(6);
        for (int round = 0; round < 100; round++) {
            byte[] bytes = sound.clone();
            for (int sector = start / SECTOR * SECTOR; sector < bytes.length; sector += SECTOR) {
                if (random.nextBoolean()) {
                    Arrays.fill(bytes, Math.max(start, sector), sector + SECTOR, (byte) 0);
                }
            }
            LogSegment.Contents contents = read(Arrays.copyOf(bytes, random.nextInt(start, bytes.length + 1)));
            assertThat(contents.whole()).isTrue();
            assertThat(contents.entries()).hasSizeGreaterThanOrEqualTo(6);
        }
    }

    @Test
    void noFlippedByteBeforeTheLastWritePassesForATear() throws IOException {
        for (int at = 0; at < offsets.get(6); at++) {
            byte[] bytes = sound.clone();
            bytes[at] ^= 0x40;
            assertThat(read(bytes).whole()).as("byte %d", at).isFalse();
        }
    }

    @Test
    void aBlankSectorBeforeTheLastWriteIsDamage() throws IOException {
        for (int sector = 0; sector + SECTOR <= offsets.get(6); sector += SECTOR) {
            byte[] bytes = sound.clone();
            Arrays.fill(bytes, sector, sector + SECTOR, (byte) 0);
            assertThat(read(bytes).whole()).isFalse();
        }
    }

    @Test
    void aLongSegmentIsReadWithoutBeingHeldWhole(@TempDir Path other) throws IOException {
        Random random = new Random(1);
        List<Integer> lengths = new ArrayList<>();
        LogWriter writer = new LogFiles(other, new IntactMark(other)).writer(64 << 20);
        for (int index = 0; index < 300; index++) {
            lengths.add(1 + random.nextInt(1 << random.nextInt(21)));
            var data = StateMachineLogEntryProto.newBuilder()
                    .setLogData(ByteString.copyFromUtf8("x".repeat(lengths.getLast())));
            var entry = LogEntryProto.newBuilder().setTerm(1).setIndex(index);
            var _ = writer.write(entry.setStateMachineLogEntry(data).build());
        }
        writer.sync();
        writer.close();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        LogSegment segment =
                new LogFiles(other, new IntactMark(other)).segments().getFirst();
        List<Integer> found = new ArrayList<>();
        LogSegment.Visitor measure = (entry, _, _) ->
                found.add(entry.getStateMachineLogEntry().getLogData().size());
        assertThat(segment.read(measure).whole()).isTrue();
        assertThat(found).isEqualTo(lengths);

        long before = threads.getCurrentThreadAllocatedBytes();
        var _ = segment.read((_, _, _) -> {});
        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
                .as("each entry once, and no second copy of the file")
                .isLessThan(Files.size(segment.file()) * 3 / 2);
    }

    private LogSegment.Contents read(byte[] bytes) throws IOException {
        LogSegment segment = LogSegment.open(directory, 0);
        Files.write(segment.file(), bytes);
        return segment.read((_, _, _) -> {});
    }
}
