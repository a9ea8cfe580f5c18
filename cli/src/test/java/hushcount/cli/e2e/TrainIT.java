package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.fixtures.Lengthy;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a folder that is laid out as the release archive, so that no other test's nodes find the cache. */
@Lengthy
class TrainIT {
    private static final String FROM_CACHE = "hushcount.cli.setup.NodeCommand source: shared objects file";

    @TempDir
    Path installed;

    @Test
    void nodesUseTheCacheUntilTheProgramChanges() throws Exception {
        install();
        assertThat(run("", "train", "--duration", "1s")).contains("Nodes that start from now on use");
        assertThat(run("-Xlog:class+load", "node", "--help")).contains(FROM_CACHE);

        Files.writeString(installed.resolve("bin/node.options"), "# Changed.\n", StandardOpenOption.APPEND);
        assertThat(run("-Xlog:class+load", "node", "--help"))
                .contains("Run one node.")
                .doesNotContain(FROM_CACHE);
    }

    private void install() throws IOException {
        Path root = Path.of(System.getProperty("hushcount.root"));
        copyInto("bin", Directories.list(root.resolve("bin")));
        copyInto("lib", Directories.list(root.resolve("cli/target/lib")));
        copyInto("lib", List.of(root.resolve("cli/target/hushcount-cli.jar")));
    }

    private void copyInto(String folder, List<Path> files) throws IOException {
        for (Path file : files) {
            Files.copy(file, Files.createDirectories(installed.resolve(folder)).resolve(file.getFileName()));
        }
    }

    private String run(String javaOptions, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addFirst(installed.resolve("bin/hushcount").toString());
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("HUSHCOUNT_JAVA_OPTS", javaOptions);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
