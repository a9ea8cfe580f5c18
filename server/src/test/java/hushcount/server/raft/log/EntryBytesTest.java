package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.wire.Payload;
import java.io.IOException;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.junit.jupiter.api.Test;

class EntryBytesTest {
    @Test
    void aRequestThatSharesItsEntriesReadsAsTheSameRequest() throws IOException {
        var request = AppendEntriesRequestProto.newBuilder()
                .setLeaderTerm(7)
                .setLeaderCommit(-1)
                .addEntries(LogEntryProto.newBuilder()
                        .setIndex(4)
                        .setConfigurationEntry(RaftConfigurationProto.getDefaultInstance()));
        for (int size : new int[] {0, 1, 127, 128, 511, 512, 20_000, 3 << 20}) {
            byte[] data = new byte[size];
            new Random(size).nextBytes(data);
            request.addEntries(proposed(UnsafeByteOperations.unsafeWrap(data)));
        }
        var payload = new Payload.Builder();

        EntryBytes.share(request.build(), payload);

        assertThat(AppendEntriesRequestProto.parseFrom(payload.build().toByteArray()))
                .isEqualTo(request.build());
    }

    @Test
    void onlyBytesWithoutAnArrayOfTheirOwnAreCopiedAndOnlyOnce() {
        byte[] array = {1, 2, 3};
        assertThat(EntryBytes.of(proposed(UnsafeByteOperations.unsafeWrap(array))))
                .isSameAs(array);

        LogEntryProto received = EntryBytes.withOwnArray(proposed(UnsafeByteOperations.unsafeWrap(array, 1, 2)));
        assertThat(EntryBytes.of(received)).containsExactly(2, 3).isSameAs(EntryBytes.of(received));
    }

    private static LogEntryProto proposed(ByteString data) {
        return LogEntryProto.newBuilder()
                .setTerm(7)
                .setIndex(data.size())
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setCallId(9).setLogData(data))
                .build();
    }
}
