package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.LogEnd;
import hushcount.server.raft.RaftHost;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogEndTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStoppedReplicaIsAsFarAsWhenItRan(boolean hasSnapshot, @TempDir Path root) throws IOException {
        try (var group = new TestGroup(Rig.ratis(root), "a").startAll()) {
            group.write(3, 100);
            if (hasSnapshot) {
                group.node("a").replica().snapshotSoon();
                group.await("a snapshot", () -> group.status("a").snapshotIndex() >= 0);
                group.write(2, 100);
            }
            RaftHost host = group.node("a").host();
            long id = host.storedGroups().iterator().next();
            LogEnd running = host.logEnd(id);
            assertThat(running.index()).isEqualTo(group.status("a").lastIndex());

            host.stop(id);
            assertThat(host.logEnd(id)).isEqualTo(running);
            host.remove(id);
            assertThat(host.logEnd(id)).isEqualTo(LogEnd.EMPTY);
        }
    }
}
