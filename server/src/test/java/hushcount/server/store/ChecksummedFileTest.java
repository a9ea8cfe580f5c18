package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksummedFileTest {
    private static final FileFormat FORMAT = new FileFormat("TEST", 1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 65_517, 65_521, 65_524, 200_000})
    void valuesSurviveBlockBoundaries(int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        Path file = directory.resolve("file");
        try (var output = new ChecksummedOutput(file, FORMAT)) {
            output.writeSized(bytes);
            output.writeLong(-2);
            output.write(MemorySegment.ofArray(bytes));
            output.commit();
        }
        try (var input = new ChecksummedInput(file, FORMAT)) {
            assertThat(input.readSized()).isEqualTo(bytes);
            assertThat(input.readLong()).isEqualTo(-2);
            assertThat(input.readAllBytes()).isEqualTo(bytes);
        }
    }

    @Test
    void everyFlippedByteTruncationAndZeroedTailShows() throws IOException {
        Path file = directory.resolve("file");
        AtomicFile.write(file, FORMAT, new byte[] {1, 2, 3});
        byte[] good = Files.readAllBytes(file);
        for (int i = 0; i < good.length; i++) {
            byte[] flipped = good.clone();
            flipped[i] ^= 0x10;
            byte[] cut = Arrays.copyOf(good, i);
            for (byte[] bad : List.of(flipped, cut, Arrays.copyOf(cut, good.length))) {
                Files.write(file, bad);
                assertThatThrownBy(() -> AtomicFile.read(file, FORMAT)).isInstanceOf(DamagedFileException.class);
            }
        }
    }

    @Test
    void anotherVersionIsRefusedButIsNotDamage() throws IOException {
        Path file = directory.resolve("file");
        AtomicFile.write(file, new FileFormat("TEST", 2), new byte[0]);
        assertThatThrownBy(() -> AtomicFile.read(file, FORMAT))
                .isNotInstanceOf(DamagedFileException.class)
                .hasMessageContaining("version 2");
    }

    @Test
    void anUnfinishedWriteLeavesTheOldContent() throws IOException {
        Path file = directory.resolve("file");
        AtomicFile.write(file, FORMAT, new byte[] {1});
        try (var output = new ChecksummedOutput(file, FORMAT)) {
            output.write(new byte[100_000]);
        }
        assertThat(AtomicFile.read(file, FORMAT)).containsExactly(1);
        assertThat(Directories.list(directory)).containsExactly(file);
    }
}
