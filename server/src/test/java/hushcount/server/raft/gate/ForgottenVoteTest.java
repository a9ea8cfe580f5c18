package hushcount.server.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Clock;
import hushcount.env.Environment;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.standing.GateState;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.raft.standing.Membership;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.raft.standing.Successions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a group of five, a has voted for e in term 4, and restarts with a disk from term 3. Then e is silent. */
class ForgottenVoteTest implements Clock {
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");
    private static final TermIndex LAST = TermIndex.valueOf(3, 9);

    private final Map<String, ReplicaStanding> others =
            new HashMap<>(Map.of("b", standing(3, true), "c", standing(3, false), "d", standing(3, false)));
    private long nanos;

    @Test
    void itGivesNoSecondVoteInThatTerm(@TempDir Path directory) throws IOException {
        var gate = new Gate(
                this,
                "a",
                TestGroup.TUNING,
                new ReplicaFiles(directory, RaftGroupId.emptyGroupId()),
                (node, _) -> CompletableFuture.completedFuture(Optional.ofNullable(others.get(node))),
                _ -> (_, _) -> CompletableFuture.completedFuture(Optional.empty()),
                (_, _) -> CompletableFuture.completedFuture(null),
                new Testimonies(Environment.SYSTEM, TestGroup.TUNING));
        advance(gate);
        assertThat(gate.admitsCandidate(false, 4, LAST)).isFalse();

        // The request reaches d just in time, and e wins.
        others.put("d", standing(4, false));
        others.put("b", standing(4, false));
        others.put("e", standing(4, true));
        nanos += TestGroup.TUNING.voteTimeout().toNanos();
        advance(gate);
        assertThat(gate.admitsCandidate(false, 4, LAST)).isFalse();
        assertThat(gate.admitsCandidate(false, 5, LAST)).isTrue();
    }

    @Override
    public long nanoTime() {
        return nanos;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }

    private static void advance(Gate gate) throws IOException {
        gate.advance(() -> standing(3, false), () -> LAST, new GroupView(MEMBERS, false));
    }

    private static ReplicaStanding standing(long term, boolean leader) {
        return new ReplicaStanding(
                term,
                LAST,
                Membership.of(MEMBERS),
                leader,
                GateState.OPEN,
                IntactMark.State.INTACT,
                Successions.NONE,
                false,
                -1,
                -1);
    }
}
