package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import hushcount.client.Backlog;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Reads a topic of events. A dry run starts at the group's offsets, but never joins it. */
final class TopicSource implements Source {
    private static final Duration COMMIT_PERIOD = Duration.ofSeconds(1);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

    private final Kafka kafka;
    private final Api api;
    private final ConsumerGroup group;
    private final Mark mark;
    private final TopicOptions options;
    private final Refusals refusals;
    private final TopicRecords records;
    private final BiConsumer<String, Backlog> watermarks;
    private final TopicBacklog backlog = new TopicBacklog(System::nanoTime);
    private volatile long lag;
    private volatile long lastPollMillis = System.currentTimeMillis();
    private volatile boolean stopping;
    private volatile boolean stopped;

    TopicSource(
            Kafka kafka,
            Api api,
            ConsumerGroup group,
            Mark mark,
            TopicOptions options,
            TopicRecords records,
            Refusals refusals,
            BiConsumer<String, Backlog> watermarks) {
        this.kafka = kafka;
        this.api = api;
        this.group = group;
        this.mark = mark;
        this.options = options;
        this.refusals = refusals;
        this.records = records;
        this.watermarks = watermarks;
    }

    @Override
    public void sendTo(Destination destination) throws IOException {
        // Closing the consumer may commit, which needs the admin.
        Admin admin = kafka.admin();
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(group.name())) {
            // The first contact, which names a missing topic or login better than the admin would.
            kafka.partitions(consumer, options.topic());
            TopicIdentity topic = TopicIdentity.of(admin, options.topic());
            if (!options.uniqueKeys) {
                refuseCompaction(admin, options.topic());
            }
            try (ClusterBookmark bookmark = new ClusterBookmark(api, group.name(), topic, ClusterBookmark.runAt(api));
                    Consumer<byte[], byte[]> prober = topic.isKnown() ? null : kafka.consumer(null)) {
                Landmarks landmarks =
                        new Landmarks(expected -> prober == null ? Set.of() : Landmarks.lackingIn(prober, expected));
                Run run = new Run(consumer, admin, topic, landmarks, bookmark, destination);
                if (records.areCommitted()) {
                    watermarks.accept(group.sourceOf(topic), backlog);
                    run.deliver();
                } else {
                    run.rehearse();
                }
            }
        } catch (IOException | RuntimeException e) {
            backlog.noteFailure(options.untilEnd);
            throw e;
        } finally {
            admin.close(Duration.ZERO);
            stopped = true;
        }
    }

    /** The holes that compaction leaves cannot be told from those of transactions, so no gap would show. */
    static void refuseCompaction(Admin admin, String topic) {
        try {
            if (Kafka.isCompacted(admin, topic)) {
                throw new Failure(
                        "the topic's cleanup.policy has 'compact', so Kafka may delete records before they are"
                                + " read, and leave no trace. Set it to 'delete', or give --unique-keys if no two events share a key.");
            }
        } catch (AuthorizationException | UnsupportedVersionException | InvalidRequestException e) {
            throw new Failure(
                    "Kafka does not show this login the topic's settings, and a compacted topic can lose records without a"
                            + " trace. Allow it DescribeConfigs, or give --unique-keys if the topic is not compacted.");
        }
    }

    /** Polls until it is stopped or at the end, through any outage of Kafka. */
    private final class Run {
        private final Consumer<byte[], byte[]> consumer;
        private final Admin admin;
        private final TopicIdentity topic;
        private final Positions positions = new Positions(mark);
        private final GroupOffsets offsets;
        private final TopicReader reader;
        private Map<TopicPartition, Long> ends;
        private int newStartsOfEnds;

        Run(
                Consumer<byte[], byte[]> consumer,
                Admin admin,
                TopicIdentity topic,
                Landmarks landmarks,
                Bookmark bookmark,
                Destination destination) {
            this.consumer = consumer;
            this.admin = admin;
            this.topic = topic;
            offsets = new GroupOffsets(consumer, topic, landmarks, positions, bookmark, refusals);
            reader = new TopicReader(consumer, offsets, positions, records, destination);
            ends = presentEnds();
        }

        void rehearse() throws IOException {
            consumer.assign(ends.keySet());
            offsets.onPartitionsAssigned(ends.keySet());
            for (boolean atEnd = false; !stopping && !atEnd; ) {
                atEnd = step(() -> offsets.isAssigned() && isAt(ends(), consumer));
                reader.destination().flush().join();
            }
        }

        void deliver() throws IOException {
            offsets.noteInBookmark(ends.keySet());
            consumer.subscribe(List.of(topic.name()), offsets);
            // The last commit may be the one that finds a new topic.
            do {
                readToEnd();
                offsets.commitAll();
            } while (!stopping && newStartsOfEnds != offsets.newStarts());
            if (!stopping) {
                backlog.noteGroupAtFirstEnds();
            }
        }

        private void readToEnd() throws IOException {
            Deadline nextCommit = Deadline.after(COMMIT_PERIOD);
            for (boolean atEnd = false; !stopping && !atEnd; ) {
                atEnd = step(() -> options.untilEnd && offsets.isAssigned() && isGroupAtEnd());
                reader.flush();
                measureBacklog();
                if (nextCommit.passed()) {
                    nextCommit = Deadline.after(COMMIT_PERIOD);
                    offsets.keepUp();
                }
            }
        }

        private void measureBacklog() {
            Map<TopicPartition, Long> places = new HashMap<>();
            try {
                if (offsets.isAssigned()) {
                    consumer.assignment().forEach(own -> places.put(own, consumer.position(own, Duration.ZERO)));
                }
                backlog.note(
                        places,
                        consumer.partitionsFor(topic.name(), Duration.ZERO).size(),
                        this::askForEnds);
            } catch (KafkaException unknown) {
                // The next poll finds the offsets or the topic, or says why not.
            }
        }

        /** With the records of open transactions, which are a backlog too. */
        private CompletableFuture<Map<TopicPartition, Long>> askForEnds(Set<TopicPartition> partitions) {
            return admin.listOffsets(
                            partitions.stream().collect(Collectors.toMap(own -> own, _ -> OffsetSpec.latest())))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .thenApply(found -> found.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey, end -> end.getValue().offset())));
        }

        /** Those that the topic had at the start, or when it was found to be a new one. */
        private Map<TopicPartition, Long> ends() {
            if (newStartsOfEnds != offsets.newStarts()) {
                ends = presentEnds();
                newStartsOfEnds = offsets.newStarts();
            }
            return ends;
        }

        private Map<TopicPartition, Long> presentEnds() {
            return consumer.endOffsets(kafka.partitions(consumer, topic.name()));
        }

        /** A member that commits nothing must leave, or those that wait for its offsets never end. */
        private boolean isGroupAtEnd() {
            return isAt(ends(), consumer)
                    && (positions.holdsAny(records.fit()) || othersAreAt(ends, consumer, offsets));
        }

        private boolean step(BooleanSupplier atEnd) throws IOException {
            try {
                return reader.poll(TopicSource.this::notePoll, atEnd);
            } catch (KafkaException e) {
                if (!Kafka.isOutage(e)) {
                    throw e;
                }
                Progress.note("Waiting for " + Kafka.failure(e).getMessage());
                Deadline.sleep(TopicReader.OUTAGE_PAUSE);
                return false;
            }
        }
    }

    @Override
    public void stop() {
        stopping = true;
        Deadline.after(STOP_PATIENCE).await(() -> stopped);
    }

    long lag() {
        return lag;
    }

    long lastPollMillis() {
        return lastPollMillis;
    }

    private void notePoll(long recordsLeft) {
        lastPollMillis = System.currentTimeMillis();
        lag = recordsLeft;
    }

    private static boolean isAt(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer) {
        Collection<TopicPartition> own = consumer.assignment();
        return own.stream().allMatch(partition -> consumer.position(partition) >= ends.getOrDefault(partition, 0L));
    }

    /** A member may be given no partitions at first, while another, perhaps a killed one, still holds them. */
    private static boolean othersAreAt(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer, GroupOffsets offsets) {
        Set<TopicPartition> others = new HashSet<>(ends.keySet());
        others.removeAll(consumer.assignment());
        if (others.isEmpty()) {
            return true;
        }
        Map<TopicPartition, Long> reached = new HashMap<>(consumer.beginningOffsets(others));
        offsets.committedInTopic(others)
                .forEach((partition, committed) -> reached.merge(partition, committed.offset(), Math::max));
        return others.stream()
                .allMatch(partition -> reached.getOrDefault(partition, 0L) >= ends.getOrDefault(partition, 0L));
    }
}
