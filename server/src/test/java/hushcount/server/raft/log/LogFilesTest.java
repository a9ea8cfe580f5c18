package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.DamageTest;
import hushcount.server.raft.standing.IntactMark;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed segment of nine entries. */
class LogFilesTest {
    private final List<Path> setAside = new ArrayList<>();

    @TempDir
    Path root;

    private IntactMark mark;
    private LogFiles files;
    private LogSegment segment;

    @BeforeEach
    void write() throws IOException {
        mark = new IntactMark(root);
        mark.set();
        files = new LogFiles(Files.createDirectory(root.resolve("log")), mark);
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
    void theSegmentThatWasOpenIsReadOnlyOnce() throws IOException {
        Files.delete(segment.summaryFile());
        Files.move(
                segment.file(), LogSegment.open(segment.file().getParent(), 0).file());

        assertThat(recover(SnapshotLabel.NONE, false)).isEqualTo(TermIndex.valueOf(1, 8));
        assertThat(SegmentSummary.of(segment)).isPresent();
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

    @ParameterizedTest
    @ValueSource(strings = {"a flipped bit", "zeros", "a cut", "no file"})
    void aLastEntryThatWasSyncedDoesNotPassForTorn(String fault) throws IOException {
        LogWriter writer = files.writer(1 << 20);
        int offset = writer.write(entry(1, 9)).offset();
        writer.sync();
        writer.close();
        Path open = files.segments().getLast().file();
        byte[] bytes = Files.readAllBytes(open);
        switch (fault) {
            case "a flipped bit" -> DamageTest.flipAByte(open);
            case "zeros" -> Files.write(open, Arrays.copyOf(Arrays.copyOf(bytes, offset), bytes.length));
            case "a cut" -> Files.write(open, Arrays.copyOf(bytes, offset));
            default -> Files.delete(open);
        }

        assertThat(recover(SnapshotLabel.NONE, false)).isEqualTo(TermIndex.valueOf(1, 8));

        assertThat(mark.state()).isEqualTo(IntactMark.State.ABSENT);
        assertThat(setAside).hasSize(fault.equals("no file") ? 0 : 1);
    }

    @Test
    void aTornWriteThatWasNeverReportedIsCutOff() throws IOException {
        LogWriter writer = files.writer(1 << 20);
        writer.write(entry(1, 9));
        writer.sync();
        writer.close();
        mark.noteSynced(8);
        DamageTest.flipAByte(files.segments().getLast().file());

        assertThat(recover(SnapshotLabel.NONE, false)).isEqualTo(TermIndex.valueOf(1, 8));
        assertThat(mark.state()).isEqualTo(IntactMark.State.INTACT);
    }

    @Test
    void entriesThatALeaderOrASnapshotHasReplacedAreNotMissed() throws IOException {
        LogWriter writer = files.writer(1 << 20);
        writer.adopt(segment, (_, _) -> {});
        writer.truncate(7);
        assertThat(recover(SnapshotLabel.NONE, true)).isEqualTo(TermIndex.valueOf(1, 6));

        var snapshot = new SnapshotLabel(TermIndex.valueOf(2, 4), LogEntryProto.getDefaultInstance());
        assertThat(recover(snapshot, true)).isEqualTo(snapshot.position());
        assertThat(mark.state()).isEqualTo(IntactMark.State.INTACT);
    }

    private static LogEntryProto entry(long term, long index) {
        var data = StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("x".repeat(400)));
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(data)
                .build();
    }

    private TermIndex recover(SnapshotLabel snapshot, boolean readsAll) throws IOException {
        mark.load();
        return files.recover(snapshot, readsAll, (file, _) -> {
            setAside.add(file);
            return Files.move(file, root.resolve(file.getFileName()));
        });
    }

    private LogSegment writeSegment(long term) throws IOException {
        LogWriter writer = files.writer(1 << 20);
        for (int index = 0; index < 9; index++) {
            writer.write(entry(term, index));
        }
        writer.closeSegment();
        return files.segments().getFirst();
    }
}
