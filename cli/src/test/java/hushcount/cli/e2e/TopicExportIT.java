package hushcount.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.local.LocalCluster;
import hushcount.fixtures.Eventually;
import hushcount.fixtures.Lengthy;
import hushcount.formats.Json;
import hushcount.server.identity.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Every minute gets one marker on every partition, whatever happens to Kafka or happened to the cluster. */
@Lengthy
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TopicExportIT {
    private static final Instant START = Instant.parse("2026-03-06T05:00:00Z");

    private Broker broker;
    private Admin admin;
    private LocalCluster cluster;
    private Path work;
    private Instant open = START;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        work = dir;
        broker = new Broker(dir);
        admin = Admin.create(broker.client(Map.of()));
        cluster = LocalCluster.builder(dir.resolve("cluster"))
                .nodes(1)
                .testClock(START)
                .javaOptions(LocalCluster.QUICK_START)
                .start();
        List<String> login =
                Broker.login("secret").entrySet().stream().map(Object::toString).toList();
        Files.write(dir.resolve("usual"), login);
        Files.write(dir.resolve("hasty"), login);
        Files.write(dir.resolve("hasty"), List.of("max.block.ms=10000"), APPEND);
    }

    @AfterAll
    void stop() {
        try (Broker _ = broker;
                LocalCluster _ = cluster) {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    void itWaitsOutAnOutageOfKafka() throws Exception {
        create("outage");
        Instant first = publish();
        try (Cli.Run run = export("outage", "hasty", "--follow")) {
            run.await(() -> run.out().contains(first.toString()));
            broker.signal("STOP");
            try {
                publish();
                run.await(() -> run.err().contains("Will try again: Kafka"));
            } finally {
                broker.signal("CONT");
            }
            Instant last = publish();

            assertThat(markers("outage", 0, last))
                    .containsExactly(first + " true", first.plus(ofMinutes(1)) + " true", last + " true");
        }
    }

    @Test
    void aPartitionThatIsAddedGetsTheNextMarker() throws Exception {
        create("growing");
        Instant first = publish();
        try (Cli.Run run = export("growing", "usual", "--follow")) {
            run.await(() -> run.out().contains(first.toString()));
            admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            Eventually.await("the partition", () -> partitionsOf("growing") == 2);
            Instant next = publish();

            assertThat(markers("growing", 1, next)).containsExactly(next + " true");
        }
    }

    @Test
    void minutesBetweenALostClusterAndItsSuccessorAreMarkedAsUnpublished() throws Exception {
        create("older");
        publish();
        try (KafkaProducer<String, String> producer =
                new KafkaProducer<>(broker.client(Map.of()), new StringSerializer(), new StringSerializer())) {
            String marker = "{\"release\": \"2026-03-06T04:57:00Z\", \"published\": true}";
            producer.send(new ProducerRecord<>("older", "release", marker)).get();
        }

        export("older", "usual", "--to " + START).finish().ok();

        assertThat(markers("older", 0, START))
                .containsExactly(
                        "2026-03-06T04:57:00Z true",
                        "2026-03-06T04:58:00Z false",
                        "2026-03-06T04:59:00Z false",
                        START + " true");
    }

    @Test
    void aRowThatIsTooLargeForKafkaHasItsDetailsCutUnlessTheLimitsAreRaised() throws Exception {
        List<String> catalogue = new ArrayList<>(List.of("track,title,artist,album"));
        IntStream.range(0, 1000).forEach(n -> catalogue.add("long,%0600d,%<0600d,Short".formatted(n)));
        Files.write(work.resolve("catalogue.csv"), catalogue);
        Cli.in(work)
                .run("admin", "catalogue", "store", "catalogue.csv", "--dir", "cluster")
                .ok();
        new Tally().post(cluster.api(Role.INGEST), Play.crowd(5000, "long", "US", open));
        Instant minute = publish();
        create("narrow");
        admin.createTopics(List.of(new NewTopic("wide", 1, (short) 1).configs(Map.of("max.message.bytes", "5000000"))))
                .all()
                .get();
        Files.writeString(work.resolve("raised"), Files.readString(work.resolve("usual")) + "max.request.size=5000000");

        Cli.Run narrow = export("narrow", "usual", "--to " + minute).finish();
        narrow.ok();
        export("wide", "raised", "--to " + minute).finish().ok();

        assertThat(narrow.err()).contains("max.request.size");
        ConsumerRecord<String, String> cut = records("narrow", 0, minute).getFirst();
        ConsumerRecord<String, String> whole = records("wide", 0, minute).getFirst();
        assertThat(cut.key()).isEqualTo(whole.key());
        assertThat(whole.headers()).isEmpty();
        assertThat(cut.headers().lastHeader("hushcount-cut").value())
                .asString(UTF_8)
                .isEqualTo("title,artist");
        ObjectNode expected = (ObjectNode) Json.MAPPER.readTree(whole.value());
        for (String detail : List.of("title", "artist")) {
            String text = expected.get(detail).asString();
            assertThat(text.length()).isGreaterThan(600_000);
            expected.put(detail, text.substring(0, 1024) + "…");
        }
        assertThat(Json.MAPPER.readTree(cut.value())).isEqualTo(expected);
    }

    private void create(String topic) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all().get();
    }

    private int partitionsOf(String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .allTopicNames()
                .get()
                .get(topic)
                .partitions()
                .size();
    }

    /** Returns the minute. */
    private Instant publish() {
        Instant minute = open;
        open = open.plus(ofMinutes(1));
        cluster.setClock(open);
        cluster.awaitPublished(minute);
        return minute;
    }

    private Cli.Run export(String topic, String properties, String options) {
        String command = "export --dir cluster --kafka %s --topic %s --kafka-config %s %s"
                .formatted(broker.address, topic, properties, options);
        return Cli.in(work)
                .with("HUSHCOUNT_JAVA_OPTS", LocalCluster.QUICK_START)
                .start((Object[]) command.split(" "));
    }

    private List<String> markers(String topic, int partition, Instant last) {
        return markersAmong(records(topic, partition, last));
    }

    private static List<String> markersAmong(List<ConsumerRecord<String, String>> records) {
        return records.stream()
                .map(record -> Json.MAPPER.readTree(record.value()))
                .filter(value -> value.has("release"))
                .map(value -> value.get("release").asString() + " " + value.get("published"))
                .toList();
    }

    private List<ConsumerRecord<String, String>> records(String topic, int partition, Instant last) {
        Map<String, Object> properties =
                broker.client(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, partition)));
            Eventually.holdsWithin(Cli.PATIENCE, () -> {
                consumer.poll(Duration.ofMillis(50)).forEach(records::add);
                return markersAmong(records).contains(last + " true");
            });
        }
        return records;
    }
}
