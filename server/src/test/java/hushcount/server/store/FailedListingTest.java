package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class FailedListingTest {
    @Test
    void onlyAFolderThatIsMissingListsAsEmpty(@TempDir Path root) throws IOException {
        Path folder = Files.createDirectories(root.resolve("closed/folder"));
        assertThat(Directories.list(root.resolve("missing"))).isEmpty();

        Files.setPosixFilePermissions(folder.getParent(), PosixFilePermissions.fromString("---------"));

        assertThatThrownBy(() -> Unprivileged.call(() -> Directories.list(folder)))
                .hasCauseInstanceOf(AccessDeniedException.class);
    }
}
