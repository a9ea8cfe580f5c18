package hushcount.server.raft.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.raft.LogRewriter;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's only replica is rewritten, so no other could make up for a loss. */
class ReplicaRewriteTest implements LogRewriter {
    @TempDir
    Path root;

    private boolean fails;

    @ParameterizedTest(name = "the rewriter fails: {0}")
    @ValueSource(booleans = {true, false})
    void entriesAreReplacedOnlyOnceAllAreRewritten(boolean failing) throws IOException {
        fails = failing;
        try (TestGroup group = stoppedWithSnapshotAndLog()) {
            if (failing) {
                assertThatThrownBy(() -> group.node("a").host().rewrite(group.id, this))
                        .hasMessage("on purpose");
            } else {
                group.node("a").host().rewrite(group.id, this);
            }

            assertThat(group.logHolds("a", "listener")).isEqualTo(failing);
            assertThat(group.logHolds("a", "nobody")).isEqualTo(!failing);
            group.stopAll();
            group.startAll().assertNothingLost();
        }
    }

    @ParameterizedTest(name = "the old snapshot is gone: {0}")
    @ValueSource(booleans = {true, false})
    void aStartFinishesReplacingTheSnapshot(boolean oldIsGone) throws IOException {
        try (TestGroup group = stoppedWithSnapshotAndLog()) {
            group.node("a").host().rewrite(group.id, this);
            group.stopAll();
            Path snapshot = group.files("a", SnapshotLabel.NAME).getFirst().getParent();
            Path replacement = snapshot.resolveSibling("replacement");
            Directories.move(snapshot, replacement);
            if (!oldIsGone) {
                Files.createDirectory(snapshot);
            }

            group.startAll().assertNothingLost();
            assertThat(replacement).doesNotExist();
        }
    }

    private TestGroup stoppedWithSnapshotAndLog() {
        TestGroup group = new TestGroup(Rig.ratis(root), "a").startAll();
        group.write(5, TestGroup.SMALL);
        group.node("a").replica().snapshotSoon();
        group.await(
                "a snapshot",
                () -> group.status("a").snapshotIndex() >= 0
                        && group.files("a", "erasing").isEmpty());
        group.node("a")
                .replica()
                .propose("12345678 a listener".getBytes(ISO_8859_1))
                .join();
        group.write(5, TestGroup.SMALL);
        group.node("a").host().stop(group.id);
        return group;
    }

    @Override
    public boolean wantsSnapshot(Path snapshot) {
        return true;
    }

    @Override
    public boolean wantsLog(byte[] firstEntry) {
        return true;
    }

    @Override
    public void rewriteSnapshot(Path draft) {}

    @Override
    public byte[] rewriteEntry(byte[] entry) {
        return new String(entry, ISO_8859_1).replace("a listener", "nobody").getBytes(ISO_8859_1);
    }

    @Override
    public void finish() throws IOException {
        if (fails) {
            throw new IOException("on purpose");
        }
    }
}
