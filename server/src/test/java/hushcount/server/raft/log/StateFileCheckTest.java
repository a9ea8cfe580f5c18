package hushcount.server.raft.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The snapshot is replaced while it is being read. */
class StateFileCheckTest {
    @TempDir
    Path root;

    @Test
    void damageIsStillFoundInAFileThatTheNextSnapshotHolds() throws IOException {
        Path next = snapshot("next", "a", "b");
        Files.writeString(next.resolve("b"), "?");

        assertThatThrownBy(checkThatIsOvertakenBy(next)::readThrough)
                .isInstanceOf(DamagedFileException.class)
                .hasMessageContaining(next.resolve("b").toString());
    }

    @Test
    void aFileThatIsNoLongerNeededIsNotMissed() throws IOException {
        assertThatCode(checkThatIsOvertakenBy(snapshot("next", "a", "c"))::readThrough)
                .doesNotThrowAnyException();
    }

    private StateFileCheck checkThatIsOvertakenBy(Path next) throws IOException {
        Path first = snapshot("first", "a", "b");
        Files.delete(first.resolve("b"));
        var present = new AtomicReference<>(first);
        return new StateFileCheck(root.resolve("stopped"), () -> Optional.ofNullable(present.getAndSet(next)));
    }

    private Path snapshot(String name, String... files) throws IOException {
        Path folder = Files.createDirectory(root.resolve(name));
        for (String file : files) {
            Files.writeString(folder.resolve(file), file);
        }
        Manifest.seal(folder);
        return folder;
    }
}
