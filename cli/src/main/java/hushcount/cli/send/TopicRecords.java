package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Failure;
import hushcount.cli.kafka.registry.RegistryRecords;
import hushcount.formats.input.JsonEventParser;
import hushcount.formats.input.ParsedEvent;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns a topic's records into rows, and notices when the options do not fit them. */
final class TopicRecords {
    private static final int MOST_INVALID_AT_FIRST = 100;
    private static final int SKIPPED_WORTH_A_NOTE = 10_000;
    private static final byte[] NO_VALUE = {};

    private final @Nullable RegistryRecords registry;
    private final boolean idsFromOffsets;
    private final boolean keepsRefused;
    private final JsonEventParser parser;
    private final @Nullable ContentIds contentIds;
    private final Row row;
    private boolean sawEvent;
    private long invalid;
    private long skipped;

    /** A record's value as JSON, or why it has none. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Decoded(byte[] json, @Nullable IOException fault) {}

    TopicRecords(
            @Nullable RegistryRecords registry,
            boolean idsFromOffsets,
            LayoutOptions layout,
            List<String> fields,
            boolean keepsRefused) {
        this.registry = registry;
        this.idsFromOffsets = idsFromOffsets;
        this.keepsRefused = keepsRefused;
        parser = new JsonEventParser(layout.layout(fields, !idsFromOffsets));
        contentIds = layout.idsFromContent ? new ContentIds() : null;
        row = new Row(fields.size());
    }

    /** With a wrong --field or --where no record is an event, and committing would pass over them all. */
    boolean areOptionsInDoubt() {
        return !sawEvent && (skipped > 0 || (invalid > 0 && !keepsRefused));
    }

    void requireFittingOptions() {
        if (!sawEvent && !keepsRefused && invalid >= MOST_INVALID_AT_FIRST) {
            throw new Failure("none of the first " + Totals.grouped(invalid) + " records is an event, so no offset was"
                    + " committed. Check --field with --dry-run, or give --refused to keep them and go on.");
        }
    }

    void pass(ConsumerRecords<byte[], byte[]> polled, Destination destination) throws IOException {
        for (TopicPartition partition : polled.partitions()) {
            String source = partition.topic() + "/" + partition.partition();
            List<ConsumerRecord<byte[], byte[]>> records = polled.records(partition);
            List<Decoded> values = (registry == null ? records.stream() : records.parallelStream())
                    .map(this::decode)
                    .toList();
            for (int i = 0; i < records.size(); i++) {
                pass(source, records.get(i), values.get(i), destination);
            }
        }
    }

    private Decoded decode(ConsumerRecord<byte[], byte[]> record) {
        byte[] value = requireNonNullElse(record.value(), NO_VALUE);
        try {
            return new Decoded(registry == null ? value : registry.toJson(value), null);
        } catch (IOException e) {
            return new Decoded(NO_VALUE, e);
        }
    }

    private void pass(String source, ConsumerRecord<byte[], byte[]> record, Decoded value, Destination destination)
            throws IOException {
        ParsedEvent event = parser.parse(value.json);
        if (event.isSkipped()) {
            destination.skip();
            if (++skipped == SKIPPED_WORTH_A_NOTE && !sawEvent) {
                Progress.note("--where has skipped every record so far. No offset is committed until one is an event.");
            }
            return;
        }
        row.load(source, record.offset(), event, () -> requireNonNullElse(record.value(), NO_VALUE));
        if (value.fault instanceof RegistryRecords.UnknownSchema unknown && !keepsRefused) {
            throw new Failure(
                    "%s, offset %d: %s. Check --schema-registry, or give --refused to keep such records and go on."
                            .formatted(source, record.offset(), unknown.getMessage()));
        }
        if (value.fault != null) {
            row.refuse(String.valueOf(value.fault.getMessage()));
        }
        sawEvent |= row.problem() == null;
        invalid += row.problem() == null ? 0 : 1;
        if (idsFromOffsets) {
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
