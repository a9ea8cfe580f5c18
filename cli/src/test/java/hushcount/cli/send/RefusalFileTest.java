package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusalFileTest {
    @Test
    void twoWritersOfOneFileKeepTheirLinesWhole(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("refused");
        try (RefusalFile one = new RefusalFile(file);
                RefusalFile other = new RefusalFile(file)) {
            for (int line = 0; line < 20; line++) {
                byte[] record = "x".repeat(20_000).getBytes(UTF_8);
                one.add(Refusals.Refused.of("one", line, "late", "", record));
                other.add(Refusals.Refused.of("other", line, "late", "", record));
            }
        }

        assertThat(Files.readAllLines(file).stream()
                        .map(line -> Json.MAPPER.readTree(line).size()))
                .hasSize(40)
                .containsOnly(5);
    }
}
