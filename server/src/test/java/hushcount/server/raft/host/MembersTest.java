package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.SMALL;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

public class MembersTest extends RaftContract {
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
    void aStuckNewcomerHoldsUpNeitherAShrinkNorAReturn() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            String leader = group.leader();
            String silent = group.others(leader).getFirst();
            List<String> target = List.of(leader, silent, "d");
            beginStuckMove(group, target);

            group.stop(silent);
            group.steer(target, group.others(silent));
            group.start(silent);
            group.steer(target, group.members());

            group.network.heal();
            group.changeMembers(target.toArray(String[]::new));
            group.assertNothingLost();
        }
    }

    @Test
    void anotherLeadsWhileALeaderThatRestartedDuringAStuckMoveLoads() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            beginStuckMove(group, List.of("a", "b", "c", "d"));
            String leader = group.leader();
            group.node(leader).host().resign();
            group.restartWithoutLoading(leader);
            group.write(1, SMALL);
        }
    }

    @Test
    void aLeaderThatNobodyCanCallHandsOver() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            String leader = group.leader();
            group.network.dropCalls((_, to) -> to.equals(leader));
            group.awaitVoters(group.others(leader));
            group.network.heal();
            group.awaitVoters(group.members());
            group.assertNothingLost();
        }
    }

    /** d answers, but no entry reaches it. */
    private static void beginStuckMove(TestGroup group, List<String> target) {
        group.write(40, SMALL);
        group.assertNothingLost();
        group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && to.equals("d"));
        group.start("d");
        group.await("the move to begin", () -> {
            group.running().forEach(id -> group.node(id).replica().changeMembers(target));
            return group.node("d").replica().leaderHint().isPresent();
        });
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
