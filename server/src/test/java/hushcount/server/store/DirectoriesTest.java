package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
    @Test
    void aDirectoryWhoseMakerDiedBeforeTheSyncIsMadeDurable(@TempDir Path root) throws IOException {
        Path left = Files.createDirectory(root.resolve("left"));
        Path syncs = root.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            Directories.create(left.resolve("inner"));
            recording.dump(syncs);
        }

        assertThat(RecordingFile.readAllEvents(syncs))
                .extracting(sync -> sync.getString("path"))
                .contains(root.toString(), left.toString());
    }
}
