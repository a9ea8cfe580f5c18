package hushcount.bench.faults.load;

import hushcount.bench.faults.history.History;
import hushcount.bench.faults.history.History.Result;
import hushcount.bench.faults.history.History.Status;
import hushcount.cli.api.Deadline;
import hushcount.server.identity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Feeds events through {@code send --kafka}, and reads what {@code export --kafka} publishes. The broker must stay up. */
public final class Topics implements AutoCloseable {
    public static final int PARTITIONS = 3;

    private static final Duration PATIENCE = Duration.ofSeconds(20);

    /** A record's place, as the connector's refusals name it. */
    private record Place(String source, long offset) {}

    private final String plays;
    private final String refused;
    private final String releases;
    private final ReleaseFeed exported;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;
    private final KafkaConsumer<String, String> consumer;
    private final Connector sender;
    private final Connector exporter;
    private final Map<Place, Status> refusals = new ConcurrentHashMap<>();

    /** By source, the offsets that the connector had committed before its refusals were last read to their end. */
    private volatile Map<String, Long> settled = Map.of();

    public Topics(String brokers, String run, Nodes nodes, ReleaseFeed exported) throws IOException {
        this.plays = run + "-plays";
        this.refused = run + "-refused";
        this.releases = run + "-releases";
        this.exported = exported;
        this.admin = Admin.create(Map.of("bootstrap.servers", brokers));
        join(admin.createTopics(Stream.of(plays, refused, releases)
                        .map(name -> new NewTopic(name, Optional.of(PARTITIONS), Optional.empty()))
                        .toList())
                .all());
        this.producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", brokers), new StringSerializer(), new StringSerializer());
        this.consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers", brokers,
                        "isolation.level", "read_committed",
                        "auto.offset.reset", "earliest",
                        "max.poll.records", "100000",
                        "fetch.max.wait.ms", "50"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(Stream.concat(partitions(refused).stream(), partitions(releases).stream())
                .toList());
        Path home = Files.createTempDirectory("hushcount-connectors-");
        System.err.println("The connectors' logs are in " + home);
        // A member with a name takes its killed self's partitions at once.
        Path properties = Files.writeString(home.resolve("kafka.properties"), "group.instance.id=one");
        this.sender = new Connector(
                nodes,
                Role.INGEST,
                home.resolve("send.log"),
                List.of(
                        "send",
                        "--kafka=" + brokers,
                        "--kafka-config=" + properties,
                        "--topic=" + plays,
                        "--group=" + plays,
                        "--refused-topic=" + refused));
        List<String> export = new ArrayList<>(List.of("export", "--kafka=" + brokers, "--topic=" + releases));
        export.addAll(List.of("--follow", "--from=" + History.startOf(exported.next())));
        export.addAll(exported.scope().arguments());
        this.exporter = new Connector(nodes, Role.ANALYST, home.resolve("export.log"), export);
    }

    public void start(Chores chores) {
        sender.start(chores);
        exporter.start(chores);
        chores.every(Duration.ofMillis(250), 1, this::catchUp);
    }

    public boolean hasCommitted() {
        return !settled.isEmpty();
    }

    public int connectorStarts() {
        return sender.starts() + exporter.starts();
    }

    /** A record that the connector has committed and has not stored as refused was acknowledged to it. */
    List<Result> send(List<String> events) {
        int life = sender.starts();
        List<Place> places = events.stream().map(this::produce).toList().stream()
                .map(CompletableFuture::join)
                .toList();
        if (!Deadline.after(PATIENCE).await(() -> places.stream().allMatch(this::isSettled))) {
            return Collections.nCopies(events.size(), Result.UNKNOWN);
        }
        // A record that was read twice may have been refused once and counted once.
        boolean readOnce = sender.starts() == life;
        return places.stream()
                .map(place -> Optional.ofNullable(refusals.remove(place))
                        .map(refusal -> readOnce ? refusal : Status.RETRY)
                        .orElse(Status.COMMITTED))
                .map(status -> new Result(status, History.NO_MINUTE))
                .toList();
    }

    private CompletableFuture<Place> produce(String event) {
        CompletableFuture<Place> place = new CompletableFuture<>();
        var _ = producer.send(new ProducerRecord<>(plays, event, event), (stored, failure) -> {
            if (failure == null) {
                place.complete(new Place(plays + "/" + stored.partition(), stored.offset()));
            } else {
                place.completeExceptionally(failure);
            }
        });
        return place;
    }

    private boolean isSettled(Place place) {
        return place.offset() < settled.getOrDefault(place.source(), 0L);
    }

    private void catchUp() {
        Map<String, Long> committed = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> offsets =
                join(admin.listConsumerGroupOffsets(plays).partitionsToOffsetAndMetadata());
        offsets.forEach((partition, offset) -> committed.put(plays + "/" + partition.partition(), offset.offset()));
        Map<TopicPartition, Long> ends = consumer.endOffsets(partitions(refused));
        do {
            consumer.poll(Duration.ofMillis(100)).forEach(this::record);
        } while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue()));
        settled = committed;
    }

    private void record(ConsumerRecord<String, String> record) {
        JsonNode value = JsonMapper.shared().readTree(record.value());
        if (record.topic().equals(releases)) {
            exported.accept(record.partition(), value, "the export to Kafka");
        } else {
            refusals.put(
                    new Place(
                            value.required("source").asString(),
                            value.required("line").asLong()),
                    Status.named(value.required("status").asString()));
        }
    }

    private static List<TopicPartition> partitions(String topic) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(number -> new TopicPartition(topic, number))
                .toList();
    }

    private static <T> T join(KafkaFuture<T> answer) {
        return answer.toCompletionStage().toCompletableFuture().join();
    }

    @Override
    public void close() {
        sender.close();
        exporter.close();
        producer.close();
        consumer.close();
        admin.close();
    }
}
