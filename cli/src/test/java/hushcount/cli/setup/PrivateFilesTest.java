package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
    @TempDir
    Path work;

    @Test
    void theFolderBehindALinkIsClosedToOtherUsers() throws IOException {
        Path disk = Files.createDirectory(work.resolve("disk"));
        Files.setPosixFilePermissions(disk, PosixFilePermissions.fromString("rwxr-xr-x"));
        PrivateFiles.makePrivate(Files.createSymbolicLink(work.resolve("data"), disk));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(disk)))
                .isEqualTo("rwx------");
    }

    @Test
    void aLinkToAMissingDiskIsNamed() throws IOException {
        Path link = Files.createSymbolicLink(work.resolve("data"), work.resolve("unmounted"));
        assertThatThrownBy(() -> PrivateFiles.makePrivate(link))
                .hasMessageContaining("unmounted, which does not exist");
    }
}
