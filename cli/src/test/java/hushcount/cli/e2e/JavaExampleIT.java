package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Prerequisite;
import hushcount.server.identity.Role;
import hushcount.server.store.Directories;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.Program;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The example of docs/reference/java-client.md, with nothing but the client's jar on its class path. */
@Lengthy
class JavaExampleIT {
    @Test
    @Timeout(180)
    void printsAVerdictForEachEvent(@TempDir Path work) throws Exception {
        runExample(Path.of(System.getProperty("java.home")), work);
    }

    @Test
    @Timeout(180)
    void runsOnJava17(@TempDir Path work) throws Exception {
        Optional<Path> jdk = Directories.list(Path.of("/usr/lib/jvm")).stream()
                .filter(home -> home.getFileName().toString().contains("-17-"))
                .filter(home -> Files.exists(home.resolve("bin/javac")))
                .findFirst();
        Prerequisite.require(jdk.isPresent(), "a JDK 17 under /usr/lib/jvm");
        runExample(jdk.get(), work);
    }

    @Test
    void theJarCarriesAPomThatNeedsNothingElse() throws IOException {
        try (FileSystem jar = FileSystems.newFileSystem(Cli.ROOT.resolve("client/target/hushcount-client.jar"))) {
            assertThat(Files.readString(jar.getPath("META-INF/maven/hushcount/hushcount-client/pom.xml")))
                    .contains("<version>" + Program.VERSION + "</version>")
                    .doesNotContain("<parent>", "<dependency>", "${");
        }
    }

    private static void runExample(Path jdk, Path work) throws Exception {
        Path dir = work.resolve("cluster");
        try (LocalCluster cluster = LocalCluster.builder(dir)
                .nodes(1)
                .tls()
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            ProcessBuilder example = new ProcessBuilder(
                            jdk.resolve("bin/java").toString(),
                            "-cp",
                            "client/target/hushcount-client.jar",
                            "examples/SendEvents.java",
                            cluster.urls().getFirst().toString(),
                            dir.resolve("nodes/n1/tls")
                                    .resolve(TlsFiles.AUTHORITY)
                                    .toString())
                    .directory(Path.of(System.getProperty("hushcount.root")).toFile())
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            example.environment().put("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST));

            List<String> lines = example.start().inputReader().readAllLines();

            assertThat(lines)
                    .map(line -> line.split(":", 2)[0])
                    .containsExactly("counted", "duplicate", "late", "invalid");
            assertThat(lines.getLast()).isEqualTo("invalid: region is missing");
        }
    }
}
