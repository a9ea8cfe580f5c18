package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.cli.admin.DayFolder.Checksum;
import hushcount.cli.admin.DayFolder.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DayFolderTest {
    private static final int LONGEST = 300;

    @Test
    void anyOneFileIsMendedWithoutTheClusterAndTwoAreNamed(@TempDir Path path) throws IOException {
        DayFolder folder = new DayFolder(LocalDate.parse("2026-03-06"), path);
        List<Path> files = List.of(folder.plan(), folder.shard(0), folder.shard(1));
        Random random = new Random(1);
        Map<String, Checksum> checksums = new TreeMap<>();
        for (Path file : files) {
            byte[] content = new byte[1 + random.nextInt(LONGEST)];
            random.nextBytes(content);
            checksums.put(DayFolder.nameOf(file), Backup.write(file, out -> out.write(content)));
        }
        checksums.put(
                DayFolder.nameOf(folder.parity()),
                Backup.write(folder.parity(), out -> Parity.write(files, LONGEST, out)));
        folder.write(new Manifest(Manifest.VERSION, "releases", null, checksums));
        assertThat(folder.mendFromParity()).isFalse();

        for (String name : checksums.keySet()) {
            byte[] sound = Files.readAllBytes(path.resolve(name));
            Files.write(path.resolve(name), new byte[sound.length]);
            assertThat(folder.mendFromParity()).isTrue();
            assertThat(path.resolve(name)).hasBinaryContent(sound);
        }

        Files.delete(folder.shard(0));
        Files.delete(folder.shard(1));
        assertThatThrownBy(folder::mendFromParity).hasMessageContaining("2026-03-06.0, 2026-03-06.1");
    }
}
