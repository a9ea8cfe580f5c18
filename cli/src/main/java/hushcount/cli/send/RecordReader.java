package hushcount.cli.send;

import static java.util.Objects.requireNonNullElse;

import hushcount.cli.api.Failure;
import hushcount.cli.kafka.registry.RegistryRecords;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.JsonEventParser;
import hushcount.formats.input.ParsedEvent;
import hushcount.formats.input.RecordParser;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns a topic's records into rows with certain fields, on one thread. */
final class RecordReader {
    private static final byte[] NO_VALUE = {};

    /** What every thread's reader is made from. */
    record Rules(RowRules rows, @Nullable RegistryRecords registry, boolean idsFromOffsets, boolean keepsRefused)
            implements RecordParser {
        @Override
        public ParsedEvent parse(byte[] record, EventLayout layout) throws IOException {
            return JSON.parse(toJson(record, layout), layout);
        }

        private byte[] toJson(byte[] record, EventLayout layout) throws IOException {
            return registry == null ? record : registry.toJson(record, layout);
        }
    }

    private final Rules rules;
    private final List<String> fields;
    private final EventLayout layout;
    private final JsonEventParser parser;
    private final Row reused;

    RecordReader(Rules rules, List<String> fields) {
        this.rules = rules;
        this.fields = fields;
        layout = rules.rows.layout(fields);
        parser = new JsonEventParser(layout);
        reused = new Row(fields);
    }

    /** A row that the next record overwrites; empty if this one is skipped. */
    Optional<Row> read(String source, ConsumerRecord<byte[], byte[]> record) {
        return readInto(reused, source, record);
    }

    /** The same, but the row stays as it is. */
    Optional<Row> readToKeep(String source, ConsumerRecord<byte[], byte[]> record) {
        Optional<Row> row = readInto(new Row(fields), source, record);
        row.ifPresent(Row::copyColumns);
        return row;
    }

    private Optional<Row> readInto(Row row, String source, ConsumerRecord<byte[], byte[]> record) {
        byte[] value = requireNonNullElse(record.value(), NO_VALUE);
        // A topic that is deleted and made again reuses its offsets, but not its timestamps.
        String id = rules.idsFromOffsets ? source + "/" + record.offset() + "@" + record.timestamp() : null;
        RowRules.Origin origin = new RowRules.Origin(source, record.offset(), id, rules);
        ParsedEvent event;
        try {
            event = parser.parse(rules.toJson(value, layout));
        } catch (IOException e) {
            if (e instanceof RegistryRecords.NoSchema && !rules.keepsRefused) {
                throw new Failure(
                        "%s, offset %d: %s. Check --schema-registry, or give --refused to keep such records and go on."
                                .formatted(source, record.offset(), e.getMessage()));
            }
            return Optional.of(rules.rows.unreadable(fields, origin, value, e));
        }
        if (event.isSkipped()) {
            return Optional.empty();
        }
        rules.rows.load(row, origin, event, () -> value);
        return Optional.of(row);
    }
}
