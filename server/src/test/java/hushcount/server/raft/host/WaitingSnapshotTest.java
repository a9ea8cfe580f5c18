package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.LARGE;
import static hushcount.server.raft.host.TestGroup.TUNING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A routine snapshot that waits, because its machine says that a later one will write less. */
class WaitingSnapshotTest {
    private static final long SPARED_BYTES = 2 * TUNING.leastLogBytes();
    private static final int ENTRIES = (int) (2 * SPARED_BYTES / LARGE);

    private final NumberList machine = new NumberList();
    private TestGroup group;
    private long indexBeforeWriting;

    @BeforeEach
    void writeALongLog(@TempDir Path root) throws IOException, InterruptedException {
        machine.stateFolder = Files.createDirectory(root.resolve("state"));
        machine.sparedByWaiting = SPARED_BYTES;
        group = new TestGroup(Rig.ratis(root), "a", "b", "c");
        group.start("a", machine);
        group.start("b");
        group.start("c");
        group.assertNothingLost();
        indexBeforeWriting = group.status("a").lastIndex();
        group.write(ENTRIES, LARGE);
        group.watch(() -> assertThat(hasNewSnapshot()).isFalse());
    }

    @AfterEach
    void stop() {
        group.close();
    }

    @Test
    void comesOnceWaitingSparesNothing() {
        machine.sparedByWaiting = 0;
        group.await("a snapshot", this::hasNewSnapshot);
    }

    @Test
    void comesOnceTheLogFarOutweighsWhatIsSpared() {
        group.write(ENTRIES, LARGE);
        group.await("a snapshot", this::hasNewSnapshot);
    }

    @Test
    void comesForAnErasure() {
        group.node("a").replica().snapshotSoon();
        group.await("a snapshot", this::hasNewSnapshot);
    }

    @Test
    void comesForADiskThatIsShortOfRoom() {
        group.node("a").replica().shortenLog();
        group.await("a snapshot", this::hasNewSnapshot);
    }

    private boolean hasNewSnapshot() {
        return group.status("a").snapshotIndex() > indexBeforeWriting;
    }
}
