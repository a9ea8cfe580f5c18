package hushcount.server.raft;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Tests that hold for every {@link RaftHost}. They run on Ratis here, and the simulation runs them again on its model. */
@Execution(ExecutionMode.CONCURRENT)
abstract class RaftContract {
    Rig rig;

    @BeforeEach
    void useRatis(@TempDir Path root) {
        rig = Rig.ratis(root);
    }
}
