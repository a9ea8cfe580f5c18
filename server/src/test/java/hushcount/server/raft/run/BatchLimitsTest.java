package hushcount.server.raft.run;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.peer.PeerMethod;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.SlowAnswers;
import hushcount.server.raft.host.TestGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchLimitsTest {
    @Test
    void anEntryThatAlwaysOutlastsTheUsualTimeOutIsCommitted(@TempDir Path root) {
        Rig ratis = Rig.ratis(root);
        AtomicBoolean isSlow = new AtomicBoolean();
        Executor late = ratis.env().after(TestGroup.TUNING.patience().plusSeconds(1));
        var rig = new Rig(
                ratis.env(),
                root,
                (disk, peers, copier, tuning) -> ratis.hosts()
                        .start(
                                disk,
                                new SlowAnswers(
                                        peers, (method, _) -> isSlow.get() && method == PeerMethod.RAFT_APPEND, late),
                                copier,
                                tuning));
        try (var group = new TestGroup(rig, "a", "b").startAll()) {
            group.assertNothingLost();
            isSlow.set(true);
            long before = group.status(group.leader()).lastIndex();

            group.await("a further entry to be applied", () -> {
                group.tryWrite(TestGroup.SMALL);
                return group.status("a").appliedIndex() > before;
            });
            isSlow.set(false);
            group.assertNothingLost();
        }
    }

    @Test
    void onePromptAnswerRestoresTheTimeOut() {
        Tuning tuning = Tuning.forDisk(0);
        BatchLimits limits = new BatchLimits(tuning);
        limits.fitTo(limits.timeout());
        limits.fitTo(Duration.ofMillis(5));
        assertThat(limits.timeout()).isEqualTo(tuning.patience());
    }
}
