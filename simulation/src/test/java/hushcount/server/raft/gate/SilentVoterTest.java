package hushcount.server.raft.gate;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.raft.Tuning;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader calls the roll in simulated time, and c never answers it. */
class SilentVoterTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final Tuning TUNING = Tuning.forDisk(0);

    private long term = 1;
    private List<String> proposed = ALL;
    private boolean takesEntries;

    @Test
    void oneLongAbsenceLeavesAVoterOut() {
        watchTwoShortAbsences(0);
        assertThat(proposed).containsExactly("a", "b");
    }

    @Test
    void absencesBeforeAndAfterAnotherLeadersTermDoNotAddUp() {
        watchTwoShortAbsences(2);
        assertThat(proposed).isEqualTo(ALL);
    }

    @Test
    void oneWhoseLogKeepsGrowingStays() {
        takesEntries = true;
        watchTwoShortAbsences(0);
        assertThat(proposed).isEqualTo(ALL);
    }

    private void watchTwoShortAbsences(int termsApart) {
        var scheduler = new Scheduler(1, Instant.EPOCH);
        var process = new SimulatedProcess(scheduler, new Machine("a", 1, 1));
        Duration absence = TUNING.longSilence().multipliedBy(2).dividedBy(3);
        Gate.Survey others = (node, _) -> completedFuture(node.equals("c") ? Optional.empty() : standingOf(node));
        scheduler.run(process, () -> {
            var voters = new Voters(process, "a", 1, TUNING, others, new Leader());
            for (int round = 0; round < 2; round++, term += termsApart) {
                for (int second = 0; second < absence.toSeconds(); second++) {
                    voters.steerTowards(ALL);
                    process.sleep(Duration.ofSeconds(1));
                }
            }
            return true;
        });
    }

    private Optional<ReplicaStanding> standingOf(String node) {
        return Optional.of(new ReplicaStanding(
                term,
                ReplicaStanding.NOTHING,
                Membership.of(ALL),
                node.equals("a"),
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.one(node, 1),
                false,
                0,
                0));
    }

    private final class Leader implements Voters.Local {
        @Override
        public Optional<ReplicaStanding> standing() {
            return standingOf("a");
        }

        @Override
        public List<String> members() {
            return ALL;
        }

        @Override
        public void propose(List<String> voters) {
            proposed = voters;
        }

        @Override
        public CompletableFuture<Boolean> reaches(String node) {
            return completedFuture(!node.equals("c"));
        }

        @Override
        public boolean takesEntries(String node) {
            return takesEntries;
        }

        @Override
        public void resignTo(List<String> successors) {}

        @Override
        public CompletableFuture<Void> impose(List<String> voters) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void askToShrink(String leader) {
            throw new UnsupportedOperationException();
        }
    }
}
