package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileChannelsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 256 << 10, (1 << 20) + 7})
    void readsAFileOfAnyLengthInPieces(int length, @TempDir Path folder) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        assertThat(FileChannels.readInPieces(Files.write(folder.resolve("file"), bytes)))
                .isEqualTo(bytes);
    }
}
