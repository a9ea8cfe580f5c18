package hushcount.server.raft.host;

import hushcount.server.peer.Peers;
import hushcount.server.raft.Replica;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A move of a group of three, whose joint entry reaches only some. */
record StalledMove(TestGroup group, String leader, String staying, String leaving) {
    static final String NEWCOMER = "z";

    static StalledMove in(TestGroup group) {
        group.assertNothingLost();
        group.mayStartEmpty = false;
        String leader = group.leader();
        List<String> others = group.others(leader);
        return new StalledMove(group, leader, others.getFirst(), others.getLast());
    }

    void sendJointEntryOnlyTo(Set<String> holders) {
        Replica first = group.node(leader).replica();
        group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION
                && !holders.contains(to)
                && first.status().members().contains(NEWCOMER));
        // Or they would elect one of themselves while the leader is away.
        Set<String> followers = Set.of(staying, leaving);
        group.network.cut((from, to) -> followers.contains(from) && followers.contains(to));
        group.start(NEWCOMER);
        group.await("the joint entry", () -> {
            // On a slow machine, the lead may have moved.
            Stream.of(staying, leaving)
                    .forEach(node -> group.node(node).replica().transferLeadership(leader));
            first.changeMembers(List.of(leader, staying, NEWCOMER));
            return holders.stream()
                    .allMatch(node -> group.status(node).members().contains(NEWCOMER));
        });
    }

    void finish() {
        group.changeMembers(leader, staying, NEWCOMER);
        group.stop(leaving);
        group.assertNothingLost();
    }
}
