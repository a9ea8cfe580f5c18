package hushcount.server.raft.host;

import static hushcount.server.raft.host.StalledMove.NEWCOMER;
import static hushcount.server.raft.host.TestGroup.SMALL;

import java.io.IOException;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move loses its leader while the member that stays lacks its joint entry, and the one that leaves has it. */
public class LeaderlessMoveTest extends RaftContract {
    @ParameterizedTest(name = "the newcomer has the entry too: {0}")
    @ValueSource(booleans = {false, true})
    void theOthersGoOnWithoutTheLeader(boolean newcomerHasEntry) {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            var move = StalledMove.in(group);
            move.sendJointEntryOnlyTo(newcomerHasEntry ? Set.of(move.leaving(), NEWCOMER) : Set.of(move.leaving()));
            group.stop(move.leader());
            group.network.heal();

            group.write(3, SMALL);

            group.start(move.leader());
            move.finish();
        }
    }

    /** A restarted replica takes its floor from the leaver's log, and so neither stands nor votes for a shorter one. */
    @ParameterizedTest(name = "all restart: {0}")
    @ValueSource(booleans = {false, true})
    void theyDoSoIfTheLeaderReturnsWithoutTheEntry(boolean allRestart) throws IOException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            var move = StalledMove.in(group);
            move.sendJointEntryOnlyTo(Set.of(move.leaving()));
            group.awaitOpen(NEWCOMER);
            String[] restarting = allRestart ? group.running().toArray(String[]::new) : new String[] {move.leader()};
            group.stop(restarting);
            group.wipe(move.leader());
            Stream.of(restarting).forEach(group::start);
            group.network.heal();

            group.write(3, SMALL);

            move.finish();
        }
    }

    /** The new voters that it cannot reach may have ended the change, and go on without it. */
    @Test
    void theLeaverNeedsMostOfTheNewVotersToo() throws InterruptedException {
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            var move = StalledMove.in(group);
            move.sendJointEntryOnlyTo(Set.of(move.leaving(), NEWCOMER));
            group.network.isolate(NEWCOMER);
            group.stop(move.leader());
            group.network.dropCalls((_, _) -> false);

            group.assertNoLeader();

            group.network.heal();
            group.start(move.leader());
            move.finish();
        }
    }
}
