package hushcount.server.raft.run;

import static hushcount.server.raft.host.TestGroup.LARGE;

import hushcount.server.raft.ReplicaStatus.Role;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFollowerTest {
    @TempDir
    Path root;

    @Test
    void aFollowerThatLagsFarBehindGoesBackToLoadingAndCatchesUp() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            group.assertNothingLost();
            while (!makeAFollowerLag(group, slow -> group.status(slow).role() == Role.LOADING)) {
                group.assertNothingLost();
            }
            group.assertNothingLost();
        }
    }

    @Test
    void theLeaderSeesWhatAFollowerLacksUntilItHasCaughtUp() {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll()) {
            Predicate<String> showsLag = slow -> group.currentLeader()
                    .map(leader -> group.node(leader).replica().followerLags().get(slow))
                    .filter(lag -> lag.behindBytes() > 2 * LARGE)
                    .isPresent();
            do {
                group.assertNothingLost();
            } while (!makeAFollowerLag(group, showsLag));
            group.await("the lag to end", () -> {
                var lags = group.node(group.leader()).replica().followerLags().values();
                return lags.size() == 2 && lags.stream().allMatch(lag -> lag.behindBytes() == 0);
            });
        }
    }

    /** Returns false if a chance election made that follower the leader first. */
    private static boolean makeAFollowerLag(TestGroup group, Predicate<String> lagsEnough) {
        String slow = group.others(group.leader()).getFirst();
        var mayApply = new CompletableFuture<Void>();
        group.node(slow).machine().mayApply = mayApply;
        try {
            group.await("the follower to lag", () -> {
                group.tryWrite(LARGE);
                return lagsEnough.test(slow)
                        || group.node(slow).replica().leaderHint().equals(Optional.of(slow));
            });
            return lagsEnough.test(slow);
        } finally {
            mayApply.complete(null);
        }
    }
}
