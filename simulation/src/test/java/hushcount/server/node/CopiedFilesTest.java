package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.Directories;
import hushcount.simulation.disk.OnDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopiedFilesTest {
    static IntStream seeds() {
        return IntStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFolderThatWasCopiedWithoutASyncOutlastsAPowerCut(int seed) {
        OnDisk.run(seed, disk -> {
            NodeDirectory before =
                    new NodeDirectory(Directories.create(disk.mount().resolve("n1")));
            Files.createDirectory(before.tls());
            for (Path file : copiedFiles(before)) {
                Files.writeString(file, "copied");
            }

            CopiedFiles.sync(before);
            disk.losePower();

            for (Path file : copiedFiles(new NodeDirectory(disk.mount().resolve("n1")))) {
                assertThat(Files.readString(file)).isEqualTo("copied");
            }
            return true;
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soDoesMovedDataWithItsNote(int seed) {
        OnDisk.run(seed, disk -> {
            Path root = disk.mount();
            Path original = Directories.create(root.resolve("original"));
            CopiedFiles.noteSettled(original);
            NodeDirectory moved = new NodeDirectory(Directories.create(root.resolve("n1")));
            Files.writeString(
                    Files.createDirectories(moved.data().resolve("raft/0")).resolve("snapshot"), "copied");
            for (Path note : Directories.list(original)) {
                Files.write(moved.data().resolve(note.getFileName().toString()), Files.readAllBytes(note));
            }
            assertThat(Directories.list(moved.data())).hasSize(2);

            CopiedFiles.sync(moved);
            disk.losePower();

            assertThat(Files.readString(disk.mount().resolve("n1/data/raft/0/snapshot")))
                    .isEqualTo("copied");
            return true;
        });
    }

    private static List<Path> copiedFiles(NodeDirectory directory) {
        return List.of(
                directory.config(),
                directory.storeCredentials(),
                directory.tls().resolve("node.key"));
    }
}
