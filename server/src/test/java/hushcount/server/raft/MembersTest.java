package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembersTest extends RaftContract {
    @Test
    void aBusyLeaderGivesUpOnANewcomerThatNeverComes() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String staying = group.others(leader).getFirst();
            group.start("never");
            group.network.dropLane(Peers.Lane.REPLICATION);
            group.await("the move to begin", () -> {
                group.running()
                        .forEach(id -> group.node(id).replica().changeMembers(List.of(leader, staying, "never")));
                return group.node("never").replica().leaderHint().isPresent();
            });
            group.stop("never");
            group.network.heal();
            group.start("d");
            group.await("the next move", () -> {
                group.tryWrite(SMALL);
                group.running().forEach(id -> group.node(id).replica().changeMembers(List.of(leader, staying, "d")));
                return group.status(leader).members().contains("d");
            });
            group.changeMembers(leader, staying, "d");
            group.assertNothingLost();
        }
    }

    @Test
    void aLeaderDoesNotResignToAMemberThatHasYetToApplyItsLog() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            String slow = group.others(leader).getFirst();
            group.stop(group.others(leader).getLast());
            var mayApply = new CompletableFuture<Void>();
            group.node(slow).machine().mayApply = mayApply;
            try {
                group.write(40, SMALL);
                long term = group.status(leader).term();
                group.node(leader).host().resign();
                assertThat(group.status(slow).term()).isEqualTo(term);
            } finally {
                mayApply.complete(null);
            }
            group.await("the hand-over", () -> {
                group.node(leader).host().resign();
                return group.node(slow).replica().isLeader();
            });
        }
    }

    @Test
    void aLeaderResignsToTheMemberThatIsUp() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            group.stop(group.others(leader).getFirst());
            group.await("the hand-over", () -> {
                group.node(leader).host().resign();
                return group.node(group.others(leader).getLast()).replica().isLeader();
            });
            group.assertNothingLost();
        }
    }
}
