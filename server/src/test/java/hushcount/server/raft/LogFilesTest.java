package hushcount.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A closed segment of nine entries. */
class LogFilesTest {
    private final List<Path> setAside = new ArrayList<>();

    @TempDir
    Path root;

    private LogFiles files;
    private LogSegment segment;

    @BeforeEach
    void write() throws IOException {
        files = new LogFiles(Files.createDirectory(root.resolve("log")));
        segment = writeSegment(1);
    }

    @Test
    void onlyAFullRecoveryReadsASummarisedSegment() throws IOException {
        DamageTest.flipAByte(segment.file());

        assertThat(recover(SnapshotLabel.NONE, false)).isEqualTo(TermIndex.valueOf(1, 8));
        assertThat(setAside).isEmpty();
        assertThat(recover(SnapshotLabel.NONE, true)).isEqualTo(TermIndex.valueOf(1, 3));
        assertThat(setAside).containsExactly(segment.file());
    }

    @Test
    void aSummaryThatIsTornOrLeftOverIsIgnored() throws IOException {
        byte[] ofTermOne = Files.readAllBytes(segment.summaryFile());
        segment.delete();
        writeSegment(2);

        for (int length = 0; length <= ofTermOne.length; length++) {
            Files.write(segment.summaryFile(), Arrays.copyOf(ofTermOne, length));
            assertThat(recover(SnapshotLabel.NONE, false)).isEqualTo(TermIndex.valueOf(2, 8));
        }
        assertThat(setAside).isEmpty();
    }

    @Test
    void aTrimThatACrashCutShortIsFinished() throws IOException {
        byte[] whole = Files.readAllBytes(segment.file());
        files.trimThrough(4);
        Files.write(segment.file(), whole);

        var snapshot = new SnapshotLabel(TermIndex.valueOf(1, 4), LogEntryProto.getDefaultInstance());

        assertThat(recover(snapshot, true)).isEqualTo(TermIndex.valueOf(1, 8));
        assertThat(files.segments()).map(LogSegment::first).containsExactly(5L);
        assertThat(setAside).isEmpty();
    }

    private TermIndex recover(SnapshotLabel snapshot, boolean readsAll) throws IOException {
        return files.recover(snapshot, readsAll, (file, _) -> {
            setAside.add(file);
            return Files.move(file, root.resolve(file.getFileName()));
        });
    }

    private LogSegment writeSegment(long term) throws IOException {
        LogWriter writer = files.writer(1 << 20);
        for (int index = 0; index < 9; index++) {
            var data = StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(400)));
            writer.write(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setStateMachineLogEntry(data)
                    .build());
        }
        writer.closeSegment();
        return files.segments().getFirst();
    }
}
