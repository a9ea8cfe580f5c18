package hushcount.bench.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link PlantedBugsIT} is too slow for every build, so this keeps its patches from going stale unnoticed. */
class PlantedBugsTest {
    private static final Path ROOT = Path.of("..");

    @ParameterizedTest
    @MethodSource("patches")
    void thePatchStillApplies(Path patch) throws IOException, InterruptedException {
        Process git = new ProcessBuilder(
                        "git", "apply", "--check", patch.toAbsolutePath().toString())
                .directory(ROOT.toFile())
                .redirectErrorStream(true)
                .start();
        String complaint = new String(git.getInputStream().readAllBytes(), UTF_8);

        assertThat(git.waitFor()).as(complaint).isZero();
    }

    static Stream<Path> patches() throws IOException {
        return Directories.list(ROOT.resolve("bench/planted")).stream()
                .filter(file -> file.toString().endsWith(".patch"));
    }
}
