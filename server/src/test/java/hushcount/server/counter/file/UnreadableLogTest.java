package hushcount.server.counter.file;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadableLogTest {
    @Test
    void aLogWhoseLastBlockCannotBeReadIsDamaged(@TempDir Path file) throws IOException {
        // A directory opens as a file does, and then fails every read as a bad sector does.
        Files.createFile(file.resolve("inner"));
        try (var log = new DayLog(file)) {
            assertThatThrownBy(log::recover).isInstanceOf(DamageException.class);
        }
    }
}
