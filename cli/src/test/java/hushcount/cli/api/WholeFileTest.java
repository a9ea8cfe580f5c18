package hushcount.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFileTest {
    @Test
    void twoWritersWithOneProcessIdEachLeaveAWholeFile(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("release.csv");

        WholeFile.write(file, first -> {
            first.write("the first ".getBytes(UTF_8));
            WholeFile.write(file, second -> second.write("the second".getBytes(UTF_8)));
            assertThat(file).hasContent("the second");
            first.write("ends".getBytes(UTF_8));
        });

        assertThat(file).hasContent("the first ends");
        assertThat(folder.toFile().list()).containsExactly("release.csv");
    }
}
