package hushcount.server.raft.run;

import static hushcount.fixtures.Eventually.await;
import static hushcount.server.raft.host.TestGroup.TUNING;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.gate.Testimonies;
import hushcount.server.raft.host.NumberList;
import hushcount.server.raft.host.Rig;
import hushcount.server.raft.host.TestGroup;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.log.ReplicaFiles;
import hushcount.server.raft.standing.GroupView;
import hushcount.server.raft.standing.ReplicaStanding;
import hushcount.server.store.Unprivileged;
import io.prometheus.metrics.core.metrics.Counter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The test's thread plays a {@code Supervisor} that stalls as soon as it has started a run. */
class SoleMemberTest {
    @Test
    void itStandsOnlyOnceItsGateHasOpened(@TempDir Path root) throws Exception {
        try (var group = new TestGroup(Rig.ratis(root), "a")) {
            ReplicaParts parts = partsOf(group, "a");
            parts.files().recover(() -> false);
            var view = new GroupView(group.members(), true);
            var run = new RatisRun(parts, new NumberList(), view);
            try {
                Thread.sleep(TUNING.longestElectionTimeout().multipliedBy(4));
                assertThat(run.term()).isZero();
                assertThat(run.standing().last()).isEqualTo(ReplicaStanding.NOTHING);

                assertThat(parts.gate().advance(run::standing, run::lastSynced, view))
                        .isTrue();
                run.allowElections();
                await("its election", () -> run.standing().leader());
            } finally {
                var _ = run.stop();
            }
        }
    }

    /** Ratis takes a folder that it cannot list for an empty one, as it does while the process is short of descriptors. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aFolderThatCannotBeListedKeepsItsLog(@TempDir Path root) throws Throwable {
        try (var group = new TestGroup(Rig.ratis(root), "a")) {
            ReplicaParts parts = partsOf(group, "a");
            ReplicaFiles files = parts.files();
            files.recover(() -> false);
            files.log().appendMembers(ReplicaStanding.NOTHING, List.of("a"));
            TermIndex last = files.recover(() -> false);

            Files.setPosixFilePermissions(files.directory(), PosixFilePermissions.fromString("-wx------"));
            try {
                Unprivileged.call(
                        () -> new RatisRun(parts, new NumberList(), new GroupView(group.members(), true)).stop());
            } finally {
                Files.setPosixFilePermissions(files.directory(), PosixFilePermissions.fromString("rwx------"));
            }

            assertThat(last).isNotEqualTo(ReplicaStanding.NOTHING);
            assertThat(files.recover(() -> false)).isEqualTo(last);
        }
    }

    private static ReplicaParts partsOf(TestGroup group, String node) {
        var link = new GroupLink(group.network.join(node), group.id, TUNING);
        var files = new ReplicaFiles(group.disk(node), link.ratisId());
        var gate = new Gate(
                Environment.SYSTEM,
                node,
                TUNING,
                files,
                link::standing,
                _ -> link::standing,
                (_, _) -> CompletableFuture.completedFuture(null),
                new Testimonies(Environment.SYSTEM, TUNING));
        var snapshotter = new Snapshotter(
                files,
                TUNING,
                new Semaphore(1),
                Counter.builder().name("snapshots").build());
        return new ReplicaParts(
                link, files, gate, snapshotter, ForkJoinPool.commonPool(), new AppenderThread(), new Semaphore(1));
    }
}
