package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Failure;
import hushcount.cli.kafka.registry.RegistryRecords;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.JsonEventParser;
import hushcount.formats.input.ParsedEvent;
import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns a topic's records into rows, on one thread. */
final class RecordReader {
    private static final byte[] NO_VALUE = {};

    /** What every thread's reader is made from. */
    record Rules(
            EventLayout layout,
            int fields,
            @Nullable RegistryRecords registry,
            boolean idsFromOffsets,
            boolean idsFromContent,
            boolean keepsRefused) {}

    private final Rules rules;
    private final JsonEventParser parser;
    private final ContentIds contentIds = new ContentIds();

    RecordReader(Rules rules) {
        this.rules = rules;
        parser = new JsonEventParser(rules.layout);
    }

    /** A row that the next record does not overwrite; empty if this one is skipped. */
    Optional<Row> read(String source, ConsumerRecord<byte[], byte[]> record) {
        byte[] value = requireNonNullElse(record.value(), NO_VALUE);
        Row row = new Row(rules.fields);
        ParsedEvent event;
        try {
            event = parser.parse(rules.registry == null ? value : rules.registry.toJson(value));
        } catch (IOException e) {
            if (e instanceof RegistryRecords.UnknownSchema && !rules.keepsRefused) {
                throw new Failure(
                        "%s, offset %d: %s. Check --schema-registry, or give --refused to keep such records and go on."
                                .formatted(source, record.offset(), e.getMessage()));
            }
            row.begin(source, record.offset(), 0, () -> value);
            row.refuse(String.valueOf(e.getMessage()));
            return Optional.of(row);
        }
        if (event.isSkipped()) {
            return Optional.empty();
        }
        row.load(source, record.offset(), event, () -> value);
        if (rules.idsFromOffsets) {
            // A topic that is deleted and made again reuses its offsets, but not its timestamps.
            byte[] id = (source + "/" + record.offset() + "@" + record.timestamp()).getBytes(UTF_8);
            row.set(Row.EVENT_ID, id, 0, id.length);
        } else if (rules.idsFromContent) {
            contentIds.assignTo(row);
        } else {
            row.set(Row.EVENT_ID, event.eventId());
        }
        row.copyColumns();
        return Optional.of(row);
    }
}
