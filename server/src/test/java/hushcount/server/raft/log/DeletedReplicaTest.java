package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedReplicaTest {
    /** The open file stands for the freed block. */
    @Test
    void itsKeysAreOverwrittenByTheEndOfTheirDay(@TempDir Path raft) throws IOException {
        Path replica = raft.resolve("1");
        Path key = DayKeys.keyIn(Files.createDirectories(DayKeys.folderIn(replica, 1)));
        DayKey.draw(new SecureRandom()).writeTo(key);
        byte[] alive = Files.readAllBytes(key);

        try (InputStream block = Files.newInputStream(key)) {
            new ReplicaFiles(replica, RaftGroupId.emptyGroupId()).delete();
            DayKeys.destroyBefore(raft, 2);
            assertThat(block.readAllBytes()).as("the deleted replica's key").isNotEqualTo(alive);
        }
    }

    @Test
    void aKeyIsOverwrittenOnceNoFolderHasItAndNoNodeMayBeCopyingIt(@TempDir Path raft) throws IOException {
        ReplicaFiles files = new ReplicaFiles(raft.resolve("1"), RaftGroupId.emptyGroupId());
        Path key = DayKeys.keyIn(Files.createDirectories(DayKeys.folderIn(files.seed(), 1)));
        DayKey.draw(new SecureRandom()).writeTo(key);
        Files.createLink(DayKeys.keyIn(Files.createDirectories(DayKeys.folderIn(files.draft(), 1))), key);
        ByteBuffer alive = ByteBuffer.wrap(Files.readAllBytes(key));

        try (FileChannel open = FileChannel.open(key)) {
            ByteBuffer block = open.map(FileChannel.MapMode.READ_ONLY, 0, open.size());
            files.discard(files.seed());
            files.leftKeys().sweep(() -> false);
            assertThat(block).isEqualTo(alive);

            files.discard(files.draft());
            files.leftKeys().sweep(() -> true);
            assertThat(block).isEqualTo(alive);

            files.leftKeys().sweep(() -> false);
            assertThat(block).isNotEqualTo(alive);
            assertThat(Directories.filesUnder(raft)).isEmpty();
        }
    }
}
