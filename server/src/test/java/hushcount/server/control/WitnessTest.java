package hushcount.server.control;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.formats.Json;
import hushcount.server.control.Witness.Answer;
import hushcount.server.control.Witness.Request;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
    private NodeDirectory node;
    private Path saved;

    @BeforeEach
    void layOut(@TempDir Path work) throws IOException {
        node = new NodeDirectory(Files.createDirectory(work.resolve("n1")));
        saved = work.resolve("saved");
    }

    @Test
    void itVouchesAfterARestartARenameAndEmptiedData() throws IOException {
        assertThat(restartAndRecord(5)).isEqualTo(new Answer(5, true));
        Files.setPosixFilePermissions(node.witness(), PosixFilePermissions.fromString("rw-------"));
        node = new NodeDirectory(Files.move(node.root(), saved));
        Directories.deleteTree(node.data());
        assertThat(restartAndRecord(3)).isEqualTo(new Answer(5, true));
    }

    @Test
    void aCopyFromBeforeTheFirstReleaseDoesNotVouchUntilItIsAdopted() throws IOException {
        restartAndRecord(0);
        Files.copy(node.witness(), saved, COPY_ATTRIBUTES);
        restartAndRecord(5);
        Files.copy(saved, node.witness(), COPY_ATTRIBUTES, REPLACE_EXISTING);
        assertThat(restartAndRecord(1)).isEqualTo(new Answer(0, false));
        assertThat(restartAndRecord(2)).isEqualTo(new Answer(0, false));

        new Witness(node).record(new Request(0, true));
        assertThat(restartAndRecord(2)).isEqualTo(new Answer(2, true));
    }

    @Test
    void oldBytesInThePresentFileDoNotVouch() throws IOException {
        restartAndRecord(4);
        byte[] old = Files.readAllBytes(node.witness());
        restartAndRecord(5);
        restartAndRecord(6);
        Files.write(node.witness(), old);
        assertThat(restartAndRecord(0)).isEqualTo(new Answer(4, false));
    }

    @Test
    void aHardLinkKeepsNoOldWitness() throws IOException {
        restartAndRecord(4);
        Files.createLink(saved, node.witness());
        assertThat(restartAndRecord(5)).isEqualTo(new Answer(5, true));
        Files.move(saved, node.witness(), REPLACE_EXISTING);
        assertThatThrownBy(() -> new Witness(node)).hasMessageContaining("damaged");
    }

    @Test
    void dataWithoutItsWitnessDoesNotVouch() throws IOException {
        restartAndRecord(4);
        Files.delete(node.witness());
        assertThat(restartAndRecord(4)).isEqualTo(new Answer(0, false));
    }

    @Test
    void formatOneAdoptsItsIdentityOnce() throws IOException {
        AtomicFile.write(node.witness(), new FileFormat("HCWT", 1), Json.write(7));
        byte[] formatOne = Files.readAllBytes(node.witness());
        assertThat(restartAndRecord(0)).isEqualTo(new Answer(7, true));
        assertThat(restartAndRecord(0)).isEqualTo(new Answer(7, true));

        Files.move(Files.copy(node.witness(), saved), node.witness(), REPLACE_EXISTING);
        assertThat(restartAndRecord(0)).isEqualTo(new Answer(7, false));
        Files.write(node.witness(), formatOne);
        assertThat(restartAndRecord(0)).isEqualTo(new Answer(7, false));
    }

    private Answer restartAndRecord(int minute) throws IOException {
        return new Witness(node).record(new Request(minute, false));
    }
}
