package hushcount.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.kafka.Kafka;
import hushcount.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Publishes each release in one transaction: its rows, and then a marker on every partition. The topic's last marker is
 * the only state, so a new run goes on exactly where a killed one stopped, and fences one that still lives.
 */
final class TopicSink implements ReleaseWalk.Sink, AutoCloseable {
    /** A row's key is a JSON object, and so never this. */
    private static final byte[] MARKER_KEY = "release".getBytes(UTF_8);

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

    private final Api api;
    private final Question question;
    private final String topic;
    private final Kafka kafka;
    private final Admin admin;
    private final RowRecords records;
    private Producer<byte[], byte[]> producer;
    private Optional<Instant> lastRelease;
    private final boolean lostItsPlace;
    /** Where the topic's minutes go on, unless the user has chosen to leave some out. */
    private @Nullable Instant due;

    TopicSink(Api api, Question question, Kafka kafka, String topic) {
        this.api = api;
        this.question = question.with("rows", true);
        this.kafka = kafka;
        this.topic = topic;
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(null)) {
            List<TopicPartition> partitions = kafka.partitions(consumer, topic);
            producer = newProducer();
            lastRelease = takeOver(consumer, partitions);
            lostItsPlace = lastRelease.isEmpty()
                    && consumer.beginningOffsets(partitions).values().stream().anyMatch(offset -> offset > 0);
        }
        admin = kafka.admin();
        records = new RowRecords(topic, kafka.mostRequestBytes());
    }

    private Producer<byte[], byte[]> newProducer() {
        return kafka.producer(kafka.property("transactional.id", "hushcount-export-" + topic));
    }

    /** Returns the topic's last release. */
    private Optional<Instant> takeOver(Consumer<byte[], byte[]> consumer, List<TopicPartition> partitions) {
        // This settles the transaction that an earlier producer left open, so it must come before the search.
        producer.initTransactions();
        // Partitions expire one by one, and any marker that is left is its partition's last.
        return partitions.stream()
                .flatMap(partition -> findLastMarker(consumer, partition).stream())
                .findFirst();
    }

    /** Asks for a marker for every minute from this one on, also if the cluster begins later. */
    void goOnFrom(Instant minute) {
        due = minute;
    }

    /**
     * The release that the topic needs next, or none if the topic is new.
     *
     * @param resumeAt the user's word for it, which counts only once the markers have expired
     */
    Optional<Instant> nextRelease(@Nullable Instant resumeAt) {
        if (lostItsPlace && resumeAt == null) {
            throw new Failure(
                    "Kafka has deleted the last marker in " + topic + ", so going on could skip or repeat"
                            + " releases. Run this once with --resume-at, and the minute after the last one that was published.");
        }
        if (!lostItsPlace && resumeAt != null) {
            throw new Failure("leave out --resume-at: " + topic + " has not lost its last marker");
        }
        return Optional.ofNullable(resumeAt)
                .map(time -> time.truncatedTo(ChronoUnit.MINUTES))
                .or(() -> lastRelease.map(last -> last.plusSeconds(60)));
    }

    /** Aborted rows may follow the marker, so it reads ever longer tails. */
    private static Optional<Instant> findLastMarker(Consumer<byte[], byte[]> consumer, TopicPartition partition) {
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        long first = consumer.position(partition);
        consumer.seekToEnd(List.of(partition));
        Optional<Instant> found = Optional.empty();
        for (long end = consumer.position(partition), span = 16;
                end > first && found.isEmpty();
                end -= span, span *= 8) {
            consumer.seek(partition, Math.max(first, end - span));
            while (consumer.position(partition) < end) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                    if (!Arrays.equals(record.key(), MARKER_KEY)) {
                        continue;
                    }
                    found = Optional.of(Instant.parse(Json.MAPPER
                            .readTree(record.value())
                            .required("release")
                            .asString()));
                }
            }
        }
        return found;
    }

    @Override
    public void write(Instant minute) throws IOException {
        // A cluster that was made anew knows nothing of the minutes between the old one's last and its own first.
        for (; due != null && due.isBefore(minute); due = due.plusSeconds(60)) {
            ObjectNode marker = Json.MAPPER
                    .createObjectNode()
                    .put("release", due.toString())
                    .put("published", false);
            publish(due, release -> release.sendMarkers(marker));
        }
        String stream = question.with("from", minute).with("to", minute).at("/v1/releases/stream");
        publish(minute, release -> api.lines(stream, release::take));
        due = minute.plusSeconds(60);
    }

    private interface Content {
        void sendAs(Release release);
    }

    /** Waits out an outage of Kafka. Only the topic can tell whether a commit without an answer took place. */
    private void publish(Instant minute, Content content) throws IOException {
        for (boolean broken = false; ; broken = true) {
            try {
                if (broken) {
                    reconnect();
                }
                if (lastRelease.filter(last -> !last.isBefore(minute)).isEmpty()) {
                    transact(minute, content);
                }
                StandardOutput.println(minute);
                return;
            } catch (KafkaException e) {
                if (!Kafka.isOutage(e)) {
                    throw e;
                }
                System.err.println("Will try again: " + Kafka.failure(e).getMessage());
                Deadline.sleep(OUTAGE_PAUSE);
            }
        }
    }

    private void reconnect() {
        List<TopicPartition> partitions = partitions();
        producer.close(Duration.ZERO);
        producer = newProducer();
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(null)) {
            lastRelease = takeOver(consumer, partitions);
        }
    }

    private List<TopicPartition> partitions() {
        return Kafka.describe(admin, topic, Kafka.FIRST_CONTACT).partitions().stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
    }

    private void transact(Instant minute, Content content) {
        Release release = new Release();
        producer.beginTransaction();
        try {
            content.sendAs(release);
            if (!release.marked) {
                throw new Failure("the release " + minute + " ended without its marker");
            }
        } catch (Failure e) {
            producer.abortTransaction();
            throw e;
        }
        producer.commitTransaction();
    }

    /** Its marker says so, and a reader sees no gap. */
    @Override
    public void passUnpublished(Instant minute) throws IOException {
        write(minute);
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
        producer.close(Duration.ZERO);
    }

    private final class Release {
        private final Map<Integer, Long> rows = new ConcurrentHashMap<>();
        private volatile @Nullable Exception failure;
        private boolean marked;

        void take(String line) {
            if (line.isBlank()) {
                return;
            }
            ObjectNode json = (ObjectNode) Json.MAPPER.readTree(line);
            if (json.has("count")) {
                sendRow(json, line);
            } else {
                sendMarkers(json);
            }
        }

        private void sendRow(ObjectNode row, String line) {
            var _ = producer.send(records.of(row, line), (place, problem) -> {
                if (problem == null) {
                    rows.merge(place.partition(), 1L, Long::sum);
                } else {
                    failure = problem;
                }
            });
        }

        private void sendMarkers(ObjectNode marker) {
            // Even a reader of uncommitted records must never see a marker before all of the rows are stored.
            producer.flush();
            Exception problem = failure;
            if (problem != null) {
                throw new KafkaException("a row was not stored", problem);
            }
            for (TopicPartition each : partitions()) {
                int partition = each.partition();
                marker.put("partition_rows", rows.getOrDefault(partition, 0L));
                var _ = producer.send(new ProducerRecord<>(topic, partition, MARKER_KEY, Json.write(marker)));
            }
            marked = true;
        }
    }
}
