package hushcount.cli.e2e;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.client.HushcountClient;
import hushcount.env.Environment;
import hushcount.fixtures.Lengthy;
import hushcount.rpc.TrustedCertificates;
import hushcount.server.admin.Status;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import hushcount.server.tls.TlsFiles;
import hushcount.wire.Program;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three nodes over HTTPS with real noise: whoever computes a release again gets the same bytes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Lengthy
class NoisyClusterIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final int MINUTES = 3;
    private static final int CROWD = 3000;

    private final Tally tally = new Tally();
    private final List<Play> sent = new ArrayList<>();
    private LocalCluster cluster;
    private Path dir;
    private Cli cli;
    private List<String> published;

    @BeforeAll
    void publishSomeMinutes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path work) throws Exception {
        dir = work.resolve("cluster");
        cli = Cli.in(work);
        cluster = LocalCluster.builder(dir)
                .settings(SettingsToml.parse("caps.points = 16\ncaps.per_key = 4\nestimate.share = 0"))
                .testClock(START)
                .tls()
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        try (HushcountClient client = cluster.client().connect()) {
            for (int minute = 0; minute < MINUTES; minute++) {
                List<Play> plays = Play.crowd(CROWD, "hit" + minute, "US", START.plus(ofMinutes(minute)));
                tally.send(client, plays);
                sent.addAll(plays);
            }
        }
        cluster.setClock(START.plus(ofMinutes(MINUTES)));
        cluster.awaitPublished(START.plus(ofMinutes(MINUTES - 1)));
        published = everything(cluster.api(Role.ANALYST));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    @Order(0)
    void eachNodeNamesItsVersionAndCountsOnItsShareOfTheMachine() {
        assertThat(cli.run("status", "--dir", dir).ok()).contains(Program.VERSION);
        String metrics = cluster.api(Role.OPERATOR).get("/metrics").text();
        assertThat(metrics).contains("hushcount_build_info{format=\"7\",version=\"" + Program.VERSION + "\"} 1");
        long share = Math.max(Environment.SYSTEM.memoryBytes() / 3, 1536L << 20);
        assertThat(metrics).contains("hushcount_memory_share_bytes " + (double) share);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void theShippedAlertsReadMetricsThatANodeHas() throws IOException {
        String metrics = cluster.api(Role.OPERATOR).get("/metrics").text();
        List<String> names = Pattern.compile("hushcount_\\w+")
                .matcher(Files.readString(Cli.ROOT.resolve("deploy/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(names).isNotEmpty().allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name + "[ {]"));
    }

    @Test
    @Order(1)
    void countsCarryNoiseOfTheStatedSize() {
        Api analyst = cluster.api(Role.ANALYST);
        JsonNode hit =
                analyst.read("/v1/counts?minute=latest&track=hit0&region=US").require();
        assertThat(hit.required("listed").asBoolean()).isTrue();
        assertThat(hit.required("count").asDouble())
                .isCloseTo(CROWD, within(6 * hit.required("stddev").asDouble()));

        double meanSquare = unplayed(analyst)
                .json()
                .required("rows")
                .valueStream()
                .mapToDouble(row -> Math.pow(
                        row.required("count").asDouble()
                                / row.required("stddev").asDouble(),
                        2))
                .average()
                .orElseThrow();
        // Over six standard errors for 2,000 keys.
        assertThat(meanSquare).isCloseTo(1, within(0.2));
    }

    @Test
    @Order(2)
    void aReplayAfterACrashAndALostDiskGivesTheSameBytes() throws Exception {
        cluster.nodes().forEach(LocalNode::kill);
        cluster.nodes().get(1).wipe();
        cluster.nodes().forEach(LocalNode::start);
        cluster.awaitSettled();

        try (HushcountClient client = cluster.client().connect()) {
            assertThat(tally.send(client, sent)).containsOnly("duplicate");
        }
        for (LocalNode node : cluster.nodes()) {
            assertThat(everything(cluster.api(node, Role.ANALYST))).isEqualTo(published);
        }
        assertThat(cluster.api(Role.OPERATOR).get("/v1/verdicts").text())
                .contains("n1 stopped abruptly", "n2 started with an empty disk");
    }

    @Test
    @Order(3)
    void aRunningNodeTakesUpARenewedCertificate() throws Exception {
        LocalNode node = cluster.nodes().getFirst();
        Certificate old = servedCertificate(node);
        cli.run("admin", "renew-certificates", "--dir", dir).ok();
        assertThat(servedCertificate(node))
                .isNotEqualTo(old)
                .isEqualTo(TrustedCertificates.read(node.directory().tls().resolve(TlsFiles.CERTIFICATE))
                        .getFirst());

        Cli analyst = cli.with("HUSHCOUNT_TOKEN", cluster.token(Role.ANALYST));
        analyst.run("top", "--url", node.url()).failsWith("--ca");
        assertThat(analyst.run("top", "--url", node.url(), "--ca", Access.caFile(dir))
                        .ok())
                .contains("hit2");
    }

    @Test
    @Order(4)
    void aDeadNodesReplacementGivesTheSameBytes() throws IOException {
        cluster.nodes().getFirst().kill();
        cli.run("admin", "replace", "n1", "127.0.0.1:" + FreePorts.find(1), "--dir", dir)
                .ok();
        LocalNode added = new LocalNode(new ClusterDirectory(dir).node("n4"), 3, List.of(LocalCluster.QUICK_START));
        added.start();
        try {
            cli.run("status", "--wait", "100s", "--dir", dir).ok();
            assertThat(cluster.api(Role.OPERATOR).status().nodes())
                    .extracting(Status.NodeStatus::id)
                    .containsExactly("n2", "n3", "n4");
            assertThat(Files.readString(Access.file(dir))).contains(added.url().toString());

            // From here on, nothing is acknowledged or published without the new node.
            cluster.nodes().get(1).kill();
            Instant open = START.plus(ofMinutes(MINUTES));
            assertThat(tally.post(cluster.api(added, Role.INGEST), sent.subList(0, 500)))
                    .containsOnly("duplicate");
            cluster.setClock(open.plus(ofMinutes(1)));
            cluster.awaitPublished(open);
            assertThat(everything(cluster.api(added, Role.ANALYST))).isEqualTo(published);
        } finally {
            added.stop();
        }
    }

    private Certificate servedCertificate(LocalNode node) throws Exception {
        try (HttpClient http = Api.httpClient(Access.caFile(dir))) {
            return http.send(
                            HttpRequest.newBuilder(node.url().resolve("/healthz"))
                                    .build(),
                            HttpResponse.BodyHandlers.discarding())
                    .sslSession()
                    .orElseThrow()
                    .getPeerCertificates()[0];
        }
    }

    private static List<String> everything(Api analyst) {
        List<String> bodies = new ArrayList<>();
        for (int minute = 0; minute < MINUTES; minute++) {
            bodies.add(ExactCountsIT.listing(analyst, START.plus(ofMinutes(minute))));
        }
        assertThat(bodies.getLast().lines()).hasSize(MINUTES);
        bodies.add(unplayed(analyst).body());
        return bodies;
    }

    private static Api.Response unplayed(Api analyst) {
        List<Map<String, String>> keys = IntStream.range(0, 2000)
                .mapToObj(i -> Map.of("track", "unplayed" + i, "region", "US"))
                .toList();
        Api.Response answer = analyst.query("/v1/counts", Map.of("minute", START.plus(ofMinutes(1)), "keys", keys));
        answer.require();
        return answer;
    }
}
