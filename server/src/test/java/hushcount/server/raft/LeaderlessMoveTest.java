package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.SMALL;

import hushcount.server.peer.Peers;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move loses its leader while only members that leave or join have its joint entry. */
class LeaderlessMoveTest extends RaftContract {
    private static final String NEWCOMER = "z";

    private record Move(String leader, String staying, String leaving) {
        static Move in(TestGroup group) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            String leader = group.leader();
            return new Move(
                    leader, group.others(leader).getFirst(), group.others(leader).getLast());
        }

        String[] target() {
            return new String[] {leader, staying, NEWCOMER};
        }
    }

    @ParameterizedTest(name = "the newcomer has the entry too: {0}")
    @ValueSource(booleans = {false, true})
    void theOthersGoOnWithoutTheLeader(boolean newcomerHasEntry) {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            Move move = Move.in(group);
            sendJointEntryOnlyTo(
                    group, move, newcomerHasEntry ? Set.of(move.leaving(), NEWCOMER) : Set.of(move.leaving()));
            group.stop(move.leader());
            group.network.heal();

            group.write(3, SMALL);

            group.start(move.leader());
            finish(group, move);
        }
    }

    /** The leader's disk lacks that entry, as it may after a power cut, so all the others wait behind their gates. */
    @Test
    void aNewcomerThatAloneHasTheNewestEntryStandsAfterARestartOfAll() throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            Move move = Move.in(group);
            sendJointEntryOnlyTo(group, move, Set.of(NEWCOMER));
            group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && !to.equals(NEWCOMER));
            Set<String> behind = Set.of(move.staying(), move.leaving());
            group.network.cut((from, to) -> behind.contains(from) && behind.contains(to));
            group.awaitOpen(NEWCOMER);
            long joint = group.status(NEWCOMER).lastIndex();
            awaitSynced(group, move.leader(), joint);
            group.stop(move.leader());
            group.backUp(move.leader());
            long shared = group.status(NEWCOMER).lastIndex();
            group.start(move.leader());
            awaitSynced(group, NEWCOMER, shared + 1);
            group.stopAll();
            group.rollBack(move.leader());
            group.network.heal();
            group.startAll().start(NEWCOMER);

            group.write(3, SMALL);

            finish(group, move);
        }
    }

    /** Its quorums are still those of the change, so it cannot lead beside new voters that have ended that. */
    @Test
    void theLeaverNeedsMostOfTheNewVoters() throws InterruptedException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            Move move = Move.in(group);
            sendJointEntryOnlyTo(group, move, Set.of(move.leaving(), NEWCOMER));
            Set<String> ahead = Set.of(move.leader(), NEWCOMER);
            group.network.cut((from, to) -> ahead.contains(from) != ahead.contains(to));
            group.network.dropCalls((_, _) -> false);
            group.stop(move.leader());
            group.assertNoLeader();

            group.network.heal();
            group.start(move.leader());
            finish(group, move);
        }
    }

    private static void sendJointEntryOnlyTo(TestGroup group, Move move, Set<String> holders) {
        Replica leader = group.node(move.leader()).replica();
        group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION
                && !holders.contains(to)
                && leader.status().members().contains(NEWCOMER));
        group.start(NEWCOMER);
        group.await("the joint entry", () -> {
            // On a slow machine, the lead may have moved.
            Stream.of(move.staying(), move.leaving())
                    .forEach(node -> group.node(node).replica().transferLeadership(move.leader()));
            leader.changeMembers(List.of(move.target()));
            return holders.stream().allMatch(node -> group.status(node).members().contains(NEWCOMER));
        });
    }

    private static void awaitSynced(TestGroup group, String node, long index) {
        group.await(node + " to sync entry " + index, () -> group.files(node, "intact-\\d+").stream()
                .anyMatch(mark -> Long.parseLong(mark.getFileName().toString().replace("intact-", "")) > index));
    }

    private static void finish(TestGroup group, Move move) {
        group.changeMembers(move.target());
        group.stop(move.leaving());
        group.assertNothingLost();
    }
}
