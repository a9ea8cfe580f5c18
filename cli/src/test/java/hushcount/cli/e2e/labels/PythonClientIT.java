package hushcount.cli.e2e.labels;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.cli.api.CatalogueUpload;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Prerequisite;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the wheel, installs it with pip, and uses it against three nodes. */
class PythonClientIT {
    private static final Instant START = Instant.parse("2026-03-02T05:00:00Z");

    @TempDir
    Path work;

    private Cli installedPython() {
        Optional<Cli> found = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new Cli(Path.of(folder, "python3"), work, Map.of()))
                .filter(python -> Files.isExecutable(python.launcher()))
                .filter(python -> python.run("-c", "import setuptools, wheel, pip, pandas")
                                .process()
                                .exitValue()
                        == 0)
                .findFirst();
        Prerequisite.require(found.isPresent(), "a python3 with pandas, pip, setuptools and wheel");
        Cli python = found.orElseThrow();
        // A build leaves files beside the source.
        new Cli(Path.of("cp"), work, Map.of())
                .run("-R", Cli.ROOT.resolve("python"), "source")
                .ok();
        python.run("-m", "pip", "wheel", "--no-index", "--no-build-isolation", "./source")
                .ok();
        python.run("-m", "pip", "install", "--no-index", "--find-links", ".", "--target", "site", "hushcount")
                .ok();
        assertThat(work.resolve("site/hushcount/py.typed")).exists();
        return python.with("PYTHONPATH", "site");
    }

    @Test
    void retriesAsItsOwnTestsDemand() {
        Cli.Run tests = installedPython().run("source/test_retries.py");

        tests.ok();
        assertThat(tests.err()).containsPattern("Ran [1-9]");
    }

    @Test
    void countsEachEventOnceThoughAnAnswerIsLostAndReadsIntoPandas() throws IOException {
        Cli python = installedPython();
        Path example = Cli.ROOT.resolve("examples/week.py");
        Files.writeString(
                work.resolve("events.csv"),
                IntStream.range(0, 12_000)
                        .mapToObj(user -> "e,u" + user + "," + (user < 7000 ? "tjörn" : "attic") + ",US," + START)
                        .collect(Collectors.joining("\n", "event_id,user,track,region,time\n", "\n")));
        try (LocalCluster cluster = LocalCluster.builder(work.resolve("cluster"))
                .settings(SettingsToml.parse("privacy.epsilon = 1e7\nrollups = [{ key = [\"track\"], share = 0.3 }]"))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start()) {
            CatalogueUpload.send(
                    cluster.api(Role.OPERATOR),
                    Files.writeString(
                            work.resolve("tracks.csv"),
                            "track,album,label\ntjörn,Low Tide,Harbour\nattic,High Noon,Harbour\n"),
                    Map.of());
            HttpServer proxy = losingAnswers(cluster.api(Role.INGEST));
            try {
                assertThat(python.with("HUSHCOUNT_TOKEN", cluster.token(Role.INGEST))
                                .with(
                                        "HUSHCOUNT_URL",
                                        "http://127.0.0.1:" + proxy.getAddress().getPort() + ","
                                                + cluster.urls().getFirst())
                                .run(example, "send", "events.csv")
                                .ok())
                        .isEqualTo("{'duplicate': 10000, 'counted': 2000}\n");
            } finally {
                proxy.stop(0);
            }
            cluster.setClock(START.plusSeconds(60));
            cluster.awaitPublished(START);

            assertThat(python.with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST))
                            .with("HUSHCOUNT_URL", cluster.urls().getLast().toString())
                            .run(example, "Harbour", "2026-03-02")
                            .ok())
                    .isEqualTo("minute,High Noon,Low Tide\nMon,5000,7000\n");
        }
    }

    /** Has the cluster count each request, and then hangs up. */
    private static HttpServer losingAnswers(Api ingest) throws IOException {
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            Eventually.await(
                    "the events to count",
                    Cli.PATIENCE,
                    () -> ingest.post("/v1/events", "application/x-ndjson", body)
                                    .status()
                            == 200);
            exchange.close();
        });
        proxy.start();
        return proxy;
    }
}
