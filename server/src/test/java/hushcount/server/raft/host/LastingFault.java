package hushcount.server.raft.host;

import static hushcount.server.raft.host.TestGroup.SMALL;

import hushcount.server.peer.Peers;
import hushcount.server.raft.ReplicaStatus;
import hushcount.server.raft.log.LogFiles;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A fault through which a group must go on with no operator, also through a move or another member's restart. */
enum LastingFault {
    DEATH,
    HUNG_DISK,
    FAILING_WRITES,
    FAILING_READS,
    CUT_LINK,
    DROPPED_DIALS,
    STUCK_NEWCOMER;

    enum Beside {
        MOVE,
        RESTART
    }

    /**
     * Returns once the fault is mended and any move has ended. The group must have three members or more, all of them well.
     *
     * @param other the member that leaves or restarts, and the other end of a cut link
     */
    void strike(TestGroup group, Beside beside, String victim, String other, String newcomer) throws IOException {
        boolean moves = beside == Beside.MOVE || this == STUCK_NEWCOMER;
        List<String> target = moves
                ? Stream.of(List.of(victim), group.others(other), List.of(newcomer))
                        .flatMap(List::stream)
                        .distinct()
                        .toList()
                : group.members();
        if (this == STUCK_NEWCOMER) {
            group.network.dropCalls((lane, to) -> lane == Peers.Lane.REPLICATION && to.equals(newcomer));
        }
        if (moves) {
            group.start(newcomer);
            group.await("the move to begin", () -> {
                wish(group, target);
                return group.node(newcomer).replica().leaderHint().isPresent();
            });
        }

        during(group, victim, other, () -> {
            goOn(group, target);
            if (beside == Beside.RESTART) {
                restart(group, this == STUCK_NEWCOMER ? victim : other);
            } else if (this != STUCK_NEWCOMER) {
                group.await("the move to end", () -> {
                    wish(group, target);
                    return group.currentLeader()
                            .map(group::status)
                            .filter(status ->
                                    status.membersSettled() && !status.members().contains(other))
                            .isPresent();
                });
            }
            goOn(group, target);
        });

        group.changeMembers(target.toArray(String[]::new));
        if (moves) {
            group.stop(other);
        }
    }

    private void during(TestGroup group, String victim, String other, Runnable meanwhile) throws IOException {
        NumberList machine = group.node(victim).machine();
        LogFiles log = ((RatisReplica) group.node(victim).replica()).files().log();
        switch (this) {
            case DEATH -> {
                group.stop(victim);
                meanwhile.run();
                group.start(victim);
            }
            case HUNG_DISK -> {
                // Every sync of the log first passes through this lock.
                synchronized (log) {
                    meanwhile.run();
                }
            }
            case FAILING_WRITES -> {
                // The first failure ends the replica's run, and every start must first delete this draft.
                Path draft = group.files(victim, "raft-meta").getFirst().resolveSibling("segment.tmp");
                Files.createDirectories(draft.resolve("obstacle"));
                machine.failNextApply.set(true);
                group.awaitRole(victim, ReplicaStatus.Role.STOPPED);
                meanwhile.run();
                Directories.deleteTree(draft);
            }
            case FAILING_READS -> {
                machine.failsReads = true;
                meanwhile.run();
                machine.failsReads = false;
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

    private void restart(TestGroup group, String node) {
        if (this == DEATH) {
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
