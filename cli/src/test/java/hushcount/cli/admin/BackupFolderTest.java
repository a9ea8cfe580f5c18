package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    @Test
    void aKeptFileIsRestoredAfterTheOneThatReplacedIt(@TempDir Path folder) throws IOException {
        Path present = Files.createFile(folder.resolve("2026-03-05T0000.controller"));
        Path kept = Files.createFile(folder.resolve("2026-03-05T0000.controller.0123abcd.kept"));
        assertThat(new BackupFolder(folder).controllerFiles()).containsExactly(present, kept);
    }
}
