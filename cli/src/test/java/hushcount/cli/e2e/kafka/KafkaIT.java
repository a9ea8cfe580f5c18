package hushcount.cli.e2e.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import hushcount.cli.api.Api;
import hushcount.cli.e2e.Cli;
import hushcount.cli.local.FreePorts;
import hushcount.cli.local.LocalCluster;
import hushcount.cli.local.LocalNode;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import hushcount.server.settings.SettingsToml;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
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

/** Both connectors against a real broker, each killed midway. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Lengthy
class KafkaIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");
    private static final int PARTITIONS = 3;
    private static final int TRACKS = 100;
    private static final int PLAYS_IN_A_HALF = 10_000;
    private static final int RELEASES = 30;
    private static final String SEND = "send --topic plays --ids-from-offsets --refused-topic refused --time-unit s"
            + " --field user=who.id --field region=who.country --field time=ts";

    private Broker broker;
    private LocalCluster cluster;
    private Admin admin;
    private Path work;
    private String group;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        work = dir;
        broker = new Broker(dir);
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .settings(SettingsToml.parse("privacy.epsilon = 1e7\ncaps.points = 100"))
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        group = "hushcount-" + cluster.api(Role.OPERATOR).status().cluster();
        admin = Admin.create(broker.client(Map.of()));
        join(admin.createTopics(Stream.of("plays", "refused", "releases", "held", "odd", "odd-refused")
                        .map(name -> new NewTopic(name, PARTITIONS, (short) 1))
                        .toList())
                .all());
        // A member with a name takes its killed self's partitions at once.
        writeProperties("usual", "secret", "group.instance.id=one");
        writeProperties("slow", "secret", "batch.size=0", "linger.ms=0", "max.in.flight.requests.per.connection=1");
        writeProperties("wrong", "guess");
        writeProperties("newer", "secret", "group.protocol=consumer");
    }

    private void writeProperties(String name, String password, String... more) throws IOException {
        Stream<String> login = Broker.login(password).entrySet().stream().map(Object::toString);
        Files.write(work.resolve(name), Stream.concat(login, Stream.of(more)).toList());
    }

    @AfterAll
    void stop() {
        try (Broker _ = broker;
                LocalCluster _ = cluster) {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    @Order(1)
    void sendCommitsOnlyWhatHasVerdictsAndCountsEachRecordOnce() throws Exception {
        produce(0, 0);
        String rehearsed = start(SEND + " --dry-run").finish().exits(3);
        assertThat(rehearsed.lines())
                .hasSize(PLAYS_IN_A_HALF)
                .first()
                .asString()
                .contains("\"event_id\":\"plays/");
        start("send --topic plays", "usual").finish().failsWith("\"event_id\" is missing", "no offset was committed");
        assertThat(committed()).isZero();

        LocalNode node = cluster.nodes().getFirst();
        int port = FreePorts.find(1);
        try (Cli.Run first = start(SEND + " --metrics 127.0.0.1:" + port)) {
            first.await(() -> committed() == PLAYS_IN_A_HALF + 2);
            // The connector checks the token with the node, and then remembers it.
            assertThat(metric(port, "unanswered_records")).isZero();
            node.pause();
            try {
                produce(PLAYS_IN_A_HALF, PARTITIONS);
                first.await(() -> metric(port, "unanswered_records") >= PLAYS_IN_A_HALF);
                awaitTwoTurnsToCommit(first, port);
                assertThat(committed()).isEqualTo(PLAYS_IN_A_HALF + 2);
                // Each partition starts with a late play, whose refusal now cannot be stored. So none may be committed.
                broker.signal("STOP");
            } finally {
                node.resume();
            }
            first.await(() -> counted() > PLAYS_IN_A_HALF);
            first.process().destroyForcibly().onExit().join();
        } finally {
            broker.signal("CONT");
        }
        long inFlight = counted() - PLAYS_IN_A_HALF;
        assertThat(committed()).isEqualTo(PLAYS_IN_A_HALF + 2);

        JsonNode totals = Json.MAPPER.readTree(
                start(SEND + " --until-end --json").finish().exits(3));

        assertThat(totals.get("duplicate").asLong()).isGreaterThanOrEqualTo(inFlight);
        assertThat(totals.get("counted").asInt() + totals.get("duplicate").asInt())
                .isEqualTo(PLAYS_IN_A_HALF);
        assertThat(committed()).isEqualTo(2 * (PLAYS_IN_A_HALF + 2) + PARTITIONS);
        var refused =
                read("refused", "read_committed", records -> refusals(records).size() >= 4 + PARTITIONS);
        assertThat(refusals(refused)).hasSize(4 + PARTITIONS).contains("plays/0/0 \"{broken\"", "plays/1/0 \"\"");
        // Only refusals that the killed connector had not committed may be stored twice.
        assertThat(refused).extracting(ConsumerRecord::key).containsOnlyOnce("plays/0/0", "plays/1/0");

        JsonNode again = Json.MAPPER.readTree(
                start(SEND + " --group again --until-end --json").finish().exits(3));
        assertThat(again.get("counted").asInt()).isZero();
        assertThat(again.get("duplicate").asInt()).isEqualTo(2 * PLAYS_IN_A_HALF);
    }

    @Test
    @Order(2)
    void exportPublishesEachReleaseOnceAndInOrderAcrossAKill() {
        Instant last = START.plus(ofMinutes(RELEASES - 1));
        cluster.setClock(START.plus(ofMinutes(RELEASES / 2)));
        String export = "export --topic releases --follow --from " + START + " --to " + last;
        // One row to a request makes a release slow enough for the kill to land inside its transaction.
        try (Cli.Run first = start(export, "slow")) {
            read("releases", "read_uncommitted", records -> records.size() > 2 * (TRACKS + PARTITIONS) + 10);
            first.process().destroyForcibly().onExit().join();
        }
        cluster.setClock(last.plus(ofMinutes(1)));

        Cli.Run second = start(export).finish();

        assertThat(second.ok()).endsWith(last + "\n");
        assertThat(second.err()).contains("Going on from");
        int expected = RELEASES * (TRACKS + PARTITIONS);
        List<ConsumerRecord<String, String>> all =
                read("releases", "read_committed", records -> records.size() >= expected);
        assertThat(all).hasSize(expected);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            int only = partition;
            checkPartition(
                    all.stream().filter(record -> record.partition() == only).toList());
        }
    }

    private static void checkPartition(List<ConsumerRecord<String, String>> records) {
        Instant minute = START;
        int rows = 0;
        for (ConsumerRecord<String, String> record : records) {
            JsonNode value = Json.MAPPER.readTree(record.value());
            if (record.key().equals("release")) {
                assertThat(value).isEqualTo(Json.MAPPER.readTree("""
                        {"release": "%s", "published": true, "rows": %s, "partition_rows": %s}""".formatted(minute, TRACKS, rows)));
                minute = minute.plus(ofMinutes(1));
                rows = 0;
            } else {
                assertThat(record.key()).isEqualTo("{\"track\":" + value.get("track") + ",\"region\":\"NO\"}");
                assertThat(value.get("minute").asString()).isEqualTo(minute.toString());
                assertThat(value.get("count").asInt()).isEqualTo(2 * PLAYS_IN_A_HALF / TRACKS);
                rows++;
            }
        }
        assertThat(minute).isEqualTo(START.plus(ofMinutes(RELEASES)));
    }

    @Test
    @Order(3)
    void aWrongPasswordOrTopicIsNamed() {
        start("send --topic plays", "wrong").finish().failsWith("Authentication failed");
        start("export --topic releses").finish().failsWith("no topic 'releses'");
    }

    @Test
    @Order(4)
    void untilEndWaitsForPartitionsThatAnotherMemberHoldsAndDeletedRecordsAreReported() throws InterruptedException {
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(broker.client(Map.of()), new StringSerializer(), new StringSerializer())) {
            for (int record = 0; record < 3; record++) {
                var _ = producer.send(new ProducerRecord<>("held", 0, null, "{broken"));
            }
        }
        TopicPartition first = new TopicPartition("held", 0);
        join(admin.deleteRecords(Map.of(first, RecordsToDelete.beforeOffset(2))).all());
        Cli.Run run;
        try (KafkaConsumer<String, String> holder = new KafkaConsumer<>(
                broker.client(Map.of("group.id", "two", "group.protocol", "consumer", "enable.auto.commit", "false")),
                new StringDeserializer(),
                new StringDeserializer())) {
            holder.subscribe(List.of("held"));
            assertThat(Eventually.holdsWithin(
                            Cli.PATIENCE,
                            () -> holder.poll(ofMillis(50)).isEmpty()
                                    && holder.assignment().size() == PARTITIONS))
                    .isTrue();
            holder.commitSync(Map.of(first, new OffsetAndMetadata(1)));
            int port = FreePorts.find(1);
            run = start(
                    "send --topic held --group two --until-end --refused-topic refused --json --metrics 127.0.0.1:"
                            + port,
                    "newer");
            run.await(() -> join(admin.describeConsumerGroups(List.of("two")).all())
                            .get("two")
                            .members()
                            .size()
                    == 2);
            // By then it has found that it was given nothing.
            awaitTwoTurnsToCommit(run, port);
        }
        JsonNode totals = Json.MAPPER.readTree(run.finish().exits(1));
        assertThat(totals.get("invalid").asInt()).isEqualTo(1);
        assertThat(totals.get("deleted").asInt()).isEqualTo(1);
    }

    @Test
    @Order(5)
    void anExportWhoseMarkersHaveExpiredFailsUntilItIsToldWhereToGoOn() {
        Instant next = START.plus(ofMinutes(RELEASES));
        cluster.setClock(next.plus(ofMinutes(2)));
        cluster.awaitPublished(next.plus(ofMinutes(1)));
        String export = "export --topic releases --from " + START;
        expireReleases(1);
        assertThat(start(export + " --to " + next).finish().ok()).isEqualTo(next + "\n");

        expireReleases(PARTITIONS);
        start(export).finish().failsWith("last marker", "--resume-at");
        String resumed = export + " --resume-at " + next.plus(ofMinutes(1));
        assertThat(start(resumed).finish().ok()).isEqualTo(next.plus(ofMinutes(1)) + "\n");
        start(resumed).finish().failsWith("leave out --resume-at");
    }

    private void expireReleases(int partitions) {
        join(admin.deleteRecords(IntStream.range(0, partitions)
                        .mapToObj(partition -> new TopicPartition("releases", partition))
                        .collect(Collectors.toMap(partition -> partition, _ -> RecordsToDelete.beforeOffset(-1))))
                .all());
    }

    @Test
    @Order(6)
    void aRefusedRecordKeepsItsBytes() {
        byte[] latin = "{\"track\": \"café\"}".getBytes(ISO_8859_1);
        byte[] large = new byte[250_000];
        new Random(1).nextBytes(large);
        try (KafkaProducer<byte[], byte[]> producer =
                new KafkaProducer<>(broker.client(Map.of()), new ByteArraySerializer(), new ByteArraySerializer())) {
            var _ = producer.send(new ProducerRecord<>("odd", 0, null, latin));
            var _ = producer.send(new ProducerRecord<>("odd", 0, null, large));
        }

        start("send --topic odd --group odd --until-end --refused-topic odd-refused")
                .finish()
                .exits(3);

        Map<String, ByteArrayOutputStream> kept = new HashMap<>();
        for (var record : read("odd-refused", "read_committed", records -> records.size() == 4)) {
            kept.computeIfAbsent(record.key(), _ -> new ByteArrayOutputStream())
                    .writeBytes(Json.MAPPER
                            .readTree(record.value())
                            .required("record_base64")
                            .binaryValue());
        }
        assertThat(kept.get("odd/0/0").toByteArray()).isEqualTo(latin);
        assertThat(kept.get("odd/0/1").toByteArray()).isEqualTo(large);
    }

    @Test
    @Order(7)
    void aClientLogsInWithATokenFromAnOAuthServer() throws Exception {
        byte[] answer = Json.write(Map.of("access_token", broker.accessToken()));
        HttpServer issuer = HttpServer.create(
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/token", exchange -> {
                    try (exchange) {
                        exchange.sendResponseHeaders(200, answer.length);
                        exchange.getResponseBody().write(answer);
                    }
                });
        issuer.start();
        try {
            Files.writeString(work.resolve("oauth"), """
                    security.protocol=SASL_PLAINTEXT
                    sasl.mechanism=OAUTHBEARER
                    sasl.jaas.config=%s clientId="test" clientSecret="secret";
                    sasl.login.callback.handler.class=%s
                    sasl.oauthbearer.token.endpoint.url=http://127.0.0.1:%d/token
                    """.formatted(
                            Broker.OAUTH_LOGIN,
                            OAuthBearerLoginCallbackHandler.class.getName(),
                            issuer.getAddress().getPort()));
            Cli.Run run = start("send --topic odd --dry-run", "oauth").finish();
            run.exits(3);
            assertThat(run.err()).contains("0 valid and 2 invalid");
        } finally {
            issuer.stop(0);
        }
    }

    private Cli.Run start(String command) {
        return start(command, "usual");
    }

    private Cli.Run start(String command, String properties) {
        return Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START)
                .start((Object[])
                        (command + " --dir cluster --kafka " + broker.address + " --kafka-config " + properties)
                                .split(" "));
    }

    private static Set<String> refusals(List<ConsumerRecord<String, String>> records) {
        return records.stream()
                .map(record -> record.key() + " "
                        + Json.MAPPER.readTree(record.value()).get("record"))
                .collect(Collectors.toSet());
    }

    private long counted() {
        return cluster.api(Role.OPERATOR)
                .get("/v1/verdicts")
                .require()
                .required("rows")
                .valueStream()
                .mapToLong(row -> row.required("counted").asLong())
                .sum();
    }

    private static String play(int listener, Instant time) {
        return """
                {"who": {"id": %s, "country": "NO"}, "track": "t%s", "ts": %s}""".formatted(listener, listener % TRACKS, time.getEpochSecond());
    }

    /** Also a malformed record and one with no value. */
    private void produce(int firstListener, int latePlays) {
        try (KafkaProducer<String, String> producer = new KafkaProducer<>(
                broker.client(Map.of("compression.type", "zstd")), new StringSerializer(), new StringSerializer())) {
            for (int partition = 0; partition < latePlays; partition++) {
                var _ = producer.send(
                        new ProducerRecord<>("plays", partition, null, play(0, START.minus(ofMinutes(301)))));
            }
            var _ = producer.send(new ProducerRecord<>("plays", 0, null, "{broken"));
            var _ = producer.send(new ProducerRecord<>("plays", 1, "gone", null));
            for (int listener = firstListener; listener < firstListener + PLAYS_IN_A_HALF; listener++) {
                var _ = producer.send(new ProducerRecord<>("plays", "u" + listener, play(listener, START)));
            }
        }
    }

    /** The connector commits between two polls, once a second. */
    private void awaitTwoTurnsToCommit(Cli.Run run, int port) {
        for (int turn = 0; turn < 2; turn++) {
            double before = metric(port, "last_poll_timestamp_seconds");
            run.await(() -> metric(port, "last_poll_timestamp_seconds") > before + 1.25);
        }
    }

    private double metric(int port, String name) {
        String start = "hushcount_send_" + name + " ";
        try (HttpClient http = Api.httpClient(null)) {
            return new Api(http, List.of(URI.create("http://127.0.0.1:" + port)), cluster.token(Role.MONITOR))
                    .get("/metrics")
                    .text()
                    .lines()
                    .filter(line -> line.startsWith(start))
                    .mapToDouble(line -> Double.parseDouble(line.substring(start.length())))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long committed() {
        return join(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()).values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    private List<ConsumerRecord<String, String>> read(
            String topic, String isolation, Predicate<List<ConsumerRecord<String, String>>> enough) {
        Map<String, Object> properties =
                broker.client(Map.of("isolation.level", isolation, "auto.offset.reset", "earliest"));
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(IntStream.range(0, PARTITIONS)
                    .mapToObj(each -> new TopicPartition(topic, each))
                    .toList());
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            boolean arrived = Eventually.holdsWithin(Cli.PATIENCE, () -> {
                consumer.poll(ofMillis(50)).forEach(records::add);
                return enough.test(records);
            });
            assertThat(arrived)
                    .as("%s has only %s records", topic, records.size())
                    .isTrue();
            return records;
        }
    }

    private static <T> T join(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture().join();
    }
}
