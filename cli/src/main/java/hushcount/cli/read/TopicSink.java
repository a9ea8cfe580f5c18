package hushcount.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.api.StandardOutput;
import hushcount.cli.kafka.Kafka;
import hushcount.formats.Json;
import java.io.IOException;
import java.io.Serial;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Publishes each release in one transaction: its rows, and then a marker on every partition. The partitions' last markers are
 * the only state, so a new run goes on exactly where a killed one stopped, and fences one that still lives. It writes
 * nothing once the partitions end differently, as nothing tells which rows a partition has lost.
 */
final class TopicSink implements ReleaseWalk.Sink, AutoCloseable {
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(2);

    private final Api api;
    private final Question question;
    private final String topic;
    private final Kafka kafka;
    private final Admin admin;
    private final RowRecords records;
    private Producer<byte[], byte[]> producer;
    private TopicTail tail;
    private LogEnds ends;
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
            admin = kafka.admin();
            tail = takeOver(consumer, partitions);
        }
        ends = new LogEnds(tail.ends());
        lastRelease = tail.lastRelease();
        lostItsPlace = tail.hasEveryMarkerExpired();
        records = new RowRecords(topic, kafka.mostRequestBytes());
    }

    private Producer<byte[], byte[]> newProducer() {
        return kafka.producer(kafka.property("transactional.id", "hushcount-export-" + topic));
    }

    private TopicTail takeOver(Consumer<byte[], byte[]> consumer, List<TopicPartition> partitions) {
        // This settles the transaction that an earlier producer left open, so it must come before the search.
        producer.initTransactions();
        return new TopicTail(consumer, partitions, () -> Kafka.uncommittedEnds(admin, partitions));
    }

    /** Asks for a marker for every minute from this one on, also if the cluster begins later. */
    void goOnFrom(Instant minute) {
        due = minute;
    }

    /**
     * The release that the topic needs next, or none if the topic is new.
     *
     * @param resumeAt the user's word for it, which counts only where the markers cannot tell
     */
    Optional<Instant> nextRelease(@Nullable Instant resumeAt) {
        refuseUnevenEnds();
        if (lostItsPlace && resumeAt == null) {
            throw new Failure(
                    "Kafka has deleted the last marker in " + topic + ", so going on could skip or repeat"
                            + " releases. Run this once with --resume-at, and the minute after the last one that was published.");
        }
        Optional<Instant> next = lastRelease.map(last -> last.plusSeconds(60));
        if (tail.mayHaveEmptiedPartition()) {
            if (next.isEmpty() || !next.get().equals(resumeAt)) {
                throw new Failure(
                        "Kafka has lost the end of %s, unless its empty partitions were added after its last release, whose markers do not say. If they were, run this once with --resume-at %s. Otherwise export to a new topic."
                                .formatted(topic, next.orElse(null)));
            }
            return next;
        }
        if (!lostItsPlace && resumeAt != null) {
            throw new Failure("leave out --resume-at: " + topic + " has not lost its last marker");
        }
        return Optional.ofNullable(resumeAt)
                .map(time -> time.truncatedTo(ChronoUnit.MINUTES))
                .or(() -> next);
    }

    private void refuseUnevenEnds() {
        tail.refusal(topic).ifPresent(reason -> {
            throw new Failure(reason);
        });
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
                    lastRelease = Optional.of(minute);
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
            tail = takeOver(consumer, partitions);
        }
        ends = new LogEnds(tail.ends());
        refuseUnevenEnds();
        if (tail.hasEveryMarkerExpired()) {
            return;
        }
        if (lastRelease.isPresent() && tail.lastRelease().orElse(Instant.MIN).isBefore(lastRelease.get())) {
            // In a topic without a marker, the next run would start at the latest release.
            String how = tail.lastRelease().isEmpty() ? " with --from the first minute that you need" : "";
            throw new Failure(
                    "%s no longer has the release %s, which Kafka had acknowledged. Run the command again%s, to send what is missing."
                            .formatted(topic, lastRelease.get(), how));
        }
        lastRelease = tail.lastRelease();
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
            if (release.marked.isEmpty()) {
                throw new Failure("the release " + minute + " ended without its marker");
            }
        } catch (Failure e) {
            release.awaitStored();
            ends.abort(producer);
            throw e;
        }
        release.awaitStored();
        if (ends.wereCut()) {
            ends.abort(producer);
            throw new LostEnd(topic);
        }
        ends.commit(producer);
    }

    /** As after an outage, only the markers can tell what is left. */
    private static final class LostEnd extends RetriableException {
        @Serial
        private static final long serialVersionUID = 1;

        LostEnd(String topic) {
            super("a partition of " + topic + " has lost its end");
        }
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
        private final List<Integer> marked = new ArrayList<>();
        private volatile @Nullable Exception failure;

        void take(String line) {
            if (line.isBlank()) {
                return;
            }
            ObjectNode json = (ObjectNode) Json.MAPPER.readTree(line);
            if (!json.has("count")) {
                sendMarkers(json);
            } else {
                send(records.of(json, line), this::count);
            }
        }

        private void count(int partition) {
            rows.merge(partition, 1L, Long::sum);
        }

        private void send(ProducerRecord<byte[], byte[]> record, IntConsumer storedIn) {
            LogEnds ofThisProducer = ends;
            var _ = producer.send(record, (place, problem) -> {
                if (problem == null) {
                    ofThisProducer.noteStored(place);
                    storedIn.accept(place.partition());
                } else {
                    failure = problem;
                }
            });
        }

        void awaitStored() {
            producer.flush();
            Exception problem = failure;
            if (problem != null) {
                throw new KafkaException("a record was not stored", problem);
            }
        }

        private void sendMarkers(ObjectNode marker) {
            // Even a reader of uncommitted records must never see a marker before all of the rows are stored.
            awaitStored();
            partitions().forEach(partition -> marked.add(partition.partition()));
            byte[] width = Integer.toString(marked.size()).getBytes(UTF_8);
            byte[] leastEnds = IntStream.range(0, marked.size())
                    .mapToObj(partition -> Long.toString(ends.afterMarkerAndCommit(partition)))
                    .collect(Collectors.joining(","))
                    .getBytes(UTF_8);
            for (int partition : marked) {
                marker.put("partition_rows", rows.getOrDefault(partition, 0L));
                ProducerRecord<byte[], byte[]> record =
                        new ProducerRecord<>(topic, partition, TopicTail.MARKER_KEY, Json.write(marker));
                record.headers().add(TopicTail.WIDTH_HEADER, width).add(TopicTail.ENDS_HEADER, leastEnds);
                send(record, _ -> {});
            }
        }
    }
}
