package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
    @TempDir
    Path root;

    @Test
    void aSnapshotThatDoesNotFitLeavesItsReplicaRunning() {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.assertNothingLost();
            long term = group.status("a").term();
            var attempts = new AtomicInteger();
            group.node("a").machine().beforeWriting = () -> {
                attempts.incrementAndGet();
                throw new IOException("No space left on device");
            };

            group.node("a").replica().snapshotSoon();
            group.await("the attempt", () -> attempts.get() > 0);
            group.await("the draft to go", () -> !Files.exists(group.disk("a").resolve(group.id + "/draft")));

            group.assertNothingLost();
            assertThat(group.status("a").term()).as("the term of the one run").isEqualTo(term);

            long before = group.status("a").snapshotIndex();
            group.node("a").machine().beforeWriting = () -> {};
            group.await(
                    "a snapshot although no bytes were freed",
                    () -> group.status("a").snapshotIndex() > before);
        }
    }
}
