package hushcount.cli.e2e.chart;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.api.Access;
import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Drill;
import hushcount.cli.e2e.Play;
import hushcount.cli.e2e.kafka.Broker;
import hushcount.cli.setup.ClusterDirectory;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.fixtures.Prerequisite;
import hushcount.formats.Json;
import hushcount.server.admin.AdminRequest;
import hushcount.server.admin.Status;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Renders the Helm chart, and runs its commands as processes. All events go through its Kafka connector. */
@Lengthy
class ChartIT {
    private static final Path DEPLOY = Cli.ROOT.resolve("deploy");
    private static final List<String> ZONES = List.of("a", "b", "c");
    private static final String DOMAIN = ".counts-nodes.music.svc";
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    /** Growing to nine takes many moves, one after another. */
    private static final Duration FOR_RESIZE = Duration.ofMinutes(6);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    private Pods pods;
    private Api operator;
    private KafkaProducer<String, String> producer;
    private Instant now = START;
    private int plays;

    @Test
    void theNodesGoFromThreeToNineToSixByTheirNumberAlone() throws Exception {
        Prerequisite.requireProgram("helm");
        Prerequisite.requireProgram("prometheus");
        Path dir = init();
        try (Broker broker = new Broker(work);
                Pods started = new Pods(work, secrets(dir), hostsByPod());
                KafkaProducer<String, String> opened = producerFor(broker)) {
            pods = started;
            producer = opened;
            operator = new Api(
                    Api.httpClient(Access.caFile(dir)),
                    List.of(URI.create("https://" + pods.addressOf("counts-a-0") + ":7700")),
                    Access.read(dir).tokens().operator());
            pods.apply(render(1, ""));
            Eventually.await(
                    "the first start",
                    Cli.PATIENCE,
                    () -> pods.cli().run("status", "--dir", dir).out().contains("--first-start"));
            pods.cli()
                    .run("admin", "recover", "--confirm", "first-start", "--dir", dir)
                    .ok();
            pods.apply(render(1, broker.address));
            playUntil("three nodes", () -> isSettledWith(3));

            upgrade(render(3, broker.address));
            playUntil("nine nodes", () -> isSettledWith(9));
            List<JsonNode> six = render(2, broker.address);
            upgrade(six);
            pods.loseWithVolumes("counts-b-0");
            pods.apply(six);
            long lostNanos = System.nanoTime();
            playUntil(
                    "six nodes",
                    () -> operator.status().isNewerThan(Duration.ofNanos(System.nanoTime() - lostNanos))
                            && isSettledWith(6));

            Eventually.await("every play, once", Cli.PATIENCE, () -> publishedPlays() == plays);
            assertThat(six.stream().flatMap(manifest -> manifest.findValues("httpGet").stream()))
                    .isNotEmpty()
                    .allMatch(probe ->
                            operator.get(probe.required("path").asString()).status() == 200);
            assertEveryPanelHasValues(dir, ofKind("PodMonitor", six));
        }
    }

    private Path init() throws IOException {
        Path settings = Files.writeString(work.resolve("settings.toml"), Drill.EXACT + "time.lateness = '24h'");
        String hosts = ZONES.stream()
                .map(zone -> "counts-" + zone + "-0" + DOMAIN + "@" + zone)
                .collect(Collectors.joining(","));
        Cli.in(work)
                .run("init", "--join", "--dir", "prod", "--hosts", hosts, "--config", settings, "--test-clock", START)
                .ok();
        return work.resolve("prod");
    }

    private static Map<String, Map<String, String>> secrets(Path dir) throws IOException {
        Access.Tokens tokens = Access.read(dir).tokens();
        String login =
                Broker.login("secret").entrySet().stream().map(Object::toString).collect(Collectors.joining("\n"));
        return Map.of(
                "kafka",
                Map.of("client.properties", login),
                "counts",
                Map.of(
                        "join-secret.json",
                        Files.readString(new ClusterDirectory(dir).joinSecretFile()),
                        "ca.pem",
                        Files.readString(Access.caFile(dir)),
                        "operator-token",
                        tokens.operator(),
                        "ingest-token",
                        tokens.ingest()));
    }

    private static SequencedMap<String, String> hostsByPod() {
        SequencedMap<String, String> hosts = new LinkedHashMap<>();
        ZONES.forEach(zone -> IntStream.range(0, 3)
                .mapToObj(ordinal -> "counts-" + zone + "-" + ordinal)
                .forEach(pod -> hosts.put(pod, pod + DOMAIN)));
        hosts.merge("counts-a-0", " counts.music.svc", String::concat);
        return hosts;
    }

    private static KafkaProducer<String, String> producerFor(Broker broker) throws Exception {
        try (Admin admin = Admin.create(broker.client(Map.of()))) {
            admin.createTopics(List.of(new NewTopic("plays", 1, (short) 1)))
                    .all()
                    .get();
        }
        return new KafkaProducer<>(broker.client(Map.of()), new StringSerializer(), new StringSerializer());
    }

    private List<JsonNode> render(int nodesPerZone, String brokers) throws IOException {
        String values = "nodesPerZone=%s,kafka.brokers=%s,kafka.configSecret=kafka,podMonitor.enabled=true,aliases={%s}"
                .formatted(nodesPerZone, brokers, pods.addressOf("counts-a-0"));
        String yaml = new Cli(Path.of("helm"), work, Map.of())
                .run("template", "counts", DEPLOY.resolve("chart"), "--namespace", "music", "--set", values)
                .ok();
        return new YAMLMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(yaml)
                .readAll();
    }

    /** As Helm does: the hook's job first, and the rest only if that succeeds. */
    private void upgrade(List<JsonNode> manifests) throws IOException {
        Cli.Run hook = pods.start("drain", ofKind("Job", manifests));
        playUntil("the drain", () -> !hook.process().isAlive());
        hook.ok();
        pods.apply(manifests);
    }

    private void playUntil(String what, Callable<Boolean> condition) {
        Eventually.await(what, FOR_RESIZE, () -> {
            List<Play> fresh = IntStream.range(0, 1000)
                    .mapToObj(_ -> new Play("e1", "u" + plays++, "hit", "US", now))
                    .toList();
            Play.ndjson(fresh).lines().forEach(line -> {
                var _ = producer.send(new ProducerRecord<>("plays", line));
            });
            endMinute();
            return Eventually.holdsWithin(Duration.ofSeconds(2), condition);
        });
    }

    private void endMinute() {
        now = now.plusSeconds(60);
        operator.admin(new AdminRequest.SetClock(now));
    }

    private boolean isSettledWith(int nodes) {
        Status status = operator.status();
        return status.settled()
                && status.nodes().size() == nodes
                && status.nodes().stream().allMatch(node -> node.ledgerCopies() > 0 && node.counterCopies() > 0);
    }

    private long publishedPlays() {
        endMinute();
        return Math.round(operator.read("/v1/counts?track=hit&region=US")
                .require()
                .required("count")
                .asDouble());
    }

    private void assertEveryPanelHasValues(Path dir, JsonNode monitor) throws IOException {
        String token = pods.cli()
                .run("admin", "token", "create", "prometheus", "--role", "monitor", "--dir", dir)
                .ok()
                .strip();
        List<String> targets = ZONES.stream()
                .map(zone -> pods.addressOf("counts-" + zone + "-0") + ":7700")
                .toList();
        try (Prometheus prometheus =
                new Prometheus(work, targets, monitor.findValue("serverName").asString(), Access.caFile(dir), token)) {
            List<JsonNode> queries = Json.MAPPER
                    .readTree(DEPLOY.resolve("grafana-dashboard.json"))
                    .findValues("expr");
            assertThat(queries).isNotEmpty();
            queries.stream()
                    .map(query -> query.asString().replace("$__rate_interval", "1m"))
                    .forEach(query -> Eventually.await(query, Cli.PATIENCE, () -> prometheus.hasValueFor(query)));
        }
    }

    private static JsonNode ofKind(String kind, List<JsonNode> manifests) {
        return manifests.stream()
                .filter(manifest -> manifest.path("kind").asString("").equals(kind))
                .findFirst()
                .orElseThrow();
    }
}
