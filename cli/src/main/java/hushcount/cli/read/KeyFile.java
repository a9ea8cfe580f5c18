package hushcount.cli.read;

import hushcount.cli.api.Api;
import hushcount.cli.api.Failure;
import hushcount.cli.send.CsvOptions;
import hushcount.cli.send.FieldNames;
import hushcount.cli.send.FileSource;
import hushcount.cli.send.Totals;
import hushcount.formats.Json;
import hushcount.formats.input.BadInputException;
import hushcount.formats.input.EventLayout;
import hushcount.formats.input.KeyRecords;
import hushcount.server.read.row.RowLayout;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An analyst's own file of keys. */
final class KeyFile extends CsvOptions {
    private static final int MOST_KEYS = 250_000;

    @Option(
            names = "--catalogue",
            paramLabel = "FILE",
            required = true,
            description = "CSV with a header, NDJSON, JSON or Parquet: a record for each key, up to 250,000.")
    Path file = Path.of("");

    @Option(
            names = "--key",
            paramLabel = "FIELDS",
            split = ",",
            hideParamSyntax = true,
            description = "A rollup in place of the main key, such as track.")
    @Nullable
    List<String> key;

    @Option(
            names = "--field",
            paramLabel = "FIELD=NAME",
            description = "The file's name for a field, such as track=isrc.")
    List<String> fieldNames = new ArrayList<>();

    @Option(names = "--keep-spaces", description = "Spaces around the file's values are part of them.")
    boolean keepsSpaces;

    /**
     * The file's keys with their labels. The shared fields are added to each.
     *
     * @param groupBy columns of the file, or of the stored catalogue
     * @param release one whose day has these keys
     */
    ArrayNode keys(Api api, Map<String, String> shared, List<String> groupBy, Instant release) throws IOException {
        JsonNode day = api.read("/v1/privacy?day=" + LocalDate.ofInstant(release, ZoneOffset.UTC))
                .require();
        List<String> keyFields = key != null ? key : fields(day);
        List<String> columns = Stream.concat(keyFields.stream(), groupBy.stream())
                .distinct()
                .filter(column -> !shared.containsKey(column))
                .toList();
        Map<String, String> renamed = FieldNames.parse(fieldNames);
        if (columns.isEmpty() || !columns.containsAll(renamed.keySet())) {
            throw new Failure(
                    columns.isEmpty()
                            ? "the fields given leave nothing to read from " + file
                            : "--field may only name " + String.join(", ", columns));
        }
        JsonNode catalogue = api.read("/v1/catalogue").require();
        List<String> details = catalogue
                .required("columns")
                .valueStream()
                .map(JsonNode::asString)
                .toList();
        // Only a label may be left to the stored catalogue. A key without one of its fields would be another rollup's.
        List<String> optional = details.stream()
                .filter(column ->
                        columns.contains(column) && !keyFields.contains(column) && !renamed.containsKey(column))
                .collect(Collectors.toCollection(ArrayList::new));
        String item = catalogue.path("field").asString("");
        List<String> joinable = details.stream()
                .filter(column -> keyFields.contains(column) && columns.contains(column))
                .filter(column -> (key != null || !keyFields.contains(item)) && !column.equals(renamed.get(column)))
                .toList();
        List<String> read = new ArrayList<>(columns);
        if (!joinable.isEmpty() && !columns.contains(item)) {
            read.add(item);
            optional.add(item);
        }
        EventLayout layout = EventLayout.ofFields(
                        read,
                        optional,
                        renamed,
                        field -> RowLayout.fieldColumn(field).name())
                .withHabits(habits());
        Consumer<KeyRecords> check = record -> AmbiguousKeys.refuseJoinedCells(record, read, joinable, item);
        List<String> labels =
                columns.stream().filter(column -> !keyFields.contains(column)).toList();
        List<List<String>> keysOfDay = Stream.concat(
                        Stream.of(day), day.path("rollups").valueStream())
                .map(KeyFile::fields)
                .toList();
        ArrayNode keys = Json.MAPPER.createArrayNode();
        for (List<String> values : read(layout, columns.size(), day, check)) {
            ObjectNode each = keys.addObject();
            shared.forEach(each::put);
            for (int column = 0; column < columns.size(); column++) {
                if (!values.get(column).isEmpty()) {
                    each.put(columns.get(column), values.get(column));
                }
            }
            AmbiguousKeys.refuseLabelsThatMakeAnotherKey(each, labels, keysOfDay, details, item);
        }
        return keys;
    }

    private static List<String> fields(JsonNode keyed) {
        return keyed.required("key").valueStream().map(JsonNode::asString).toList();
    }

    private Set<List<String>> read(EventLayout layout, int columns, JsonNode day, Consumer<KeyRecords> check)
            throws IOException {
        Set<List<String>> records = new LinkedHashSet<>();
        long repeats = 0;
        try (InputStream in = new FileSource(file).open()) {
            KeyRecords record = new KeyRecords(in, layout, keepsSpaces);
            while (record.next()) {
                check.accept(record);
                List<String> values = new ArrayList<>(columns);
                for (int column = 0; column < columns; column++) {
                    values.add(record.value(column));
                }
                repeats += records.add(values) ? 0 : 1;
                if (records.size() > MOST_KEYS) {
                    throw new Failure(file + " has more than 250,000 keys, the most in one look-up");
                }
            }
            record.notes().forEach(System.err::println);
        } catch (BadInputException e) {
            throw new Failure(file + ": " + e.getMessage() + (e.lacksName() ? adviceOnMissingField(day) : ""));
        }
        if (records.isEmpty()) {
            throw new Failure(file + " has no keys");
        }
        if (repeats > 0) {
            System.err.println("Each key is read once. Repeats in " + file + ": " + Totals.grouped(repeats) + ".");
        }
        return records;
    }

    private static String adviceOnMissingField(JsonNode day) {
        String rollups = day.path("rollups")
                .valueStream()
                .map(rollup -> "--key " + String.join(",", fields(rollup)))
                .collect(Collectors.joining(" or "));
        return ". Give a field as FIELD=VALUE, or name its column with --field."
                + (rollups.isEmpty() ? "" : " Or read a rollup: " + rollups + ".");
    }
}
