package hushcount.server.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The gate of a, whose disk is old. b answers, and c can only testify. */
class TestimonyTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final TermIndex OLD = TermIndex.valueOf(3, 5);
    private static final TermIndex MIDDLE = TermIndex.valueOf(3, 7);
    private static final TermIndex NEW = TermIndex.valueOf(3, 9);
    /** Every step surveys, and no testimony lapses. */
    private static final Tuning EAGER = new Tuning(Duration.ZERO, 0, Duration.ZERO);

    private static final Tuning PATIENT = new Tuning(Duration.ofDays(1), 0, Duration.ZERO);

    private Gate gate;

    @BeforeEach
    void restart(@TempDir Path directory) {
        gate = new Gate(
                Environment.SYSTEM,
                "a",
                EAGER,
                new ReplicaFiles(directory, RaftGroupId.emptyGroupId()),
                (node, _) -> CompletableFuture.completedFuture(
                        Optional.of(standing(3, MIDDLE)).filter(_ -> node.equals("b"))),
                _ -> (_, _) -> CompletableFuture.completedFuture(Optional.empty()),
                (_, _) -> CompletableFuture.completedFuture(null),
                new Testimonies(Environment.SYSTEM, PATIENT));
    }

    @Test
    void theFloorHoldsWhatOnlyTheWitnessKnows() throws IOException {
        testify(challenge(), standing(4, NEW));
        assertThat(gate.admitsCandidate(false, 5, NEW)).isTrue();
        assertThat(gate.admitsCandidate(false, 4, NEW)).isFalse();
        assertThat(gate.admitsCandidate(false, 5, MIDDLE)).isFalse();
    }

    @Test
    void aStoppedWitnessServesUnlessItAloneHasTheNewestEntry() throws IOException {
        testify(challenge(), standing(3, NEW).stoppedAt(NEW));
        assertThat(gate.reason()).isEqualTo("waiting to hear from c");

        testify(challenge(), standing(3, NEW).stoppedAt(MIDDLE));
        assertThat(gate.admitsCandidate(false, 4, MIDDLE)).isTrue();
    }

    @Test
    void aTestimonyFromBeforeTheStartIsVoid(@TempDir Path directory) throws IOException {
        long earlier = challenge();
        restart(directory);
        var _ = challenge();
        testify(earlier, standing(3, MIDDLE));
        assertThat(gate.state()).isEqualTo(GateState.NO_FLOOR);
    }

    @Test
    void aTestimonyFromAnEarlierRunDoesNotLowerTheFloor() throws IOException {
        long earlier = challenge();
        testify(earlier, standing(3, MIDDLE));
        gate.close(standing(3, NEW));
        var _ = challenge();
        testify(earlier, standing(3, MIDDLE));
        assertThat(gate.admitsCandidate(false, 4, MIDDLE)).isFalse();
    }

    private long challenge() {
        return gate.hear("c", Testimonies.encode(Testimonies.NO_CHALLENGE, standing(3, OLD)));
    }

    private void testify(long challenge, ReplicaStanding standing) throws IOException {
        var _ = gate.hear("c", Testimonies.encode(challenge, standing));
        gate.advance(() -> standing(3, OLD), () -> OLD, new GroupView(MEMBERS, false));
    }

    private static ReplicaStanding standing(long term, TermIndex last) {
        return new ReplicaStanding(
                term,
                last,
                Membership.of(MEMBERS),
                false,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
    }
}
