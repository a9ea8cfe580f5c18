package hushcount.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownKeysFileTest {
    private final AtomicBoolean damaged = new AtomicBoolean();
    private Path path;
    private CheckedFile file;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        path = folder.resolve("known");
        try (var writer = new KnownKeysFile.Writer(path)) {
            for (int number = 0; number < 100; number++) {
                writer.add(number, key(number), number / 4.0);
            }
        }
        file = CheckedFile.open(path, () -> damaged.set(true));
    }

    @Test
    void aShardsKeysStayInTheFile() {
        List<KnownKey> odd = KnownKeysFile.read(file, hash -> hash % 2 == 1);

        assertThat(odd).hasSize(50);
        for (int position = 0; position < odd.size(); position++) {
            assertThat(odd.get(position).bytes()).isEqualTo(key(2 * position + 1));
            assertThat(odd.get(position).deviations()).isEqualTo((2 * position + 1) / 4f);
        }
        file.close();
        assertThatThrownBy(odd::getFirst).isInstanceOf(CheckedFile.UnreadableException.class);
    }

    @Test
    void aThresholdThatRotsIsNeverUsed() throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[Integer.BYTES + Long.BYTES] ^= 0x40;
        Files.write(path, bytes, StandardOpenOption.WRITE);

        assertThatThrownBy(() -> KnownKeysFile.read(file, _ -> true))
                .isInstanceOf(CheckedFile.UnreadableException.class);
        assertThat(damaged).isTrue();
    }

    private static byte[] key(int number) {
        byte[] key = new byte[1 + 37 * number];
        Arrays.fill(key, (byte) number);
        return key;
    }
}
