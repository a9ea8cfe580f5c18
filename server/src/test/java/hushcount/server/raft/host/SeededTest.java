package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.log.SnapshotLabel;
import hushcount.server.raft.log.StoredReplica;
import hushcount.server.raft.standing.ReplicaStanding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A parent gives up its means to seed a child on this answer. */
class SeededTest {
    @TempDir
    Path root;

    private ReplicaFiles files;

    @BeforeEach
    void expectAChild() throws IOException {
        files = new ReplicaFiles(root.resolve("2"), RaftGroupId.emptyGroupId());
        files.markUnborn();
    }

    @Test
    void aSeedCountsAndSoDoesWhatReplacesIt() throws IOException {
        files.takeSeed(state());
        assertThat(StoredReplica.isSeeded(files)).isTrue();
        files.adopt(files.seed());
        assertThat(StoredReplica.isSeeded(files)).isTrue();
        adopt(SnapshotLabel.SEED.foldedAt(TermIndex.valueOf(2, 7), 1));
        assertThat(StoredReplica.isSeeded(files)).isTrue();
    }

    @Test
    void anUnbornChildDoesNotCountEvenIfItHasFolded() throws IOException {
        assertThat(StoredReplica.isSeeded(files)).isFalse();
        adopt(SnapshotLabel.NONE.foldedAt(ReplicaStanding.NOTHING, 1));
        assertThat(StoredReplica.isSeeded(files)).isFalse();
    }

    @Test
    void aRottenStateDoesNotCount() throws IOException {
        adopt(SnapshotLabel.SEED);
        Files.writeString(files.snapshot().orElseThrow().resolve("state"), "rotten");
        assertThat(StoredReplica.isSeeded(files)).isFalse();
    }

    private void adopt(SnapshotLabel label) throws IOException {
        Path state = state();
        label.seal(state);
        files.adopt(state);
    }

    private Path state() throws IOException {
        Path state = Files.createDirectory(root.resolve("prepared"));
        Files.writeString(state.resolve("state"), "intact");
        return state;
    }
}
