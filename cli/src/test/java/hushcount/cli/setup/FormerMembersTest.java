package hushcount.cli.setup;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.identity.NodeDirectory;
import hushcount.server.store.DayKey;
import hushcount.server.store.DayKeys;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormerMembersTest {
    @TempDir
    Path root;

    @Test
    void onlyAFormerMembersListenersAreErased() throws IOException {
        Path former = keyIn("removed-n4-1/data/raft");
        Path present = keyIn("data/raft");

        Path onDataDisk = keyIn("data/removed-n5-1/raft");
        FormerMembers.eraseListeners(new NodeDirectory(root));

        assertThat(DayKey.readFrom(former)).isEmpty();
        assertThat(DayKey.readFrom(onDataDisk)).isEmpty();
        assertThat(DayKey.readFrom(present)).isPresent();
    }

    @Test
    void eachFormerMembersDataStaysOnItsDisk() throws IOException {
        Path disk = Files.createDirectories(root.resolve("disk/lost+found")).getParent();
        NodeDirectory directory = new NodeDirectory(Files.createDirectory(root.resolve("node")));
        Files.createSymbolicLink(directory.data(), disk);
        for (String id : List.of("n4", "n5")) {
            Files.writeString(directory.data().resolve("owner"), id);
            FormerMembers.setAside(directory, id);
        }

        assertThat(Directories.list(disk)).hasSize(3);
        assertThat(Directories.list(directory.root()).subList(1, 3))
                .map(aside -> Files.readString(aside.resolve("data/owner")))
                .containsExactly("n4", "n5");
    }

    private Path keyIn(String folder) throws IOException {
        Path key = DayKeys.keyIn(Files.createDirectories(DayKeys.folderIn(root.resolve(folder), 1)));
        DayKey.draw(new SecureRandom()).writeTo(key);
        return key;
    }
}
