package hushcount.cli.send;

import hushcount.cli.api.Api;
import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads a topic of events. A dry run starts at the group's offsets, but never joins it. */
final class TopicSource implements Source {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(1);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

    private final Kafka kafka;
    private final Api api;
    private final ConsumerGroup group;
    private final Mark mark;
    private final TopicOptions options;
    private final Refusals refusals;
    private final boolean dryRun;
    private final TopicRecords records;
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
            boolean dryRun) {
        this.kafka = kafka;
        this.api = api;
        this.group = group;
        this.mark = mark;
        this.options = options;
        this.refusals = refusals;
        this.dryRun = dryRun;
        this.records = records;
    }

    @Override
    public void sendTo(Destination destination) throws IOException {
        // Closing the consumer may commit, which needs the admin.
        Admin admin = kafka.admin();
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(group.name())) {
            // The first contact, which names a missing topic or login better than the admin would.
            kafka.partitions(consumer, options.topic());
            TopicIdentity identity = new TopicIdentity(admin, options.topic());
            try (GroupBookmark bookmark = new GroupBookmark(api, group.name(), identity)) {
                Reading reading = new Reading(consumer, bookmark, destination);
                if (dryRun) {
                    reading.rehearse();
                } else {
                    reading.deliver(identity);
                }
            }
        } finally {
            admin.close(Duration.ZERO);
            stopped = true;
        }
    }

    private final class Reading {
        private final Consumer<byte[], byte[]> consumer;
        private final Destination destination;
        private final GroupBookmark bookmark;
        private final Positions positions;
        private Map<TopicPartition, Long> ends;
        private boolean areEndsOfOldTopic;

        Reading(Consumer<byte[], byte[]> consumer, GroupBookmark bookmark, Destination destination) {
            this.bookmark = bookmark;
            this.consumer = consumer;
            this.destination = destination;
            ends = presentEnds();
            positions = new Positions(
                    consumer,
                    partitions -> group.formerOffsets(kafka, partitions),
                    bookmark,
                    mark,
                    dryRun || refusals.needsRecords());
        }

        void rehearse() throws IOException {
            consumer.assign(ends.keySet());
            for (boolean atEnd = false; !stopping && !atEnd; ) {
                atEnd = step(this::seekOwn, _ -> {}, () -> false, () -> isAt(ends, consumer));
                destination.flush().join();
            }
        }

        private void seekOwn(Map<TopicPartition, OffsetAndMetadata> first) {
            first.keySet().stream()
                    .filter(consumer.assignment()::contains)
                    .forEach(partition -> consumer.seek(partition, first.get(partition)));
        }

        void deliver(TopicIdentity identity) throws IOException {
            Offsets offsets = new Offsets(consumer, bookmark, mark, refusals, () -> {
                boolean changed = identity.hasChanged();
                if (changed) {
                    areEndsOfOldTopic = true;
                    positions.noteNewTopic();
                }
                return changed;
            });
            // A group that an earlier release began, or whose offsets an operator has set, may commit nothing for a
            // week.
            bookmark.note(consumer.committed(ends.keySet()));
            consumer.subscribe(List.of(options.topic()), offsets);
            // The last commit may be the one that finds a new topic.
            do {
                readToEnd(offsets);
                offsets.commitAll();
            } while (!stopping && areEndsOfOldTopic);
        }

        private void readToEnd(Offsets offsets) throws IOException {
            for (boolean atEnd = false; !stopping && !atEnd; ) {
                atEnd = step(
                        offsets::begin,
                        offsets::advance,
                        offsets::startOverIfTopicChanged,
                        () -> options.untilEnd && offsets.isAssigned() && isGroupAtEnd());
                offsets.commitAfter(destination.flush(), records.areOptionsInDoubt());
            }
        }

        private Map<TopicPartition, Long> presentEnds() {
            return consumer.endOffsets(kafka.partitions(consumer, options.topic()));
        }

        /** A member that commits nothing must leave, or those that wait for its offsets never end. */
        private boolean isGroupAtEnd() {
            if (areEndsOfOldTopic) {
                ends = presentEnds();
                areEndsOfOldTopic = false;
            }
            return isAt(ends, consumer) && (records.areOptionsInDoubt() || othersAreAt(ends, consumer));
        }

        private void beginUnlessClusterIsAway(
                java.util.function.Consumer<Map<TopicPartition, OffsetAndMetadata>> begin) {
            try {
                begin.accept(positions.firstOffsets(options.topic()));
            } catch (Failure e) {
                if (!e.mayPass()) {
                    throw e;
                }
                Progress.note("Waiting for the cluster: " + e.getMessage());
                Deadline.sleep(OUTAGE_PAUSE);
            }
        }

        /** Passes on one poll, and tells whether that was the last. */
        private boolean step(
                java.util.function.Consumer<Map<TopicPartition, OffsetAndMetadata>> begin,
                java.util.function.Consumer<Map<TopicPartition, OffsetAndMetadata>> advance,
                BooleanSupplier startsOver,
                BooleanSupplier atEnd)
                throws IOException {
            try {
                try {
                    ConsumerRecords<byte[], byte[]> polled = poll(consumer);
                    records.pass(polled, lag, destination);
                    advance.accept(polled.nextOffsets());
                    return atEnd.getAsBoolean();
                } catch (NoOffsetForPartitionException _) {
                    if (!startsOver.getAsBoolean()) {
                        beginUnlessClusterIsAway(begin);
                    }
                } catch (OffsetOutOfRangeException e) {
                    // An old topic's offset says nothing of what a new one has lost.
                    if (!startsOver.getAsBoolean()) {
                        advance.accept(positions.resume(e, destination));
                    }
                }
            } catch (KafkaException e) {
                if (!Kafka.isOutage(e)) {
                    throw e;
                }
                Progress.note("Waiting for " + Kafka.failure(e).getMessage());
                Deadline.sleep(OUTAGE_PAUSE);
            }
            return false;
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

    private ConsumerRecords<byte[], byte[]> poll(Consumer<byte[], byte[]> consumer) {
        ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
        lastPollMillis = System.currentTimeMillis();
        lag = consumer.assignment().stream()
                .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
                .sum();
        return polled;
    }

    private static boolean isAt(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer) {
        Collection<TopicPartition> own = consumer.assignment();
        return own.stream().allMatch(partition -> consumer.position(partition) >= ends.getOrDefault(partition, 0L));
    }

    /** A member may be given no partitions at first, while another, perhaps a killed one, still holds them. */
    private static boolean othersAreAt(Map<TopicPartition, Long> ends, Consumer<?, ?> consumer) {
        Set<TopicPartition> others = new HashSet<>(ends.keySet());
        others.removeAll(consumer.assignment());
        if (others.isEmpty()) {
            return true;
        }
        Map<TopicPartition, Long> reached = new HashMap<>(consumer.beginningOffsets(others));
        consumer.committed(others).forEach((partition, committed) -> {
            if (committed != null) {
                reached.merge(partition, committed.offset(), Math::max);
            }
        });
        return others.stream()
                .allMatch(partition -> reached.getOrDefault(partition, 0L) >= ends.getOrDefault(partition, 0L));
    }
}
