package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadPatienceTest {
    @Test
    void anUploadIsGivenLongerThanANodeAllowsIt(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("sparse");
        try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
            sparse.setLength(600L << 20);
        }
        HttpRequest request =
                Api.uploading(file).uri(URI.create("http://localhost")).build();
        assertThat(request.timeout().orElseThrow())
                .isGreaterThan(Duration.ofMinutes(2).plusSeconds(600));
    }
}
