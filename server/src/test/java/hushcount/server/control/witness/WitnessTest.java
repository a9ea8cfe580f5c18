package hushcount.server.control.witness;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import hushcount.server.control.witness.Witness.Adopt;
import hushcount.server.control.witness.Witness.Answer;
import hushcount.server.control.witness.Witness.Request;
import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.AtomicFile;
import hushcount.server.store.ChecksummedOutput;
import hushcount.server.store.Directories;
import hushcount.server.store.FileFormat;
import hushcount.server.store.FileIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        found();
        assertVouches(restartAndRecord(5), 5);
        Files.setPosixFilePermissions(node.witness(), PosixFilePermissions.fromString("rw-------"));
        node = new NodeDirectory(Files.move(node.root(), saved));
        Directories.deleteTree(node.data());
        assertVouches(restartAndRecord(3), 5);
    }

    @Test
    void anUnusedFolderDoesNotVouchAndIsUnusedOnlyUntilItSeesARelease() throws IOException {
        assertAbstains(restartAndRecord(0), 0);
        assertAbstains(restartAndRecord(5), 5);
        assertAbstains(found(), 5);
    }

    @Test
    void aCopyFromBeforeTheFirstReleaseDoesNotVouchUntilItIsAdopted() throws IOException {
        found();
        Files.copy(node.witness(), saved, COPY_ATTRIBUTES);
        restartAndRecord(5);
        Files.copy(saved, node.witness(), COPY_ATTRIBUTES, REPLACE_EXISTING);
        assertAbstains(found(), 0);
        assertAbstains(restartAndRecord(1), 1);
        assertAbstains(restartAndRecord(2), 2);

        restart().record(new Request(0, Adopt.ALL, Generations.NONE));
        assertVouches(restartAndRecord(2), 2);
    }

    @Test
    void itDoesNotVouchForDataThatRanWithAnotherWitness() throws IOException {
        found();
        restartAndRecord(5);
        Files.move(node.data(), saved);
        Files.delete(node.witness());
        assertVouches(found(), 0);

        Directories.deleteTree(node.data());
        Files.move(saved, node.data());
        assertAbstains(restartAndRecord(0), 0);
    }

    @Test
    void itFollowsDataThatIsMovedAndNoLongerVouchesForTheOriginal() throws IOException {
        found();
        restartAndRecord(5);
        Files.move(node.data(), saved);
        Files.copy(saved.resolve("witnessed"), Directories.create(node.data()).resolve("witnessed"), COPY_ATTRIBUTES);
        assertVouches(restartAndRecord(0), 5);
        assertVouches(restartAndRecord(0), 5);

        Directories.deleteTree(node.data());
        Files.move(saved, node.data());
        assertAbstains(restartAndRecord(0), 5);
    }

    @Test
    void itCeasesToVouchOnceItHearsOfASuccessor() throws IOException {
        Generations later = found().generations().next("n1");
        assertAbstains(restart().record(new Request(4, Adopt.NONE, later)), 4);
        assertAbstains(restartAndRecord(4), 4);
    }

    @Test
    void oldBytesInThePresentFileDoNotVouch() throws IOException {
        found();
        restartAndRecord(4);
        byte[] old = Files.readAllBytes(node.witness());
        restartAndRecord(5);
        restartAndRecord(6);
        Files.write(node.witness(), old);
        assertAbstains(restartAndRecord(0), 4);
    }

    @Test
    void aHardLinkKeepsNoOldWitness() throws IOException {
        found();
        restartAndRecord(4);
        Files.createLink(saved, node.witness());
        assertVouches(restartAndRecord(5), 5);
        Files.move(saved, node.witness(), REPLACE_EXISTING);
        assertAbstains(restartAndRecord(0), 0);
    }

    @Test
    void aNodeWithADamagedWitnessStartsWithoutTheOperator() throws IOException {
        found();
        restartAndRecord(5);
        byte[] bytes = Files.readAllBytes(node.witness());
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= 1;
        }
        Files.write(node.witness(), bytes);
        Files.delete(node.data().resolve("witnessed"));
        assertAbstains(found(), 0);
        assertAbstains(restartAndRecord(6), 6);
    }

    @Test
    void dataWithoutItsWitnessDoesNotVouch() throws IOException {
        found();
        restartAndRecord(4);
        Files.delete(node.witness());
        assertAbstains(found(), 0);
        assertAbstains(restartAndRecord(4), 4);
    }

    @Test
    void formatOneAdoptsItsIdentityOnce() throws IOException {
        AtomicFile.write(node.witness(), new FileFormat("HCWT", 1), Json.write(7));
        byte[] formatOne = Files.readAllBytes(node.witness());
        assertVouches(restartAndRecord(0), 7);
        assertVouches(restartAndRecord(0), 7);

        Files.move(Files.copy(node.witness(), saved), node.witness(), REPLACE_EXISTING);
        assertAbstains(restartAndRecord(0), 7);
        Files.write(node.witness(), formatOne);
        assertAbstains(restartAndRecord(0), 7);
    }

    @Test
    void aCopyOfFormatOneThatKeptItsTimesDoesNotVouch() throws IOException {
        AtomicFile.write(saved, new FileFormat("HCWT", 1), Json.write(7));
        Files.setLastModifiedTime(saved, FileTime.from(Instant.now().minusSeconds(60)));
        Files.copy(saved, node.witness(), COPY_ATTRIBUTES);
        assertAbstains(restartAndRecord(0), 7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void formatTwoVouchesOnlyIfItHasSeenARelease(int minute) throws IOException {
        try (var output = new ChecksummedOutput(node.witness(), new FileFormat("HCWT", 2))) {
            output.write(Json.write(Map.of("minute", minute, "identity", FileIdentity.of(output.draft()))));
            output.commit();
        }
        Files.createFile(Directories.create(node.data()).resolve("witnessed"));
        assertThat(restartAndRecord(8).vouches()).isEqualTo(minute > 0);
        assertThat(restartAndRecord(9).vouches()).isEqualTo(minute > 0);
    }

    private static void assertVouches(Answer answer, int minute) {
        assertThat(answer).isEqualTo(new Answer(minute, true, answer.generations()));
    }

    private static void assertAbstains(Answer answer, int minute) {
        assertThat(answer).isEqualTo(new Answer(minute, false, answer.generations()));
    }

    private Answer found() throws IOException {
        return restart().record(new Request(0, Adopt.UNUSED, Generations.NONE));
    }

    private Answer restartAndRecord(int minute) throws IOException {
        return restart().record(new Request(minute, Adopt.NONE, Generations.NONE));
    }

    private Witness restart() throws IOException {
        return new Witness("n1", node, System::nanoTime);
    }
}
