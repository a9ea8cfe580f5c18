package hushcount.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.store.Directories;
import hushcount.simulation.machine.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskTest {
    private static final int SEEDS = 40;

    private interface Writes {
        void to(Path root) throws IOException;
    }

    @Test
    void whatWasSyncedSurvivesEveryPowerLoss() {
        assertThat(afterPowerLoss(root -> {
                    Directories.sync(Files.writeString(root.resolve("file"), "kept"));
                    Directories.sync(root);
                }))
                .containsExactly("kept");
    }

    @Test
    void contentThatWasNotSyncedIsKeptLostOrTorn() {
        assertThat(afterPowerLoss(root -> {
                    Files.writeString(root.resolve("file"), "ab");
                    Directories.sync(root);
                }))
                .containsExactlyInAnyOrder("ab", "a", "");
    }

    @Test
    void aRenameThatWasNotSyncedMayBeUndone() {
        assertThat(afterPowerLoss(root -> {
                    Directories.sync(Files.writeString(root.resolve("file"), "old"));
                    Directories.sync(root);
                    Directories.sync(Files.writeString(root.resolve("draft"), "new"));
                    Files.move(root.resolve("draft"), root.resolve("file"), StandardCopyOption.ATOMIC_MOVE);
                }))
                .containsExactlyInAnyOrder("old", "new");
    }

    @Test
    void aFullDiskRefusesWritesUntilFilesAreDeleted() throws IOException {
        Disk disk = new Disk(new Scheduler(0, Instant.EPOCH));
        Path root = disk.mount();
        disk.leaveFree(4);
        Files.writeString(root.resolve("first"), "full");

        assertThatThrownBy(() -> Files.writeString(root.resolve("second"), "x")).hasMessageContaining("No space");
        Files.delete(root.resolve("first"));
        assertThat(Files.size(Files.writeString(root.resolve("second"), "x"))).isOne();
    }

    /** What "file" holds, over many seeds. */
    private static Set<String> afterPowerLoss(Writes writes) {
        Set<String> found = new HashSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            found.add(OnDisk.run(seed, disk -> {
                writes.to(disk.mount());
                disk.losePower();
                return Files.readString(disk.mount().resolve("file"));
            }));
        }
        return found;
    }
}
