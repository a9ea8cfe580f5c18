package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of the audit's checks must fire on a history that breaks it, and on none of the steps before. */
class RaftAuditTest {
    private final RaftAudit audit = new RaftAudit();

    @BeforeEach
    void commitTwoEntriesAndLeaveOneOpen() {
        send("a", 1, at(0, 0), 2, data(1, 1, "x"), data(1, 2, "y"), data(1, 3, "z"));
    }

    @Test
    void twoLeadersOfOneTerm() {
        assertBreaks("election safety", () -> send("b", 1, at(1, 3), 2));
    }

    @Test
    void twoContentsOfOneEntry() {
        assertBreaks("log matching", () -> send("a", 1, at(1, 2), 2, data(1, 3, "other")));
    }

    @Test
    void twoHistoriesOfOneEntry() {
        send("b", 2, at(1, 2), 2, data(2, 3, "replaces z"), data(2, 4, "w"));
        assertBreaks("log matching", () -> send("b", 2, at(1, 3), 2, data(2, 4, "w")));
    }

    @Test
    void aLaterLeaderWithoutACommittedEntry() {
        assertBreaks("leader completeness", () -> send("b", 2, at(1, 1), 1, data(2, 2, "replaces y")));
    }

    @Test
    void aDeposedLeaderThatGoesOnCommitting() {
        send("b", 2, at(1, 2), 3, data(2, 3, "replaces z"));
        send("a", 1, at(1, 3), 2);
        assertBreaks("leader completeness", () -> send("a", 1, at(1, 3), 3));
    }

    @Test
    void twoNumbersAtOnePlace() {
        audit.noteApplied(0, 7);
        audit.noteApplied(0, 7);
        assertBreaks("state machine safety", () -> audit.noteApplied(0, 8));
    }

    @Test
    void aNewLeaderThatDropsTheOldVotersAtOnce() {
        send("a", 1, at(1, 3), 3, voters(1, 4, true));
        send("b", 2, at(1, 4), 3, voters(2, 5, true));
        send("b", 2, at(2, 5), 5, voters(2, 6, false));
        send("b", 2, at(2, 6), 6, voters(2, 7, true));
        assertBreaks("joint consensus", () -> send("c", 3, at(2, 7), 6, voters(3, 8, false)));
    }

    private void assertBreaks(String property, Runnable step) {
        audit.assertNoBreach();
        step.run();
        assertThatThrownBy(audit::assertNoBreach).hasMessageContaining(property);
    }

    private void send(String leader, long term, TermIndex previous, long commit, LogEntryProto... entries) {
        audit.noteSent(
                leader,
                AppendEntriesRequestProto.newBuilder()
                        .setLeaderTerm(term)
                        .setPreviousLog(previous.toProto())
                        .setLeaderCommit(commit)
                        .addAllEntries(List.of(entries))
                        .build());
    }

    private static TermIndex at(long term, long index) {
        return TermIndex.valueOf(term, index);
    }

    private static LogEntryProto data(long term, long index, String text) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8(text)))
                .build();
    }

    private static LogEntryProto voters(long term, long index, boolean withOld) {
        var voters = RaftConfigurationProto.newBuilder().addPeers(RaftPeerProto.getDefaultInstance());
        if (withOld) {
            voters.addOldPeers(RaftPeerProto.getDefaultInstance());
        }
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(voters)
                .build();
    }
}
