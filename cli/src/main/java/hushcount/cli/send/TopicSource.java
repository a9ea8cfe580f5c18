package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Deadline;
import hushcount.cli.api.Failure;
import hushcount.cli.kafka.Kafka;
import hushcount.formats.input.JsonEventParser;
import hushcount.formats.input.ParsedEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads a topic whose values are events in JSON. A dry run starts at the group's offsets, but never joins it. */
final class TopicSource implements Source {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);
    private static final int MOST_INVALID_AT_FIRST = 100;
    private static final byte[] NO_VALUE = {};

    private final Kafka kafka;
    private final String group;
    private final TopicOptions options;
    private final Refusals refusals;
    private final boolean dryRun;
    private final JsonEventParser parser;
    private final @Nullable ContentIds contentIds;
    private final Row row;
    private boolean sawEvent;
    private long invalid;
    private volatile boolean stopping;
    private volatile boolean stopped;

    TopicSource(
            Kafka kafka,
            String group,
            TopicOptions options,
            LayoutOptions layout,
            List<String> fields,
            Refusals refusals,
            boolean dryRun) {
        this.kafka = kafka;
        this.group = group;
        this.options = options;
        this.refusals = refusals;
        this.dryRun = dryRun;
        parser = new JsonEventParser(layout.layout(fields, !options.idsFromOffsets));
        contentIds = layout.idsFromContent ? new ContentIds() : null;
        row = new Row(fields.size());
    }

    @Override
    public void sendTo(Destination destination) throws IOException {
        try (Consumer<byte[], byte[]> consumer = kafka.consumer(group)) {
            List<TopicPartition> partitions = kafka.partitions(consumer, options.topic());
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            if (dryRun) {
                consumer.assign(partitions);
                while (!stopping && !isAt(ends, consumer)) {
                    pass(consumer.poll(POLL), destination);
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
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
                pass(records, destination);
                requireFittingLayout();
                offsets.commitAfter(destination.flush(), isLayoutInDoubt() ? Map.of() : records.nextOffsets());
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

    /** With a wrong --field every record is invalid. Unless refused ones are kept, committing would skip them all. */
    private boolean isLayoutInDoubt() {
        return invalid > 0 && !sawEvent && !refusals.needsRecords();
    }

    private void requireFittingLayout() {
        if (isLayoutInDoubt() && invalid >= MOST_INVALID_AT_FIRST) {
            throw new Failure("none of the first " + Totals.grouped(invalid) + " records is an event, so no offset was"
                    + " committed. Check --field with --dry-run, or give --refused to keep them and go on.");
        }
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

    private void pass(ConsumerRecords<byte[], byte[]> records, Destination destination) throws IOException {
        for (TopicPartition partition : records.partitions()) {
            String source = partition.topic() + "/" + partition.partition();
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                ParsedEvent event = parser.parse(requireNonNullElse(record.value(), NO_VALUE));
                row.load(source, record.offset(), event);
                sawEvent |= row.problem() == null;
                invalid += row.problem() == null ? 0 : 1;
                if (options.idsFromOffsets) {
                    // A topic that is deleted and made again reuses its offsets, but not its timestamps.
                    byte[] id = (source + "/" + record.offset() + "@" + record.timestamp()).getBytes(UTF_8);
                    row.set(Row.EVENT_ID, id, 0, id.length);
                } else if (contentIds != null) {
                    contentIds.assignTo(row);
                } else {
                    row.set(Row.EVENT_ID, event.eventId());
                }
                destination.add(row);
            }
        }
    }
}
