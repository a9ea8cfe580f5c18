package hushcount.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import hushcount.cli.api.Failure;
import hushcount.formats.input.AlteredIds;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.EventReader;
import hushcount.formats.input.ParsedEvent;
import hushcount.formats.input.RecordParser;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a command's records become rows, by fields that may change while it runs. For any thread. */
public final class RowRules {
    private final LayoutOptions options;
    private final boolean readIds;
    private final boolean followsCluster;
    private final Supplier<List<String>> needed;
    private final IntFunction<Optional<List<String>>> fieldsOfDay;
    private final AlteredIds alteredIds = new AlteredIds(System.err::println);
    private final Map<List<String>, EventLayout> layouts = new ConcurrentHashMap<>();

    /**
     * What it takes to read a record again, besides its bytes.
     *
     * @param id null unless the record's place gives it its id
     */
    record Origin(String source, long line, @Nullable String id, RecordParser parser) {}

    /** With {@code readIds} false the records need no id, and the rows have only their origins'. */
    RowRules(
            LayoutOptions options,
            boolean readIds,
            Supplier<List<String>> needed,
            IntFunction<Optional<List<String>>> fieldsOfDay) {
        this(options, readIds, needed, fieldsOfDay, true);
    }

    private RowRules(
            LayoutOptions options,
            boolean readIds,
            Supplier<List<String>> needed,
            IntFunction<Optional<List<String>>> fieldsOfDay,
            boolean followsCluster) {
        this.followsCluster = followsCluster;
        this.options = options;
        this.readIds = readIds;
        this.needed = needed;
        this.fieldsOfDay = fieldsOfDay;
        layout(needed.get());
    }

    /** For fields that never change, so that an option for any other is a mistake. */
    public static RowRules fixed(LayoutOptions options, List<String> fields, boolean readIds) {
        options.describeUnneeded(fields).ifPresent(mistake -> {
            throw Failure.misuse(mistake);
        });
        return new RowRules(options, readIds, () -> fields, _ -> Optional.of(fields), false);
    }

    /** Whether the {@link #fields} can change, and so be out of date. */
    boolean followsCluster() {
        return followsCluster;
    }

    /** The fields to read the next record by. */
    List<String> fields() {
        return needed.get();
    }

    /** The input's names for all that will be read, or none if that is not known yet. */
    List<String> namesEverRead() {
        return followsCluster ? List.of() : layout(fields()).sources();
    }

    EventReader.@Nullable Format format() {
        return options.format;
    }

    EventLayout layout(List<String> fields) {
        return layouts.computeIfAbsent(fields, _ -> options.layout(fields, readIds));
    }

    /** The event must have been read by the row's fields, and not be skipped. */
    void load(Row row, Origin origin, ParsedEvent event, Supplier<byte[]> raw) {
        row.load(origin.source, origin.line, event, raw);
        row.setRereader(rereader(origin));
        if (row.problem() != null) {
            return;
        }
        alteredIds.note(event);
        if (readIds && options.idsFromContent) {
            ContentIds.give(row, fieldsOfDay, field -> valueOf(field, origin, raw.get()));
        } else if (origin.id != null) {
            byte[] id = origin.id.getBytes(UTF_8);
            row.set(Row.EVENT_ID, id, 0, id.length);
        } else if (readIds) {
            row.set(Row.EVENT_ID, event.eventId());
        }
    }

    /** The row of a record that could not be parsed by these fields. */
    Row unreadable(List<String> fields, Origin origin, byte[] raw, IOException cause) {
        Row row = new Row(fields);
        row.begin(origin.source, origin.line, 0, () -> raw);
        row.setRereader(rereader(origin));
        row.refuse(Failure.describe(cause));
        return row;
    }

    private Row.Rereader rereader(Origin origin) {
        return (raw, fields) -> {
            try {
                ParsedEvent event = origin.parser.parse(raw, layout(fields));
                if (event.isSkipped()) {
                    throw new IOException("it could not be read at first, and --where leaves it out");
                }
                Row row = new Row(fields);
                load(row, origin, event, () -> raw);
                return row;
            } catch (IOException e) {
                return unreadable(fields, origin, raw, e);
            }
        };
    }

    /** Empty if the record has no sound value for the field. */
    private Optional<byte[]> valueOf(String field, Origin origin, byte[] raw) {
        try {
            ParsedEvent event = origin.parser.parse(raw, layout(List.of(field)));
            return event.problem() != null
                    ? Optional.empty()
                    : Optional.of(
                            Arrays.copyOf(event.field(0).bytes(), event.field(0).length()));
        } catch (IOException lacksIt) {
            return Optional.empty();
        }
    }
}
