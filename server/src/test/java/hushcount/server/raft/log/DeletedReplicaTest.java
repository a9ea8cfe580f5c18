package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.KnownBug;
import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.apache.ratis.protocol.RaftGroupId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedReplicaTest {
    /** The open file stands for the freed block. */
    @Test
    @KnownBug(ids = "N14", shownBy = "the deleted replica's key")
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
}
