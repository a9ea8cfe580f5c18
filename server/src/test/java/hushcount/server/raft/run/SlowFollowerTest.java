package hushcount.server.raft.run;

import static hushcount.server.raft.host.TestGroup.LARGE;

import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import java.util.Optional;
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
            while (!makeAFollowerLag(group)) {
                group.assertNothingLost();
            }

            group.assertNothingLost();
        }
    }

    /** Returns false if a chance election made that follower the leader first. */
    private static boolean makeAFollowerLag(TestGroup group) {
        String slow = group.others(group.leader()).getFirst();
        var mayApply = new CompletableFuture<Void>();
        group.node(slow).machine().mayApply = mayApply;
        try {
            group.await("the follower to load", () -> {
                group.tryWrite(LARGE);
                return group.status(slow).role() == Role.LOADING
                        || group.node(slow).replica().leaderHint().equals(Optional.of(slow));
            });
            return group.status(slow).role() == Role.LOADING;
        } finally {
            mayApply.complete(null);
        }
    }
}
