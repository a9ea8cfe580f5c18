package hushcount.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Api;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What programs that drive {@code up} rely on. */
@Lengthy
class UpIT {
    private static final Pattern LOCAL_LINK = Pattern.compile("]\\(([^):#]+)[#)]");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    void aClusterOnTheRealClockOutlivesItsNodeStopsAndResumes() throws Exception {
        Path archive = work.resolve("release.tar.gz");
        new Cli(Cli.ROOT.resolve("bin/release"), work, Map.of()).run(archive).ok();
        new Cli(Path.of("tar"), work, Map.of()).run("-xzf", archive).ok();
        assertThat(work.resolve("hushcount/journal")).doesNotExist();
        for (Path page : Directories.filesUnder(work.resolve("hushcount"))) {
            if (page.toString().endsWith(".md") && !page.startsWith(work.resolve("hushcount/notices"))) {
                LOCAL_LINK
                        .matcher(Files.readString(page))
                        .results()
                        .forEach(link -> assertThat(page.resolveSibling(link.group(1)))
                                .as("a link in %s", page)
                                .exists());
            }
        }
        assertThat(work.resolve("hushcount/notices/THIRD-PARTY.txt")).content().contains("picocli", "Ratis");
        assertThat(work.resolve("hushcount/notices/ratis-server/META-INF/NOTICE"))
                .isNotEmptyFile();
        Cli cli = new Cli(
                work.resolve("hushcount/bin/hushcount"), work, Map.of("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START));
        Path listing = work.resolve("my cluster/cluster.json");
        int port = FreePorts.find(1);
        List<Play> plays = Play.crowd(10, "t", "US", Instant.now());

        Process restarted;
        try (Cli.Run up = cli.start("up", "--dir", "my cluster", "--nodes", 1, "--port", port)) {
            up.await(() -> Files.exists(listing));
            JsonNode node = read(listing).required("nodes").get(0);
            assertThat(Files.getPosixFilePermissions(listing)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            assertThat(node.propertyNames()).containsExactly("id", "url", "pid", "data_dir", "command");
            assertThat(node.get("url").asString()).isEqualTo("http://127.0.0.1:" + port);
            assertThat(Path.of(node.get("data_dir").asString())).isAbsolute().isNotEmptyDirectory();
            assertThat(new Tally().post(api(listing, "ingest"), plays)).containsOnly("counted");

            Api.Response clock = api(listing, "operator").post("/v1/admin/clock", Map.of("now", Instant.now()));
            assertThat(clock.status()).isEqualTo(409);
            assertThat(clock.headers().firstValue("Hushcount-Test")).isEmpty();
            cli.run("node", "--dir", "my cluster/nodes/n1").failsWith("in use by process " + node.get("pid"));

            ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
            up.await(() -> up.err().contains("Node n1 exited"));
            restarted = new ProcessBuilder(node.get("command")
                            .valueStream()
                            .map(JsonNode::asString)
                            .toList())
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(work.resolve("restarted.log").toFile())
                    .start();
            cli.run("status", "--wait", "100s", "--dir", "my cluster").ok();
            assertThat(up.process().isAlive()).isTrue();
        }
        assertThat(restarted.waitFor(Cli.PATIENCE)).isTrue();

        cli.run("up", "--dir", "my cluster", "--test-clock", "2026-03-05T23:00:00Z")
                .failsWith("never become a test cluster");
        try (Cli.Run up = cli.start("up", "--dir", "my cluster")) {
            up.await(() -> up.out().contains("Serving"));
            assertThat(new Tally().post(api(listing, "ingest"), plays)).containsOnly("duplicate");
            Api analyst = api(listing, "analyst");
            up.await(() -> analyst.get("/v1/releases/latest").status() == 200);
        }
        assertThat(FreePorts.areFree(port, 1)).isTrue();
    }

    @Test
    void aDrainedNodeWhoseFolderIsLeftDoesNotHoldUpResuming() throws IOException {
        Cli cli = Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
        int port = FreePorts.find(2);
        try (Cli.Run up = cli.start("up", "--dir", "c", "--nodes", 1, "--port", port)) {
            up.await(() -> up.out().contains("Serving"));
            cli.run("admin", "add-node", "127.0.0.1:" + (port + 10), "--dir", "c")
                    .ok();
            cli.run("admin", "drain", "n2", "--dir", "c").ok();
            cli.run("status", "--wait", "100s", "--dir", "c").ok();
        }
        try (Cli.Run up = cli.start("up", "--dir", "c")) {
            up.await(() -> up.out().contains("Serving"));
            assertThat(read(work.resolve("c/cluster.json")).required("nodes")).hasSize(1);
            assertThat(FreePorts.areFree(port + 10, 1)).isTrue();
        }
    }

    @Test
    void resumingNeedsNoTokenAndSkipsADrainedNodeWhosePortsAreReused() throws IOException {
        Cli cli = Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
        int port = FreePorts.find(3);
        try (Cli.Run up = cli.start("up", "--dir", "c", "--nodes", 1, "--port", port)) {
            up.await(() -> up.out().contains("Serving"));
            cli.run("admin", "add-node", "127.0.0.1:" + (port + 10), "127.0.0.1:" + (port + 20), "--dir", "c")
                    .ok();
            cli.run("admin", "drain", "n2", "--dir", "c").ok();
            cli.run("admin", "drain", "n3", "--dir", "c").ok();
            cli.run("status", "--wait", "100s", "--dir", "c").ok();
            cli.run("admin", "add-node", "127.0.0.1:" + (port + 10), "--dir", "c")
                    .ok();
            String token = cli.run("admin", "token", "create", "second", "--role", "operator", "--dir", "c")
                    .ok()
                    .strip();
            cli.with("HUSHCOUNT_TOKEN", token)
                    .run("admin", "token", "revoke", "operator", "--dir", "c")
                    .ok();
        }
        try (Cli.Run up = cli.start("up", "--dir", "c")) {
            up.await(() -> up.out().contains("Serving"));
            assertThat(read(work.resolve("c/cluster.json")).findValuesAsString("id"))
                    .containsExactly("n1", "n4");
        }
    }

    @Test
    void aCopyOfAnUnusedFolderIsNotSaidToServeBeforeItDoes() {
        Cli cli = Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START);
        cli.run("init", "--dir", "original", "--hosts", "127.0.0.1:" + FreePorts.find(1))
                .ok();
        new Cli(Path.of("cp"), work, Map.of()).run("-a", "original", "copy").ok();
        try (Cli.Run up = cli.start("up", "--dir", "copy")) {
            up.await(() -> up.out().contains("Serving") || up.out().contains("take no events"));
            assertThat(up.out()).contains("admin begin --first-start").doesNotContain("Serving");
            cli.run("admin", "begin", "--first-start", "--dir", "copy").ok();
            up.await(() -> up.out().contains("Serving"));
            cli.run("status", "--wait", "100s", "--dir", "copy").ok();
        }
    }

    @Test
    void aClusterThatCannotWorkIsNotCreated() throws IOException {
        Cli cli = Cli.in(work);
        int port = FreePorts.find(3);
        Files.writeString(work.resolve("loose.toml"), "[privacy]\nepsilon = 21");
        cli.run("up", "--dir", "c", "--port", port, "--config", "loose.toml")
                .failsWith("privacy.epsilon", "--test-clock");
        Files.writeString(work.resolve("typo.toml"), "[caps]\npionts = 21");
        cli.run("up", "--dir", "c", "--port", port, "--config", "typo.toml")
                .failsWith("typo.toml", "caps.pionts", "caps.points");
        cli.run("init", "--dir", "c", "--hosts", "127.0.0.1", "--test-clock", "1970-01-02T00:00:00Z")
                .isMisuse("1971");
        try (ServerSocket taken = new ServerSocket(port + 11, 1, InetAddress.getLoopbackAddress())) {
            cli.run("up", "--dir", "c", "--port", port).failsWith("port " + taken.getLocalPort());
        }
        assertThat(work.resolve("c/admin")).doesNotExist();

        cli.run("init", "--dir", "c", "--hosts", "a.example,b.example,c.example")
                .ok();
        assertThat(work.resolve("c/nodes/n3/tls")).isDirectoryNotContaining("glob:**/ca.key");
        cli.run("init", "--dir", "c", "--hosts", "a.example").failsWith("holds a cluster already");
    }

    private static JsonNode read(Path listing) {
        return Json.MAPPER.readTree(listing);
    }

    private static Api api(Path listing, String role) throws IOException {
        JsonNode cluster = read(listing);
        URI url = URI.create(cluster.at("/nodes/0/url").asString());
        return new Api(
                Api.httpClient(null),
                List.of(url),
                cluster.required("tokens").required(role).asString());
    }
}
