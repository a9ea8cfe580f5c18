package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinedFolderTest {
    @TempDir
    Path root;

    @Test
    void onlyAFormerMembersListenersAreErased() throws IOException {
        Path former = keyIn("removed-n4-1/data/raft");
        Path present = keyIn("data/raft");

        JoinedFolder.eraseListenersSetAside(root);

        assertThat(DayKey.readFrom(former)).isEmpty();
        assertThat(DayKey.readFrom(present)).isPresent();
    }

    private Path keyIn(String folder) throws IOException {
        Path key = DayKeys.keyIn(Files.createDirectories(DayKeys.folderIn(root.resolve(folder), 1)));
        DayKey.draw(new SecureRandom()).writeTo(key);
        return key;
    }
}
