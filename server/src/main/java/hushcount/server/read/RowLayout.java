package hushcount.server.read;

import hushcount.privacy.Interval;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Parameters;
import hushcount.server.read.format.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one place where a reading becomes a row. */
final class RowLayout {
    /** Columns that only some answers have. */
    enum Extra {
        MINUTE,
        LISTED,
        CHANGE
    }

    static final List<Column> COUNT = intervalColumns("count", "");
    static final List<Column> CHANGE = intervalColumns("change", "change_");
    static final List<Column> COVERAGE =
            List.of(new Column("change_since", Column.Type.MINUTE), new Column("missing_minutes", Column.Type.INTEGER));
    static final Column KEYS = new Column("keys", Column.Type.INTEGER);
    static final Column ESTIMATE = new Column("estimate", Column.Type.INTEGER);
    private static final Column MINUTE = new Column("minute", Column.Type.MINUTE);
    private static final Column LISTED = new Column("listed", Column.Type.FLAG);
    private static final List<String> OWN_NAMES = Stream.of(
                    COUNT, CHANGE, COVERAGE, List.of(KEYS, ESTIMATE, MINUTE, LISTED))
            .flatMap(List::stream)
            .map(Column::name)
            .toList();

    private final List<Column> columns = new ArrayList<>();
    private final int[][] fieldColumns;
    private final int minuteColumn;
    private final int countColumn;
    private final int estimateColumn;
    private final int changeColumn;
    private final int coverageColumn;
    private final int listedColumn;

    /** @param keyIndexes the keys and rollups that rows may have */
    RowLayout(Parameters parameters, Set<Integer> keyIndexes, Set<Extra> extras) {
        minuteColumn = add(extras.contains(Extra.MINUTE), List.of(MINUTE));
        fieldColumns = new int[parameters.keys().size()][];
        keyIndexes.stream()
                .sorted()
                .forEach(index -> fieldColumns[index] = parameters.keys().get(index).fields().stream()
                        .map(RowLayout::fieldColumn)
                        .mapToInt(column ->
                                columns.contains(column) ? columns.indexOf(column) : add(true, List.of(column)))
                        .toArray());
        countColumn = add(true, COUNT);
        estimateColumn = add(parameters.estimation().enabled(), List.of(ESTIMATE));
        changeColumn = add(extras.contains(Extra.CHANGE), CHANGE);
        coverageColumn = add(extras.contains(Extra.CHANGE), COVERAGE);
        listedColumn = add(extras.contains(Extra.LISTED), List.of(LISTED));
    }

    /** The position of the first, or -1 if they are not wanted. */
    private int add(boolean wanted, List<Column> more) {
        return wanted && columns.addAll(more) ? columns.size() - more.size() : -1;
    }

    /** A key field called {@code count}, say, must not pass for the count, nor {@code key_count} for that field. */
    static Column fieldColumn(String field) {
        return new Column(
                OWN_NAMES.contains(field.replaceFirst("^(key_)+", "")) ? "key_" + field : field, Column.Type.TEXT);
    }

    private static List<Column> intervalColumns(String name, String prefix) {
        return List.of(
                new Column(name, Column.Type.INTEGER),
                new Column(prefix + "stddev", Column.Type.REAL),
                new Column(prefix + "low", Column.Type.INTEGER),
                new Column(prefix + "high", Column.Type.INTEGER));
    }

    static void putInterval(@Nullable Object[] cells, int at, @Nullable Interval interval) {
        if (at >= 0 && interval != null) {
            cells[at] = interval.count();
            cells[at + 1] = interval.stddev();
            cells[at + 2] = interval.low();
            cells[at + 3] = interval.high();
        }
    }

    static void putCoverage(@Nullable Object[] cells, int at, @Nullable Coverage coverage) {
        if (coverage != null) {
            cells[at] = coverage.since();
            cells[at + 1] = (long) coverage.missingMinutes();
        }
    }

    Table table(Map<String, ?> summary, Stream<Reading> readings) {
        return new Table(summary, columns, readings.map(this::cells));
    }

    private @Nullable Object[] cells(Reading reading) {
        @Nullable Object[] cells = new Object[columns.size()];
        int[] places = fieldColumns[KeyCodec.keyIndex(reading.key(), 0)];
        List<String> values = KeyCodec.decode(reading.key());
        for (int field = 0; field < places.length; field++) {
            cells[places[field]] = values.get(field);
        }
        putInterval(cells, countColumn, reading.count());
        putInterval(cells, changeColumn, reading.change());
        putCoverage(cells, coverageColumn, reading.coverage());
        if (estimateColumn >= 0) {
            cells[estimateColumn] = reading.estimate();
        }
        if (minuteColumn >= 0) {
            cells[minuteColumn] = reading.minute();
        }
        if (listedColumn >= 0) {
            cells[listedColumn] = reading.listed();
        }
        return cells;
    }
}
