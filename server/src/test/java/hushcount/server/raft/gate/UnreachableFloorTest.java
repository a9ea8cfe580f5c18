package hushcount.server.raft.gate;

import static hushcount.server.raft.host.TestGroup.SMALL;

import hushcount.server.peer.Peers;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.RaftContract;
import hushcount.server.raft.host.TestGroup;
import org.junit.jupiter.api.Test;

/** A restarted replica takes its floor from an entry that only the leader holds, and then the leader dies. */
public class UnreachableFloorTest extends RaftContract {
    @Test
    void withFiveVotersItFallsOnceTheOthersAreFenced() {
        try (var group = new TestGroup(rig, "a", "b", "c", "d", "e").startAll()) {
            String leader = restartFollowersBelowAnEntryOfTheLeaders(group, 2);
            group.stop(leader);
            group.network.heal();

            group.assertNothingLost();
        }
    }

    @Test
    void withThreeVotersItFallsOnceThatLeaderIsDeclaredDead() {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            String leader = restartFollowersBelowAnEntryOfTheLeaders(group, 1);
            group.stop(leader);
            group.network.heal();

            group.declareDead(leader);

            group.assertNothingLost();
        }
    }

    /** Returns the leader. */
    private static String restartFollowersBelowAnEntryOfTheLeaders(TestGroup group, int followers) {
        group.assertNothingLost();
        String leader = group.leader();
        group.network.dropLane(Peers.Lane.REPLICATION);
        var _ = group.node(leader).replica().propose(NumberList.entry(0, SMALL));
        for (String follower : group.others(leader).subList(0, followers)) {
            group.stop(follower);
            group.start(follower);
            // It opens if the lead has moved meanwhile, as on a slow machine.
            group.await(
                    "a floor",
                    () -> group.status(follower).problem().startsWith("catching up") || group.isOpen(follower));
        }
        return leader;
    }
}
