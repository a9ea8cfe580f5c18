package hushcount.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Eventually;
import hushcount.fixtures.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvedGroupTest {
    private static final String KEPT = "the leader of members that all answer, but slowly";

    private final AtomicBoolean starved = new AtomicBoolean();

    @Test
    @KnownBug(ids = "H18", shownBy = KEPT)
    void aGroupKeepsItsLeaderWhileEveryNodeIsSlow(@TempDir Path root) {
        Rig ratis = Rig.ratis(root);
        Executor inTheEnd = ratis.env().after(TestGroup.TUNING.electionTimeout().multipliedBy(5));
        var rig = new Rig(
                ratis.env(),
                root,
                (disk, peers, copier, tuning) -> ratis.hosts()
                        .start(disk, new SlowAnswers(peers, (_, _) -> starved.get(), inTheEnd), copier, tuning));
        try (var group = new TestGroup(rig, "a", "b", "c").startAll()) {
            group.assertNothingLost();
            Replica leader = group.node(group.leader()).replica();

            starved.set(true);

            Duration manyRounds = TestGroup.TUNING.electionTimeout().multipliedBy(50);
            assertThat(Eventually.holdsWithin(manyRounds, () -> !leader.isLeader()))
                    .as(KEPT)
                    .isFalse();
        }
    }
}
