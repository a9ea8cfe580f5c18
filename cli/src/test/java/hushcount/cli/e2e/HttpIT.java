package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.LocalCluster;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The examples and the limits, against one node with a small heap. It exits if that heap runs out. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    private LocalCluster cluster;
    private Path work;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        work = dir;
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 1e7"))
                .testClock(START.minus(ofMinutes(1)))
                .javaOptions(LocalCluster.QUICK_START, "-Xmx256m", "-Xmn80m")
                .start();
        cluster.setClock(START);
        cluster.awaitPublished(START.minus(ofMinutes(1)));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    private Cli example(String name) {
        return new Cli(Cli.ROOT.resolve("examples").resolve(name), work, Map.of());
    }

    @Test
    void theExamplesRun() throws IOException {
        URI url = cluster.urls().getFirst();
        try (Cli.Run curl =
                        example("curl.sh").start(url, cluster.token(Role.INGEST), cluster.token(Role.ANALYST), START);
                Cli.Run python = example("album.py").start(cluster.file(), START)) {
            curl.await(() -> curl.out().contains("Waiting"));
            python.await(() -> python.out().contains("Waiting"));
            cluster.setClock(START.plus(ofMinutes(1)));
            assertThat(curl.finish().ok())
                    .contains("counted", "duplicate", "invalid", "\"count\":1,", "single,US,9000,");
            assertThat(python.finish().ok()).contains("the album   16500");
        }
        Files.writeString(work.resolve("label.csv"), "track,region,album\nopener,US,First\noutro,US,First\n");
        Cli catalogue = example("catalogue.py")
                .with("HUSHCOUNT_URL", url.toString())
                .with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST));
        assertThat(catalogue.run("label.csv", "album").ok()).contains("First,7500,");
    }

    @Test
    void theLargestRequestsAtOnceAreServedOrRefusedAndTheNodeLives() throws Exception {
        Api ingest = cluster.api(Role.INGEST);
        Api analyst = cluster.api(Role.ANALYST);
        byte[] hugeString =
                ("{\"note\":\"" + "x".repeat(8_000_000) + "\"}\n").repeat(2).getBytes(UTF_8);
        byte[] onlyFaults = "{}\n".repeat(100_000).getBytes(UTF_8);
        byte[] nested = "[".repeat(8_000_000).getBytes(UTF_8);
        byte[] tooLarge = new byte[40 << 20];
        byte[] catalogue = IntStream.range(0, 150_000)
                .mapToObj(i -> "{\"track\":\"" + i + "\",\"region\":\"US\"}")
                .collect(Collectors.joining(",", "{\"group_by\":[\"track\"],\"keys\":[", "]}"))
                .getBytes(UTF_8);
        byte[] hugeKey = ("{\"keys\":[{\"track\":\"" + "x".repeat(25_000_000) + "\"}]}").getBytes(UTF_8);
        List<Callable<Integer>> requests = new ArrayList<>();
        for (int copies = 0; copies < 6; copies++) {
            for (byte[] body : List.of(hugeString, onlyFaults, nested, tooLarge)) {
                requests.add(() ->
                        ingest.post("/v1/events", "application/x-ndjson", body).status());
            }
            for (byte[] body : List.of(catalogue, hugeKey, nested, tooLarge)) {
                requests.add(() ->
                        analyst.post("/v1/counts", "application/json", body).status());
            }
        }
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(clients.invokeAll(requests)).extracting(Future::get).isSubsetOf(200, 207, 400, 413, 429);
        }
        assertThat(analyst.post("/v1/counts", "application/json", catalogue).status())
                .isEqualTo(200);
        assertThat(ingest.post("/v1/events", "application/x-ndjson", hugeString).status())
                .isEqualTo(207);
    }
}
