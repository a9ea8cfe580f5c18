package hushcount.server.raft.host;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.server.raft.Replica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvedGroupTest {
    private final AtomicBoolean starved = new AtomicBoolean();

    /** The first silence cannot be told from a death, so it may cost an election. */
    @Test
    void aGroupKeepsItsNextLeaderWhileEveryNodeIsSlow(@TempDir Path root) {
        Rig ratis = Rig.ratis(root);
        Executor inTheEnd = ratis.env().after(TestGroup.TUNING.electionTimeout().multipliedBy(5));
        var rig = new Rig(
                ratis.env(),
                root,
                (disk, peers, copier, tuning) -> ratis.hosts()
                        .start(disk, new SlowAnswers(peers, (_, _) -> starved.get(), inTheEnd), copier, tuning));
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();

            starved.set(true);
            group.write(1, TestGroup.SMALL);
            Replica leader = group.node(group.leader()).replica();

            Duration manyRounds = TestGroup.TUNING.electionTimeout().multipliedBy(50);
            assertThat(Eventually.holdsWithin(manyRounds, () -> !leader.isLeader()))
                    .as("whether members that all answer, but slowly, lost their leader again")
                    .isFalse();
            group.await(
                    "a read",
                    () -> leader.readBarrier()
                            .handle((_, failure) -> failure == null)
                            .join());
            group.assertNothingLost();
        }
    }
}
