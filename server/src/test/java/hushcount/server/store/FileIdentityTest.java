package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.LoopDisk;
import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On real file systems, as far as the machine has them. */
class FileIdentityTest {
    @TempDir
    Path work;

    @Test
    void aBtrfsSnapshotKeepsInodeAndBirthAndIsToldByItsSubvolume() throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "btrfs")) {
            Path file = fileInSubvolume(disk);
            FileIdentity recorded = FileIdentity.of(file);

            Path inSnapshot = snapshot(file);

            assertThat(FileIdentity.of(inSnapshot))
                    .usingRecursiveComparison()
                    .ignoringFields("volume")
                    .isEqualTo(recorded);
            assertThat(recorded.identifies(inSnapshot)).isFalse();
            assertThat(recorded.identifies(file)).isTrue();
            Path renamed = Files.move(disk.root().resolve("node"), disk.root().resolve("renamed"));
            assertThat(recorded.identifies(renamed.resolve("mark"))).isTrue();
        }
    }

    @Test
    void anIdentityOfAnEarlierFormatHoldsUnlessNothingHasRunOnTheSnapshot() throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "btrfs")) {
            Path file = fileInSubvolume(disk);
            FileIdentity whole = FileIdentity.of(file);
            FileIdentity old =
                    Json.read(Json.write(Map.of("inode", whole.inode(), "birth", whole.birth())), FileIdentity.class);
            assertThat(old.identifies(file)).isTrue();
            assertThat(old.lacksVolumeOf(file)).isTrue();

            // The kernel's clock for files moves in ticks.
            LoopDisk.run("sleep 0.1");
            Path inSnapshot = snapshot(file);
            assertThat(old.identifies(inSnapshot)).isFalse();
            assertThat(old.identifies(Files.move(inSnapshot, inSnapshot.resolveSibling("mark-2"))))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"btrfs", "xfs", "ext4"})
    void aRemountOnAnotherDeviceChangesNothingAndAReflinkIsACopy(String kind) throws IOException {
        try (LoopDisk disk = new LoopDisk(work, kind)) {
            Path file = Files.writeString(disk.root().resolve("mark"), "x");
            FileIdentity recorded = FileIdentity.of(file);

            disk.remount();
            assertThat(FileIdentity.of(file)).isEqualTo(recorded);
            assertThat(recorded.identifies(file)).isTrue();

            LoopDisk.run("cp -a --reflink=auto \"$1\" \"$1.copy\" && mv \"$1.copy\" \"$1\"", file);
            assertThat(recorded.identifies(file)).isFalse();
        }
    }

    @Test
    void anOverlayKeepsItsOwnFilesAndTellsThoseOfALowerLayer() throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "ext4")) {
            Path root = disk.root();
            Path file = root.resolve("merged/mark");
            LoopDisk.run("cd \"$1\" && mkdir base first second work merged", root);
            mountOverlay(root, "base", "first");
            FileIdentity recorded = FileIdentity.of(Files.writeString(file, "x"));

            LoopDisk.run("umount \"$1/merged\"", root);
            mountOverlay(root, "base", "first");
            assertThat(recorded.identifies(file)).isTrue();

            LoopDisk.run("umount \"$1/merged\" && sleep 0.1", root);
            mountOverlay(root, "first:base", "second");
            assertThat(FileIdentity.of(file)).isEqualTo(recorded);
            assertThat(recorded.identifies(file)).isFalse();
        }
    }

    /** The kernel's files are staged, since few test machines have the device mapper. */
    @Test
    void aLogicalVolumeIsNamedByItsOwnIdAlone() throws IOException {
        String volume = "v".repeat(32);
        stageDevice("253:300", "LVM-" + "g".repeat(32) + volume);
        stageDevice("253:1", "mpath-3600a098038303053453f463045727a35" + "0".repeat(40));

        assertThat(Volumes.logicalVolume(work, 0x10FD2C)).contains("lvm:" + volume);
        assertThat(Volumes.logicalVolume(work, 0xFD01)).isEmpty();
        assertThat(Volumes.logicalVolume(work, 0x0801)).isEmpty();
    }

    @Test
    void theFileSystemsIdIsTheOneThatStatShows() throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "ext4")) {
            Path shown = work.resolve("id");
            LoopDisk.run("stat -f -c %i \"$1\" > \"$2\"", disk.root(), shown);
            // It prints the lower half first.
            long id = Long.rotateLeft(
                    Long.parseUnsignedLong(Files.readString(shown).strip(), 16), 32);
            assertThat(Volumes.fileSystemId(disk.root())).contains(Long.toHexString(id));
        }
    }

    private void stageDevice(String number, String uuid) throws IOException {
        Files.writeString(Files.createDirectories(work.resolve(number + "/dm")).resolve("uuid"), uuid + "\n");
    }

    private static void mountOverlay(Path root, String lower, String upper) throws IOException {
        LoopDisk.run(
                "cd \"$1\" && mount -t overlay -o lowerdir=" + lower + ",upperdir=" + upper
                        + ",workdir=work overlay merged",
                root);
    }

    private static Path fileInSubvolume(LoopDisk disk) throws IOException {
        LoopDisk.run("btrfs subvolume create \"$1/node\"", disk.root());
        return Files.writeString(disk.root().resolve("node/mark"), "x");
    }

    private static Path snapshot(Path file) throws IOException {
        Path subvolume = Objects.requireNonNull(file.getParent());
        Path snapshot = subvolume.resolveSibling("snapshot");
        LoopDisk.run("btrfs subvolume snapshot \"$1\" \"$2\"", subvolume, snapshot);
        return snapshot.resolve(file.getFileName());
    }
}
