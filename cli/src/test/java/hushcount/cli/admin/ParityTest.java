package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParityTest {
    private static final int LONGEST = (9 << 20) + 1;

    @Test
    void anyOneOfFilesThatEndInDifferentBlocksFollowsFromTheRest(@TempDir Path folder) throws IOException {
        Random random = new Random(1);
        List<Path> files = new ArrayList<>();
        for (int length : new int[] {0, 100, 4 << 20, LONGEST}) {
            byte[] content = new byte[length];
            random.nextBytes(content);
            files.add(Files.write(folder.resolve("of" + length), content));
        }
        files.add(Files.write(folder.resolve("parity"), parityOf(files, LONGEST)));
        for (Path lost : files) {
            List<Path> rest = files.stream().filter(file -> !file.equals(lost)).toList();
            assertThat(lost).hasBinaryContent(parityOf(rest, Files.size(lost)));
        }
    }

    private static byte[] parityOf(List<Path> files, long bytes) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Parity.write(files, bytes, out);
        return out.toByteArray();
    }
}
