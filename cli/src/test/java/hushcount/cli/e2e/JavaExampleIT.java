package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.server.config.Role;
import hushcount.server.tls.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The example of docs/java-client.md, with nothing but the client's jar on its class path. */
class JavaExampleIT {
    @Test
    @Timeout(180)
    void printsAVerdictForEachEvent(@TempDir Path work) throws Exception {
        Path dir = work.resolve("cluster");
        try (LocalCluster cluster = LocalCluster.builder(dir)
                .nodes(1)
                .tls()
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            ProcessBuilder example = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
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
