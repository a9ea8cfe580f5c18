package hushcount.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    private static final FileFormat RELEASED = new FileFormat("HCOW", 1);
    private static final byte[] OWNER = Json.write(Map.of("cluster", "c", "node", "n1"));

    @TempDir
    Path root;

    @Test
    void aFolderOfFormat1IsMarkedSoThatItsReleaseRefusesIt() throws IOException {
        AtomicFile.write(mark(), RELEASED, OWNER);

        DataFolder.requireReadable(data());
        DataFolder.claim(data(), "c", "n1", 4);

        assertThatThrownBy(() -> AtomicFile.read(mark(), RELEASED)).hasMessageContaining("has format version 4");
    }

    @Test
    void anotherNodesFolderKeepsItsMark() throws IOException {
        AtomicFile.write(mark(), RELEASED, OWNER);

        assertThatThrownBy(() -> DataFolder.claim(data(), "c", "n2", 4)).hasMessageContaining("belongs to node n1");
        assertThat(AtomicFile.read(mark(), RELEASED)).isEqualTo(OWNER);
    }

    @Test
    void aMarkThatIsDamagedAtItsEndIsWrittenAnew() throws IOException {
        AtomicFile.write(mark(), DataFolder.FORMAT, OWNER);
        byte[] bytes = Files.readAllBytes(mark());
        bytes[bytes.length - 1] ^= 1;
        Files.write(mark(), bytes);

        DataFolder.claim(data(), "c", "n1", 4);

        assertThatThrownBy(() -> DataFolder.claim(data(), "c", "n2", 4)).hasMessageContaining("belongs to node n1");
    }

    @Test
    void aNewerFolderIsRefusedBeforeAnythingElseIsRead() throws IOException {
        AtomicFile.write(mark(), new FileFormat("HCOW", DataFolder.FORMAT.version() + 1), new byte[] {1});

        assertStartIsRefused(mark(), "has stored format " + (DataFolder.FORMAT.version() + 1));
    }

    @Test
    void aNewerLogIsRefusedAndNotSetAside() throws IOException {
        Path log = writeLog("current", new byte[] {'H', 'C', 'R', 'L', 0, 0, 0, 3, 42});

        assertStartIsRefused(log, log + " is a log of a newer format");
    }

    @Test
    void aLogOfThisReleaseWhoseVersionHasRottedIsLeftToRaftToReplace() throws IOException {
        DataFolder.claim(data(), "c", "n1", 4);
        writeLog("current", new byte[] {'H', 'C', 'R', 'L', 0, 0, 0, 3, 42});

        assertThatCode(() -> DataFolder.requireReadable(data())).doesNotThrowAnyException();
    }

    @Test
    void aDamagedLogIsLeftToRaftToReplace() throws IOException {
        writeLog("current", new byte[] {'H', 'C', 'X', 'L', 0, 0, 0, 3});
        writeLog("damaged", new byte[] {'H', 'C', 'R', 'L', 0, 0, 0, 3});

        DataFolder.requireReadable(data());
        DataFolder.claim(data(), "c", "n1", 4);

        assertThat(mark()).exists();
    }

    @Test
    void aFoldersLevelRisesOnlyWhenItIsToldToAndNeverFalls() throws IOException {
        assertThat(DataFolder.claim(data(), "c", "n1", 3)).isEqualTo(3);
        assertThat(DataFolder.claim(data(), "c", "n1", 4)).isEqualTo(4);
        assertThat(DataFolder.claim(data(), "c", "n1", 3)).isEqualTo(4);
    }

    private void assertStartIsRefused(Path onlyFile, String finding) throws IOException {
        byte[] before = Files.readAllBytes(onlyFile);
        assertThatThrownBy(() -> Node.start(new NodeDirectory(root), null, new PrometheusRegistry()))
                .hasMessageContaining(finding);
        assertThat(Directories.filesUnder(root)).containsExactly(onlyFile);
        assertThat(onlyFile).hasBinaryContent(before);
    }

    private Path writeLog(String folder, byte[] content) throws IOException {
        return Files.write(
                Directories.create(data().resolve("raft/1/" + folder)).resolve("log_inprogress_0"), content);
    }

    private Path mark() throws IOException {
        return Directories.create(data()).resolve("owner");
    }

    private Path data() {
        return new NodeDirectory(root).data();
    }
}
