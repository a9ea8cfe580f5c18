package hushcount.cli.e2e;

import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Lengthy;
import hushcount.server.identity.Role;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Lengthy
class StatusWaitIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void itFailsRightAfterANodeHasStopped() throws Exception {
        try (Drill drill = new Drill(work, 3, Drill.EXACT, Instant.parse("2026-03-05T12:00:00Z"))) {
            drill.run("status", "--wait", "100s").ok();
            String leader = drill.api(Role.OPERATOR).status().controller();
            LocalNode follower = drill.node(leader.equals("n3") ? "n2" : "n3");

            follower.stop();
            drill.run("status", "--wait", "1s").failsWith("did not settle");
        }
    }
}
