package hushcount.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallGuardTest {
    @Test
    void aBodyThatGoesSilentFailsAndDoesNotEnd() throws Exception {
        try (PipedOutputStream node = new PipedOutputStream();
                InputStream body = new StallGuard(new PipedInputStream(node), Duration.ofMillis(50), () -> false)) {
            node.write(new byte[] {1, 2});
            assertThat(body.readNBytes(2)).containsExactly(1, 2);
            assertThatIOException().isThrownBy(body::readAllBytes).withMessageContaining("nothing came");
        }
    }
}
