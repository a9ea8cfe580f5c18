package hushcount.cli.e2e.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.cli.e2e.Cli;
import hushcount.cli.e2e.Play;
import hushcount.cli.e2e.Tally;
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
import org.apache.kafka.clients.admin.RecordsToDelete;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
    private boolean hasTracks;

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
        // Kafka sets up its transaction log at the first use, which can take longer than a hasty export waits.
        try (KafkaProducer<String, String> first =
                producer(Map.of("transactional.id", "first", "max.block.ms", "120000"))) {
            first.initTransactions();
        }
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
    void itStopsIfKafkaComesBackWithoutWhatItHadAcknowledged() throws Exception {
        create("forgetful");
        Instant first = publish();
        // A row of another test's tracks would make Kafka create the topic again before this test does.
        try (Cli.Run run = export("forgetful", "hasty", "track=none --follow")) {
            run.await(() -> run.out().contains(first.toString()));
            admin.deleteTopics(List.of("forgetful")).all().get();
            Eventually.await(
                    "the topic's end", () -> !admin.listTopics().names().get().contains("forgetful"));
            publish();
            run.await(() -> run.err().contains("Will try again: Kafka"));
            create("forgetful");

            run.finish().failsWith("no longer has the release " + first, "again with --from");
        }
    }

    @Test
    void aReleaseThatOnePartitionLosesUnnoticedStopsItAndTheNextRun() throws Exception {
        TopicPartition cut = new TopicPartition("cut", 1);
        admin.createTopics(List.of(new NewTopic("cut", 2, (short) 1))).all().get();
        Instant first = publishTracks();
        try (Cli.Run run = export("cut", "usual", "--follow")) {
            records("cut", 1, first);
            long kept = broker.logBytes(cut);
            Instant lost = publish();
            run.await(() -> run.out().contains(lost.toString()));
            records("cut", 1, lost);
            broker.crash(Map.of(cut, kept));
            records("cut", 1, first);
            publish();

            run.finish().failsWith("Kafka has lost the end of cut: partition 1 ends at " + first);
        }
        assertThatTheNextRunWritesNothing("cut", "partition 1 ends at " + first);
    }

    @Test
    void aLostCommitIsNotBroughtToLightWhereAnotherPartitionHasLostMore() throws Exception {
        TopicPartition torn = new TopicPartition("torn", 0);
        TopicPartition cut = new TopicPartition("torn", 1);
        admin.createTopics(List.of(new NewTopic("torn", 2, (short) 1))).all().get();
        Instant first = publishTracks();
        exportForGood("torn", "--to " + first);
        long kept = broker.logBytes(cut);
        Instant second = publish();
        exportForGood("torn", "--to " + publish());
        broker.crash(Map.of(torn, broker.logBytes(torn) - 1, cut, kept));
        records("torn", 1, first);

        assertThatTheNextRunWritesNothing(
                "torn",
                "partition 0 ends at %s and has an unfinished transaction; partition 1 ends at %s"
                        .formatted(second, first));
    }

    /** Without rows, only the markers' header tells it from a partition that was added. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEmptiedPartitionIsNotTakenForAnAddedOne(boolean hasRows) throws Exception {
        String topic = "emptied-" + hasRows;
        admin.createTopics(List.of(new NewTopic(topic, 2, (short) 1))).all().get();
        Instant first = publishTracks();
        exportForGood(topic, (hasRows ? "" : "track=none ") + "--from %s --to %s".formatted(first, publish()));
        broker.crash(Map.of(new TopicPartition(topic, 1), 0L));
        records(topic, 0, first);

        assertThatTheNextRunWritesNothing(topic, "partition 1 has no release");
    }

    @Test
    void aLostCommitAloneStopsTheNextRun() throws Exception {
        TopicPartition torn = new TopicPartition("uncommitted", 1);
        admin.createTopics(List.of(new NewTopic("uncommitted", 2, (short) 1)))
                .all()
                .get();
        Instant first = publishTracks();
        exportForGood("uncommitted", "--to " + first);
        broker.crash(Map.of(torn, broker.logBytes(torn) - 1));
        records("uncommitted", 0, first);

        assertThatTheNextRunWritesNothing(
                "uncommitted", "partition 1 has no release and has an unfinished transaction");
    }

    @Test
    void releasesThatEveryPartitionHasLostAreSentAgainRowForRow() throws Exception {
        TopicPartition one = new TopicPartition("even", 0);
        TopicPartition other = new TopicPartition("even", 1);
        admin.createTopics(List.of(new NewTopic("even", 2, (short) 1), new NewTopic("twin", 2, (short) 1)))
                .all()
                .get();
        Instant first = publishTracks();
        exportForGood("even", "--to " + first);
        Map<TopicPartition, Long> kept = Map.of(one, broker.logBytes(one), other, broker.logBytes(other));
        Instant second = publish();
        Instant last = publish();
        exportForGood("even", "--to " + last);
        broker.crash(kept);
        records("even", 0, first);

        assertThat(export("even", "usual", "--to " + last).finish().ok()).isEqualTo(second + "\n" + last + "\n");

        export("twin", "usual", "--from %s --to %s".formatted(first, last))
                .finish()
                .ok();
        for (int partition = 0; partition < 2; partition++) {
            List<String> whole = records("twin", partition, last).stream()
                    .map(ConsumerRecord::value)
                    .toList();
            assertThat(whole).anyMatch(value -> value.contains("\"count\""));
            assertThat(records("even", partition, last))
                    .map(ConsumerRecord::value)
                    .isEqualTo(whole);
        }
    }

    /** As after an export was killed and its transactional.id was changed. */
    @Test
    void anotherProducersOpenTransactionIsNotCalledALoss() throws Exception {
        create("shared");
        Instant first = publish();
        export("shared", "usual", "--to " + first).finish().ok();
        Instant next = publish();
        Map<String, String> former = Map.of("transactional.id", "former", "transaction.timeout.ms", "600000");
        try (KafkaProducer<String, String> killed = producer(former);
                KafkaProducer<String, String> successor = producer(former)) {
            killed.initTransactions();
            killed.beginTransaction();
            killed.send(new ProducerRecord<>("shared", "{}", "{}")).get();

            Cli.Run refused = export("shared", "usual", "--to " + next).finish();

            refused.failsWith("a transaction is open in shared", "run this again");
            assertThat(refused.err()).doesNotContain("lost the end");
            // Unlike an abort, this returns only once the partition knows.
            successor.initTransactions();
        }
        export("shared", "usual", "--to " + next).finish().ok();
        assertThat(markers("shared", 0, next)).containsExactly(first + " true", next + " true");
    }

    @Test
    void aLossIsNoticedInAPartitionWhoseMarkersHaveExpired() throws Exception {
        TopicPartition cut = new TopicPartition("expired", 1);
        admin.createTopics(List.of(new NewTopic("expired", 2, (short) 1))).all().get();
        Instant first = publish();
        exportForGood("expired", "--to " + first);
        long kept = broker.logBytes(cut);
        exportForGood("expired", "--to " + publish());
        broker.crash(Map.of(cut, kept));
        records("expired", 1, first);
        admin.deleteRecords(Map.of(cut, RecordsToDelete.beforeOffset(-1))).all().get();

        assertThatTheNextRunSendsNoMinute("expired");
    }

    @Test
    void anEmptiedPartitionIsNoticedAfterAFormerVersionsMarkers() throws Exception {
        admin.createTopics(List.of(new NewTopic("former", 2, (short) 1))).all().get();
        Instant first = publish();
        try (KafkaProducer<String, String> producer = producer(Map.of())) {
            String marker = "{\"release\":\"%s\",\"published\":true,\"rows\":0,\"partition_rows\":0}".formatted(first);
            for (int partition = 0; partition < 2; partition++) {
                producer.send(new ProducerRecord<>("former", partition, "release", marker))
                        .get();
            }
        }
        broker.crash(Map.of(new TopicPartition("former", 1), 0L));
        records("former", 0, first);

        assertThatTheNextRunSendsNoMinute("former");
        Instant next = first.plusSeconds(60);
        assertThat(export("former", "usual", "--resume-at %s --to %<s".formatted(next))
                        .finish()
                        .ok())
                .as("the operator's word that the partition was added")
                .contains(next.toString());
    }

    @Test
    void aSoundPartitionWhoseMarkersHaveExpiredStopsNothing() throws Exception {
        admin.createTopics(List.of(new NewTopic("aged", 2, (short) 1))).all().get();
        exportForGood("aged", "--to " + publish());
        admin.deleteRecords(Map.of(new TopicPartition("aged", 1), RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();
        Instant next = publish();

        assertThat(export("aged", "usual", "--to " + next).finish().ok()).contains(next.toString());
    }

    private void assertThatTheNextRunSendsNoMinute(String topic) {
        Cli.Run run = export(topic, "usual", "--to " + publish()).finish();

        assertThat(run.out()).as("the minutes sent after a loss").isEmpty();
        run.failsWith("Kafka has lost the end");
    }

    /** The second run settles the last transaction, or Kafka might write its commit again after a crash. */
    private void exportForGood(String topic, String options) {
        export(topic, "usual", options).finish().ok();
        export(topic, "usual", options).finish().ok();
    }

    private Instant publishTracks() {
        for (int track = 0; track < 8 && !hasTracks; track++) {
            new Tally().post(cluster.api(Role.INGEST), Play.crowd(5000, "track" + track, "US", open));
        }
        hasTracks = true;
        return publish();
    }

    private void assertThatTheNextRunWritesNothing(String topic, String loss) throws Exception {
        TopicPartition one = new TopicPartition(topic, 0);
        TopicPartition other = new TopicPartition(topic, 1);
        long before = broker.logBytes(one) + broker.logBytes(other);

        Cli.Run run = export(topic, "usual", "--to " + publish()).finish();

        run.failsWith(loss);
        assertThat(run.err()).contains("Export to a new topic");
        assertThat(broker.logBytes(one) + broker.logBytes(other)).isEqualTo(before);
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
        try (KafkaProducer<String, String> producer = producer(Map.of())) {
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

        Cli.Run narrow = export("narrow", "usual", "track=long --to " + minute).finish();
        narrow.ok();
        export("wide", "raised", "track=long --to " + minute).finish().ok();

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

    private KafkaProducer<String, String> producer(Map<String, ?> properties) {
        return new KafkaProducer<>(broker.client(properties), new StringSerializer(), new StringSerializer());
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
