package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.server.raft.run.RatisRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateVoteTest {
    /** The files may by then be deleted, or belong to the next run. */
    @Test
    void aVoteThatOutlastsItsRunIsNotWritten(@TempDir Path root) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.assertNothingLost();
            RatisRun run = ((RatisReplica) group.node("a").replica())
                    .supervisor()
                    .run()
                    .orElseThrow();
            group.stop("a");
            Path votes = group.files("a", "raft-meta").getFirst();
            String atStop = Files.readString(votes);

            assertThatIOException()
                    .isThrownBy(() -> run.log().persistMetadata(RaftStorageMetadata.valueOf(run.term() + 1, null)));

            assertThat(votes).hasContent(atStop);
        }
    }
}
