package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.History.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.store.Directories;
import hushcount.server.store.DiskGuard;
import hushcount.server.store.Manifest;
import hushcount.server.store.UnreadableFileException;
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
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy's files on the simulated disk, which drops what was not synced, fills up, and fails. */
class DiskFaultsTest {
    private static final int DAY = 20_517;
    private static final History HISTORY = new History(5, 120, 1300);
    private static final int ALL = HISTORY.size();
    private static final int EFFECTS_A_SNAPSHOT = 330;

    /** A copy on a machine of its own, with a host that keeps its snapshots as Raft's does. */
    private static final class Copy {
        final Scheduler scheduler;
        final Disk disk;
        final SimulatedProcess process;
        Path root;
        ShardFiles files;
        /** What the log may have been cut to, and what the operator may have been told. */
        int confirmedEffects;

        boolean confirmedErasure;
        boolean beganErasure;

        Copy(long seed) {
            scheduler = new Scheduler(seed, Instant.EPOCH);
            disk = new Disk(scheduler);
            process = new SimulatedProcess(scheduler, new Machine("machine", 1, 1));
        }

        /** Returns how many effects its newest snapshot holds. */
        int start() throws IOException {
            root = disk.mount();
            Directories.deleteTree(root.resolve("draft"));
            Optional<Path> newest = Directories.list(root.resolve("snapshots")).reversed().stream()
                    .findFirst();
            if (newest.isEmpty()) {
                files = ShardFiles.empty(process, root.resolve("scratch"), HashRange.ALL, TINY);
                return 0;
            }
            Manifest.verify(newest.get());
            files = ShardFiles.restore(process, root.resolve("scratch"), newest.get(), TINY);
            return Integer.parseInt(newest.get().getFileName().toString());
        }

        /** Two days get the same effects, and the first is erased two thirds of the way through. */
        void runFrom(int start) throws IOException {
            for (int from = start; from < ALL; from += EFFECTS_A_SNAPSHOT) {
                int to = Math.min(ALL, from + EFFECTS_A_SNAPSHOT);
                if (from >= 2 * EFFECTS_A_SNAPSHOT) {
                    beganErasure = true;
                    files.eraseBefore(DAY + 1);
                    confirmedErasure = true;
                }
                HISTORY.feed(files, DAY, from, to);
                HISTORY.feed(files, DAY + 1, from, to);
                snapshot(to);
            }
        }

        void snapshot(int effects) throws IOException {
            Directories.deleteTree(root.resolve("draft"));
            Path snapshots = Directories.create(root.resolve("snapshots"));
            Path newest = snapshots.resolve("%05d".formatted(effects));
            Directories.move(Snapshots.take(files, root.resolve("draft")), newest);
            confirmedEffects = effects;
            for (Path older : Directories.list(snapshots)) {
                if (!older.equals(newest)) {
                    Directories.deleteTree(older);
                }
            }
        }

        <T> T play(Script<T> script) {
            return scheduler.run(process, script::run);
        }
    }

    private interface Script<T> {
        T run() throws IOException;
    }

    /**
     * Time passes here only in syncs, which take at least half a millisecond, so this strikes within each one. All runs
     * are alike until then, and each draws differently which of the steps that were not synced survive.
     */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCrashAtAnyStepLeavesTheLastSnapshotAndNoErasedKey(boolean losesPower) {
        Set<Integer> restored = new HashSet<>();
        boolean crashed = true;
        for (int step = 1; crashed; step++) {
            var copy = new Copy(0);
            int draws = step;
            var crash = copy.scheduler.after(step * 499_000L, () -> {
                var _ = copy.scheduler.random().longs(draws).sum();
                copy.disk.unmount();
                if (losesPower) {
                    copy.disk.losePower();
                }
            });
            crashed = copy.play(() -> {
                try {
                    copy.runFrom(copy.start());
                    assertThat(copy.root.getFileSystem().isOpen()).isTrue();
                    return false;
                } catch (IOException e) {
                    assertThat(copy.root.getFileSystem().isOpen()).as("%s", e).isFalse();
                } finally {
                    crash.cancel();
                }
                restored.add(assertGoesOn(copy));
                return true;
            });
        }
        assertThat(restored).containsExactlyInAnyOrder(0, 330, 660, 990, ALL);
    }

    private static int assertGoesOn(Copy copy) throws IOException {
        int effects = copy.start();
        assertThat(effects).isGreaterThanOrEqualTo(copy.confirmedEffects);
        boolean erased = copy.files.firstKeptDay() > DAY;
        assertThat(erased ? copy.beganErasure : !copy.confirmedErasure).isTrue();
        if (!erased) {
            HISTORY.assertHeldBy(copy.files, DAY, effects);
        }
        HISTORY.assertHeldBy(copy.files, DAY + 1, effects);
        HISTORY.feed(copy.files, DAY + 1, effects, ALL);
        HISTORY.assertHeldBy(copy.files, DAY + 1, ALL);
        return effects;
    }

    /** The room grows a block at a time, so each write of each step meets a full disk. */
    @Test
    void aFullDiskDelaysUpkeepAndSnapshotsAndLosesNothing() {
        var copy = new Copy(1);
        int failures = copy.play(() -> {
            copy.start();
            int failed = 0;
            for (int from = 0; from < ALL; from += 250) {
                int to = Math.min(ALL, from + 250);
                HISTORY.append(copy.files, DAY, from, to - 10);
                failed += untilItFits(copy, to - 10, () -> {
                    while (copy.files.work()) {}
                    return null;
                });
                HISTORY.append(copy.files, DAY, to - 10, to);
                failed += untilItFits(copy, to, () -> {
                    copy.snapshot(to);
                    return null;
                });
            }
            while (copy.files.work()) {}
            long bytes = 0;
            for (Path file : Directories.filesUnder(copy.root.resolve("scratch"))) {
                bytes += file.endsWith("key") ? 0 : Files.size(file);
            }
            assertThat(bytes).as("failed writes leave nothing").isEqualTo(copy.files.diskBytes());
            assertThat(copy.start()).isEqualTo(ALL);
            HISTORY.assertHeldBy(copy.files, DAY, ALL);
            return failed;
        });
        assertThat(failures).isGreaterThan(20);
    }

    private static int untilItFits(Copy copy, int effects, Script<?> writes) throws IOException {
        for (int failures = 0; ; failures++) {
            copy.disk.leaveFree(failures * 4096L);
            try {
                writes.run();
                return failures;
            } catch (IOException e) {
                assertThat(DiskGuard.ranOutOfRoom(e)).as("%s", e).isTrue();
                HISTORY.assertHeldBy(copy.files, DAY, effects);
            }
        }
    }

    @Test
    void erasureNeedsNoRoom() {
        var copy = new Copy(2);
        copy.play(() -> {
            copy.start();
            HISTORY.feed(copy.files, DAY, 0, ALL);
            copy.snapshot(ALL);
            copy.disk.leaveFree(0);
            copy.files.eraseBefore(DAY + 1);
            copy.disk.losePower();
            copy.start();
            return null;
        });
        assertThat(copy.files.days()).isEmpty();
        assertThat(copy.files.firstKeptDay()).isEqualTo(DAY + 1);
    }

    /** Linux reports a failed sync once, and then shows the bytes from its cache until the power goes. */
    @Test
    void aFileWhoseSyncFailedReachesNoSnapshot() {
        var copy = new Copy(3);
        copy.play(() -> {
            copy.start();
            for (int part = 0; part < 4; part++) {
                HISTORY.append(copy.files, DAY, part * ALL / 4, (part + 1) * ALL / 4);
                copy.disk.condition = Disk.Condition.DROPS_WRITES;
                assertThatThrownBy(copy.files::work).hasMessage("Input/output error");
                copy.disk.condition = Disk.Condition.SOUND;
                while (copy.files.work()) {}
            }
            copy.snapshot(ALL);
            copy.disk.losePower();
            assertThat(copy.start()).isEqualTo(ALL);
            HISTORY.assertHeldBy(copy.files, DAY, ALL);
            return null;
        });
    }

    @Test
    void aFailedReadIsNoAnswerAndMayPass() {
        var copy = new Copy(4);
        copy.play(() -> {
            copy.start();
            HISTORY.feed(copy.files, DAY, 0, ALL);
            copy.disk.condition = Disk.Condition.FAILS_READS;
            assertThatThrownBy(() -> HISTORY.assertHeldBy(copy.files, DAY, ALL))
                    .isInstanceOf(UnreadableFileException.class);
            copy.disk.condition = Disk.Condition.SOUND;
            HISTORY.assertHeldBy(copy.files, DAY, ALL);
            return null;
        });
    }
}
