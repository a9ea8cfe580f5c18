package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.LARGE;
import static hushcount.server.raft.TestGroup.SMALL;

import hushcount.server.raft.ReplicaStatus.Role;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFollowerTest {
    @TempDir
    Path root;

    @Test
    void aFollowerThatLagsFarBehindGoesBackToLoadingAndCatchesUp() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String slow = group.others(group.leader()).getFirst();
            var mayApply = new CompletableFuture<Void>();
            group.node(slow).machine().mayApply = mayApply;
            try {
                // More than the longest log, which is 21 of these.
                group.write(24, LARGE);
                group.write(1, SMALL);
                group.awaitRole(slow, Role.LOADING);
            } finally {
                mayApply.complete(null);
            }

            group.assertNothingLost();
        }
    }
}
