package hushcount.cli.send;

import hushcount.cli.api.Deadline;
import hushcount.cli.kafka.Kafka;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Reads a topic of events. A dry run starts at the group's offsets, but never joins it. */
final class TopicSource implements Source {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

    private final Kafka kafka;
    private final String group;
    private final TopicOptions options;
    private final Refusals refusals;
    private final boolean dryRun;
    private final TopicRecords records;
    private volatile long lag;
    private volatile long lastPollMillis = System.currentTimeMillis();
    private volatile boolean stopping;
    private volatile boolean stopped;

    TopicSource(
            Kafka kafka, String group, TopicOptions options, TopicRecords records, Refusals refusals, boolean dryRun) {
        this.kafka = kafka;
        this.group = group;
        this.options = options;
        this.refusals = refusals;
        this.dryRun = dryRun;
        this.records = records;
    }

    @Override
    public void sendTo(Destination destination) throws IOException {
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(group)) {
            List<TopicPartition> partitions = kafka.partitions(consumer, options.topic());
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            if (dryRun) {
                consumer.assign(partitions);
                while (!stopping && !isAt(ends, consumer)) {
                    records.pass(poll(consumer), destination);
                    destination.flush().join();
                }
                return;
            }
            Offsets offsets = new Offsets(consumer, refusals);
            consumer.subscribe(List.of(options.topic()), offsets);
            while (!stopping
                    && !(options.untilEnd
                            && offsets.isAssigned()
                            && isAt(ends, consumer)
                            && othersAreAt(ends, consumer))) {
                ConsumerRecords<byte[], byte[]> polled = poll(consumer);
                records.pass(polled, destination);
                records.requireFittingOptions();
                offsets.commitAfter(destination.flush(), records.areOptionsInDoubt() ? Map.of() : polled.nextOffsets());
            }
            offsets.commitAll();
        } finally {
            stopped = true;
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
