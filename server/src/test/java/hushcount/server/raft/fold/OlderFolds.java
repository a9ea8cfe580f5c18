package hushcount.server.raft.fold;

import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.log.LogSegment;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotLabel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;

/** Leaves a stopped node's files as release 3.0.0 did when it erased without a leader. */
final class OlderFolds {
    /** Part of the problem that a folded replica reports. */
    static final String FOLDED = "has erased";

    private OlderFolds() {}

    static void leaveOn(TestGroup group, String node) throws IOException {
        var files = new ReplicaFiles(
                group.disk(node).resolve(Long.toString(group.id)), RaftGroupId.valueOf(new UUID(1, group.id)));
        files.recover(() -> false);
        var machine = new NumberList();
        files.restore(machine);
        List<LogEntryProto> entries = new ArrayList<>();
        for (LogSegment segment : files.log().segments()) {
            segment.read((entry, _, _) -> entries.add(entry));
        }
        SnapshotLabel end = files.snapshotLabel();
        for (LogEntryProto entry : entries) {
            if (entry.getIndex() > end.index()) {
                if (entry.hasStateMachineLogEntry()) {
                    machine.apply(
                            entry.getIndex(),
                            entry.getStateMachineLogEntry().getLogData().toByteArray());
                }
                end = end.after(entry);
            }
        }
        Path draft = Files.createDirectory(files.draft());
        machine.snapshot(draft).write();
        end.foldedAt(end.position(), 1).seal(draft);
        files.adopt(draft);
    }
}
