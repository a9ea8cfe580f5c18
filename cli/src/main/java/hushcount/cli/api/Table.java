package hushcount.cli.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Aligned columns for a terminal. Columns that are mostly numbers are set to the right. */
public final class Table {
    private static final Pattern STEERING = Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");
    private static final Pattern NUMBER = Pattern.compile("[-+±]?[0-9,.]*%?");

    private final List<List<String>> rows = new ArrayList<>();

    public Table(List<String> header) {
        add(header.toArray());
    }

    /** A row for each object of an array that is not empty. */
    public static Table of(JsonNode objects) {
        List<String> columns = objects.valueStream()
                .flatMap(object -> object.propertyNames().stream())
                .distinct()
                .toList();
        Table table = new Table(columns);
        objects.forEach(object -> table.add(
                columns.stream().map(column -> cell(object.path(column))).toArray()));
        return table;
    }

    private static String cell(JsonNode value) {
        if (value.isNumber()) {
            return value.isIntegralNumber()
                    ? String.format(Locale.ROOT, "%,d", value.numberValue())
                    : String.format(Locale.ROOT, "%,.1f", value.doubleValue());
        }
        return value.isNull() ? "" : value.asString("");
    }

    public void add(Object... cells) {
        rows.add(Arrays.stream(cells).map(cell -> printable(cell.toString())).toList());
    }

    /** Text from events must not steer the terminal. */
    public static String printable(String text) {
        return STEERING.matcher(text).replaceAll("\uFFFD");
    }

    @Override
    public String toString() {
        List<String> formats = IntStream.range(0, rows.getFirst().size())
                .mapToObj(this::format)
                .toList();
        String line = String.join("  ", formats);
        return String.join(
                "\n",
                rows.stream()
                        .map(row -> line.formatted(row.toArray()).stripTrailing())
                        .toList());
    }

    private String format(int column) {
        List<String> cells = rows.stream().map(row -> row.get(column)).toList();
        int width = cells.stream().mapToInt(String::length).reduce(1, Math::max);
        long numbers = cells.stream().skip(1).filter(NUMBER.asMatchPredicate()).count();
        return "%" + (5 * numbers >= 4L * (cells.size() - 1) ? "" : "-") + width + "s";
    }
}
