package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.ledger.files.Capture;
import hushcount.server.ledger.files.History;
import hushcount.server.ledger.files.ShardFiles;
import hushcount.server.raft.standing.IntactMark;
import hushcount.server.store.Directories;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.machine.Machine;
import hushcount.simulation.machine.Scheduler;
import hushcount.simulation.machine.SimulatedProcess;
import hushcount.wire.HashRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/**
 * A ledger's snapshots in the files of a real replica, with its real log, on a disk that drops what was not synced. The simulation's
 * model of Raft has files of its own, and so does not show this.
 */
class SnapshotPowerLossTest {
    private static final int DAY = 20_517;
    private static final History HISTORY = new History(5, 120, 1300);
    private static final RaftGroupId GROUP = RaftGroupId.emptyGroupId();
    private static final int ENTRIES = 9;
    private static final int ENTRIES_A_SNAPSHOT = 3;

    /** Time passes only in syncs, which take a little longer than this. */
    private static final long STEP_NANOS = 499_000;

    private static final class Copy {
        final Scheduler scheduler = new Scheduler(0, Instant.EPOCH);
        final Disk disk = new Disk(scheduler);
        final SimulatedProcess process = new SimulatedProcess(scheduler, new Machine("machine", 1, 1));
        long acknowledged = -1;

        void run(Path root) throws IOException {
            ReplicaFiles replica = replicaIn(root);
            replica.markUnborn();
            Directories.create(replica.directory().resolve(GROUP.getUuid() + "/current"));
            LogWriter log = replica.log().writer(1 << 20);
            ShardFiles listeners = ShardFiles.empty(process, root.resolve("scratch"), HashRange.ALL, History.TINY);
            for (int index = 0; index < ENTRIES; index++) {
                log.write(LogSegment.outline(1, index));
                log.sync();
                acknowledged = index;
                HISTORY.feed(listeners, DAY, effectsThrough(index - 1), effectsThrough(index));
                if ((index + 1) % ENTRIES_A_SNAPSHOT == 0) {
                    log.closeSegment();
                    snapshot(replica, listeners, index);
                    for (LogSegment passed : log.takeThrough(index)) {
                        Files.delete(passed.file());
                    }
                }
            }
        }

        /** Returns the index of the snapshot that it goes on from. */
        long assertNothingIsLost() throws IOException {
            Path root = disk.mount();
            ReplicaFiles replica = replicaIn(root);
            assertThat(replica.recover(() -> true).getIndex()).isGreaterThanOrEqualTo(acknowledged);
            assertThat(replica.directory().resolve("damaged")).doesNotExist();
            long index = replica.snapshotLabel().index();
            if (replica.snapshot().isPresent()) {
                assertThat(replica.markState()).isEqualTo(IntactMark.State.INTACT);
                Path snapshot = replica.snapshot().get();
                ShardFiles listeners = ShardFiles.restore(process, root.resolve("scratch"), snapshot, History.TINY);
                HISTORY.assertHeldBy(listeners, DAY, effectsThrough((int) index));
            }
            return index;
        }
    }

    @Test
    void aPowerCutWithinAnySyncLosesNoAcknowledgedEntry() {
        Set<Long> snapshots = new HashSet<>();
        boolean wasCut = true;
        for (int step = 1; wasCut; step++) {
            Copy copy = new Copy();
            int draws = step;
            var cut = copy.scheduler.after(step * STEP_NANOS, () -> {
                // So that each run differs in which of the unsynced writes survive.
                var _ = copy.scheduler.random().longs(draws).sum();
                copy.disk.losePower();
            });
            wasCut = copy.scheduler.run(copy.process, () -> {
                Path root = copy.disk.mount();
                try {
                    copy.run(root);
                    return false;
                } catch (IOException e) {
                    assertThat(root.getFileSystem().isOpen()).as("%s", e).isFalse();
                } finally {
                    cut.cancel();
                }
                snapshots.add(copy.assertNothingIsLost());
                return true;
            });
        }
        assertThat(snapshots).containsExactlyInAnyOrder(-1L, 2L, 5L, 8L);
    }

    private static void snapshot(ReplicaFiles replica, ShardFiles listeners, int index) throws IOException {
        try (Capture capture = listeners.capture(HashRange.ALL)) {
            capture.writeInto(Files.createDirectory(replica.draft()));
        }
        new SnapshotLabel(TermIndex.valueOf(1, index), LogEntryProto.getDefaultInstance()).seal(replica.draft());
        replica.adopt(replica.draft());
    }

    private static ReplicaFiles replicaIn(Path root) {
        return new ReplicaFiles(root.resolve("1"), GROUP);
    }

    private static int effectsThrough(int index) {
        return HISTORY.size() * (index + 1) / ENTRIES;
    }
}
