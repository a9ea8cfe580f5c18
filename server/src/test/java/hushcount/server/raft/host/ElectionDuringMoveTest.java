package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.SMALL;

import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class ElectionDuringMoveTest extends RaftContract {
    private static final String NEWCOMER = "z";

    /** After a restart the joint entry comes from the disk, as does one that an earlier release wrote. */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "5, false"})
    void theNewLeaderNeedsMostOfTheOldVotersToo(int size, boolean restarts) throws InterruptedException {
        String[] members = Stream.of("a", "b", "c", "d", "e").limit(size).toArray(String[]::new);
        try (var group = new TestGroup(rig, members).startAll()) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            String first = group.leader();
            // A majority of the old voters, which misses the move. The rest are a majority of the new ones.
            List<String> behind = group.others(first).subList(0, size / 2 + 1);
            List<String> target = Stream.concat(group.others(behind.getFirst()).stream(), Stream.of(NEWCOMER))
                    .toList();
            List<String> ahead =
                    target.stream().filter(node -> !behind.contains(node)).toList();

            group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && behind.contains(to));
            group.network.cut((from, to) -> behind.contains(from) && behind.contains(to));
            group.start(NEWCOMER);
            group.await("the joint entry", () -> {
                ahead.forEach(node -> group.node(node).replica().changeMembers(target));
                return ahead.stream()
                        .allMatch(node -> group.status(node).members().contains(NEWCOMER));
            });
            long joint = group.status(NEWCOMER).lastIndex();

            if (restarts) {
                group.stop(ahead.toArray(String[]::new));
                ahead.forEach(group::start);
            } else {
                group.network.cut((_, _) -> true);
                group.await("the leader to give up", () -> group.currentLeader().isEmpty());
                group.network.cut((from, to) -> behind.contains(from) && behind.contains(to));
            }
            group.await(
                    "a new leader's first entry",
                    () -> ahead.stream().allMatch(node -> group.status(node).lastIndex() > joint));
            group.assertNoLeader();

            group.network.cut((from, to) -> behind.contains(from) != behind.contains(to));
            group.network.dropCalls((_, _) -> false);
            group.write(3, SMALL);
            group.network.heal();
            group.changeMembers(target.toArray(String[]::new));
            group.assertNothingLost();
        }
    }

    /** Ratis lets the sole old voter elect itself without the newcomer. */
    @Test
    void aSoleVoterThatRestartsAsItGrowsFinishesTheChange() {
        try (var group = new TestGroup(rig, "a").startAll()) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            Stream.of("b", "c").forEach(group::start);
            Replica sole = group.node("a").replica();
            group.network.dropCalls((lane, _) ->
                    lane == Peers.Lane.REPLICATION && sole.status().members().size() > 1);
            group.await("the joint entry", () -> {
                sole.changeMembers(List.of("a", "b", "c"));
                return sole.status().members().size() > 1;
            });
            group.network.dropLane(Peers.Lane.REPLICATION);
            long joint = sole.status().lastIndex();
            group.stop("a");
            group.start("a");
            group.await("a new leader's first entry", () -> group.status("a").lastIndex() > joint);

            group.network.heal();
            group.changeMembers("a", "b", "c");
            group.assertNothingLost();
        }
    }
}
