package hushcount.cli.e2e;

import hushcount.fixtures.Lengthy;
import hushcount.fixtures.LoopDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A lone node's folder is a Btrfs subvolume, whose snapshots keep every inode and birth time. Needs the right to mount. */
@Lengthy
class SnapshotIT {
    private static final Instant START = Instant.parse("2026-03-05T05:00:00Z");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aSnapshotThatIsPutBackIsWithheld() throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "btrfs");
                Drill drill = new Drill(disk.root(), 1, Drill.EXACT, START)) {
            drill.restartAll(node -> LoopDisk.run(
                    "mv \"$1\" \"$1.old\" && btrfs subvolume create \"$1\" && cp -a \"$1.old/.\" \"$1\" && rm -r \"$1.old\"",
                    node.directory().root()));
            drill.awaitWithheld("are copies");
            drill.run("admin", "declare-moved").ok();
            drill.playMinute();

            Path snapshot = disk.root().resolve("snapshot");
            drill.restartAll(node -> LoopDisk.run(
                    "btrfs subvolume snapshot \"$1\" \"$2\"", node.directory().root(), snapshot));
            drill.awaitSettled();
            drill.playMinute();

            drill.restartAll(node -> LoopDisk.run(
                    "mv \"$1\" \"$2.newer\" && mv \"$2\" \"$1\"",
                    node.directory().root(),
                    snapshot));
            drill.awaitWithheld("are copies");
            drill.assertTakesNoEvents();
            drill.abandonToday();
            drill.assertUnchanged(START, START);
        }
    }
}
