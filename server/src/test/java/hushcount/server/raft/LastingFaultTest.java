package hushcount.server.raft;

import static hushcount.server.raft.TestGroup.SMALL;

import hushcount.fixtures.Lengthy;
import hushcount.server.peer.Peers;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Under load, a group goes on with no operator while one fault lasts, also through a move or another member's restart. */
@Lengthy
class LastingFaultTest {
    private static final String NEWCOMER = "d";

    enum Fault {
        DEATH,
        HUNG_DISK,
        CUT_LINK,
        DROPPED_DIALS,
        STUCK_NEWCOMER
    }

    enum Beside {
        MOVE,
        RESTART
    }

    @TempDir
    Path root;

    static Stream<Arguments> cases() {
        return Stream.of(Fault.values())
                .flatMap(fault -> Stream.of(Beside.values())
                        .flatMap(beside -> Stream.of(true, false).map(leads -> Arguments.of(fault, beside, leads))));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theGroupGoesOn(Fault fault, Beside beside, boolean victimLeads) {
        try (var group = new TestGroup(Rig.ratis(root), "a", "b", "c").startAll();
                var writers = new Writers(group)) {
            group.assertNothingLost();
            group.mayStartEmpty = false;
            writers.start();
            String leader = group.leader();
            String victim = victimLeads ? leader : group.others(leader).getFirst();
            String other = group.others(victim).getFirst();
            String third = group.others(victim).getLast();
            boolean moves = beside == Beside.MOVE || fault == Fault.STUCK_NEWCOMER;
            List<String> target = moves ? List.of(victim, third, NEWCOMER) : group.members();
            if (fault == Fault.STUCK_NEWCOMER) {
                group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && to.equals(NEWCOMER));
            }
            if (moves) {
                group.start(NEWCOMER);
                group.await("the move to begin", () -> {
                    wish(group, target);
                    return group.node(NEWCOMER).replica().leaderHint().isPresent();
                });
            }

            during(group, fault, victim, other, () -> {
                goOn(group, target);
                if (beside == Beside.RESTART) {
                    String restarting = fault == Fault.STUCK_NEWCOMER ? victim : other;
                    restart(group, fault, restarting);
                } else if (fault != Fault.STUCK_NEWCOMER) {
                    group.await("the move to end", () -> {
                        wish(group, target);
                        return group.currentLeader()
                                .map(group::status)
                                .filter(status -> status.membersSettled()
                                        && !status.members().contains(other))
                                .isPresent();
                    });
                }
                goOn(group, target);
            });

            group.changeMembers(target.toArray(String[]::new));
            writers.stop();
            group.assertNothingLost();
        }
    }

    private static void during(TestGroup group, Fault fault, String victim, String other, Runnable meanwhile) {
        switch (fault) {
            case DEATH -> {
                group.stop(victim);
                meanwhile.run();
                group.start(victim);
            }
            case HUNG_DISK -> {
                // Every sync of the log first passes through this lock.
                synchronized (
                        ((RatisReplica) group.node(victim).replica()).files().log()) {
                    meanwhile.run();
                }
            }
            case CUT_LINK -> {
                Set<String> ends = Set.of(victim, other);
                group.network.cut((from, to) -> ends.contains(from) && ends.contains(to));
                meanwhile.run();
            }
            case DROPPED_DIALS -> {
                group.network.dropCalls((_, to) -> to.equals(victim));
                meanwhile.run();
            }
            case STUCK_NEWCOMER -> meanwhile.run();
        }
        group.network.heal();
    }

    private static void restart(TestGroup group, Fault fault, String node) {
        if (fault == Fault.DEATH) {
            group.stopCleanly(node);
        } else {
            group.node(node).host().resign();
            group.stop(node);
        }
        group.start(node);
    }

    private static void goOn(TestGroup group, List<String> target) {
        for (int entry = 0; entry < 20; entry++) {
            group.await("an acknowledgement", () -> {
                wish(group, target);
                return group.tryWrite(SMALL);
            });
        }
    }

    /** As each replica's owner does all the time. */
    private static void wish(TestGroup group, List<String> target) {
        group.running().forEach(id -> group.node(id).replica().changeMembers(target));
    }
}
