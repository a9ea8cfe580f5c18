package hushcount.server.ledger.files;

import static hushcount.server.ledger.files.History.TINY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.env.Environment;
import hushcount.server.store.DamagedFileException;
import hushcount.server.store.Directories;
import hushcount.wire.Crc;
import hushcount.wire.HashRange;
import hushcount.wire.LittleEndian;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever happens to a file, a read either fails as damaged or gives the right answer. */
class DamagedFilesTest {
    private static final int DAY = 20_517;
    private static final History HISTORY = new History(3, 200, 1900);

    enum Harm {
        DELETED,
        EMPTIED,
        CUT_SHORT,
        FIRST_BIT_FLIPPED,
        LAST_BIT_FLIPPED,
        ZEROED,
        /** As by a write that went to the wrong place. */
        FILLED_FROM_ANOTHER;

        void strike(Path file, byte[] another) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            switch (this) {
                case DELETED, EMPTIED -> bytes = new byte[0];
                case CUT_SHORT -> bytes = Arrays.copyOf(bytes, bytes.length - 1);
                case FIRST_BIT_FLIPPED -> bytes[0] ^= 1;
                case LAST_BIT_FLIPPED -> bytes[bytes.length - 1] ^= 1;
                case ZEROED -> Arrays.fill(bytes, (byte) 0);
                case FILLED_FROM_ANOTHER -> bytes = Arrays.copyOf(another, bytes.length);
            }
            Files.write(file, bytes);
            if (this == DELETED) {
                Files.delete(file);
            }
        }
    }

    @TempDir
    Path root;

    private Path snapshot;

    @BeforeEach
    void writeASnapshot() throws IOException {
        try (ShardFiles files = ShardFiles.empty(Environment.SYSTEM, root.resolve("scratch"), HashRange.ALL, TINY)) {
            HISTORY.feed(files, DAY, 0, HISTORY.size());
            snapshot = Snapshots.take(files, root.resolve("snapshot"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void harmToAnyFileOfASnapshotIsFound(Harm harm) throws IOException {
        List<Path> files = ownFiles(snapshot);
        Set<String> kinds = new HashSet<>();
        for (Path file : files) {
            byte[] sound = Files.readAllBytes(file);
            harm.strike(file, Files.readAllBytes(files.get((files.indexOf(file) + 1) % files.size())));
            try (ShardFiles restored = restore()) {
                HISTORY.assertHeldBy(restored, DAY, HISTORY.size());
                // Only a run may have a block that nothing needs: that of a slot which has had its checkpoint since.
                assertThat(file.toString()).endsWith(".run");
            } catch (DamagedFileException found) {
                kinds.add(file.getFileName().toString().replaceAll(".*\\.", ""));
            }
            Files.write(file, sound);
        }
        assertThat(kinds).containsExactlyInAnyOrder("listeners", "key", "run", "image", "ids");
    }

    @ParameterizedTest
    @EnumSource
    void harmUnderARunningCopyFailsItsReadsAndItsCheckpoints(Harm harm) throws IOException {
        try (ShardFiles files = restore()) {
            for (Path file : ownFiles(root.resolve("scratch"))) {
                harm.strike(file, new byte[] {1});
            }
            assertThatThrownBy(() -> HISTORY.assertHeldBy(files, DAY, HISTORY.size()))
                    .isInstanceOf(DamagedFileException.class);
            assertThatThrownBy(() -> HISTORY.feed(files, DAY, 0, HISTORY.size()))
                    .isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void aKeyOfANewerVersionIsRefusedAndNotTakenForDamage() throws IOException {
        Path key = snapshot.resolve("day-" + DAY).resolve("key");
        byte[] bytes = Files.readAllBytes(key);
        LittleEndian.putInt(bytes, 4, 2);
        LittleEndian.putInt(bytes, bytes.length - 4, Crc.of(bytes, 0, bytes.length - 4));
        Files.write(key, bytes);

        assertThatThrownBy(this::restore).isExactlyInstanceOf(IOException.class).hasMessageContaining("format version");
    }

    private ShardFiles restore() throws IOException {
        return ShardFiles.restore(Environment.SYSTEM, root.resolve("scratch"), snapshot, TINY);
    }

    private static List<Path> ownFiles(Path directory) throws IOException {
        return Directories.filesUnder(directory).stream()
                .filter(file -> !file.getFileName().toString().startsWith("."))
                .toList();
    }
}
