package hushcount.server.raft.host;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Tests that hold for every {@code RaftHost}. They run on Ratis here, and the simulation runs them again on its model. */
@Execution(ExecutionMode.CONCURRENT)
public abstract class RaftContract {
    public Rig rig;

    @BeforeEach
    void useRatis(@TempDir Path root) {
        rig = Rig.ratis(root);
    }
}
