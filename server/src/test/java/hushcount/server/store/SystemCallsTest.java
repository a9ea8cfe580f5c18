package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SystemCallsTest {
    @Test
    void aSyncedFileLeavesThePageCache(@TempDir Path folder) throws IOException {
        assumeTrue(
                Set.of("ext4", "xfs", "btrfs")
                        .contains(Files.getFileStore(folder).type()),
                "a disk");
        Path file = Files.write(folder.resolve("segment"), new byte[4 << 20]);
        Directories.sync(file);

        SystemCalls.dropFromCache(file);

        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena)
                            .isLoaded())
                    .isFalse();
        }
    }
}
