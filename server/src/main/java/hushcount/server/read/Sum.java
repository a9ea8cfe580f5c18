package hushcount.server.read;

import hushcount.formats.output.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A row that adds up distinct keys. A key whose count or change is null adds nothing to it. */
final class Sum {
    private final FigureColumns figures;
    private final Stop stop;
    private final FigureSum totals = new FigureSum();
    private final FigureSum changes = new FigureSum();

    Sum(FigureColumns figures, Stop stop) {
        this.figures = figures;
        this.stop = stop;
    }

    void add(Reading reading) {
        totals.add(reading.total());
        changes.add(reading.change());
    }

    /** What it is ranked by: its change if it has one, or else its count. */
    long size() {
        return (stop.period() == null ? totals : changes).total(0).count().count();
    }

    static List<Column> columns(FigureColumns figures, List<String> labels) {
        List<Column> columns =
                new ArrayList<>(labels.stream().map(RowLayout::fieldColumn).toList());
        columns.addAll(figures.columns());
        columns.add(RowLayout.KEYS);
        return columns;
    }

    @Nullable
    Object[] cells(List<String> labels) {
        @Nullable
        Object[] cells =
                labels.toArray(new Object[labels.size() + figures.columns().size() + 1]);
        figures.put(
                cells,
                labels.size(),
                totals.total(totals.figures()),
                changes.total(changes.figures() * stop.values()),
                stop.coverage());
        cells[cells.length - 1] = totals.figures();
        return cells;
    }

    Map<String, @Nullable Object> members() {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        @Nullable Object[] cells = cells(List.of());
        columns(figures, List.of()).forEach(column -> members.put(column.name(), column.inJson(cells[members.size()])));
        return members;
    }
}
