package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Changes;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.FigureSum;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A row that adds up distinct keys. It leaves out those without a count, and says so. It has no change if a key lacks one, and
 * no figures if it leaves out all.
 */
public final class Sum {
    /** With its place in a map. */
    public static final int HEAP_BYTES = 480;

    private final FigureColumns figures;
    private final Stop stop;
    private final Release shown;
    private final Editions editions;
    private final IncidentMarks marks;
    private final FigureSum totals = new FigureSum();
    private Changes changes;
    private boolean hasKeys;
    private boolean leavesOutKeys;
    private boolean hidesTotal;
    private boolean totalIsIncomplete;
    private boolean changeIsIncomplete;
    private WatchCoverage watch = WatchCoverage.NONE;

    /** The keys are in the encoding of the day of {@code shown}. */
    public Sum(FigureColumns figures, Stop stop, Release shown, Editions editions) {
        this.editions = editions;
        this.shown = shown;
        this.figures = figures;
        this.stop = stop;
        changes = new Changes(stop);
        marks = IncidentMarks.at(stop, shown, editions);
    }

    public void add(Reading reading) {
        totals.add(reading.total());
        leavesOutKeys |= reading.total() == null;
        changes.add(reading);
        if (figures.hasWatch()) {
            WatchCoverage own = WatchCoverage.of(reading.key(), shown, stop, editions);
            watch = hasKeys ? watch.with(own) : own;
        }
        totalIsIncomplete = totalIsIncomplete || marks.marksTotalOf(reading);
        changeIsIncomplete = changeIsIncomplete || marks.marksChangeOf(reading);
        hasKeys = true;
    }

    public void replace(Changes readApart) {
        changes = readApart;
    }

    /** Says that it stands for more keys than it was given. */
    public void leaveOutUnlistedKeys() {
        leavesOutKeys = true;
    }

    public void hideTotal() {
        hidesTotal = true;
    }

    public void hideChange() {
        changes.addUnknown();
    }

    /** How many counts it holds. */
    public long keys() {
        return totals.figures();
    }

    /** What it is ranked by: its keys' rises if it has a period, or else its count. */
    public long size() {
        return stop.period() == null ? totals.total(0).count().count() : changes.rise();
    }

    public static List<Column> columns(FigureColumns figures, List<String> labels) {
        List<Column> columns =
                new ArrayList<>(labels.stream().map(RowLayout::fieldColumn).toList());
        columns.addAll(figures.columns());
        columns.add(RowLayout.KEYS);
        columns.addAll(figures.hasListedOnly() ? List.of(RowLayout.LISTED_ONLY) : List.of());
        return columns;
    }

    public @Nullable Object[] cells(List<String> labels) {
        @Nullable
        Object[] cells =
                labels.toArray(new Object[labels.size() + figures.columns().size() + 1]);
        boolean isHidden = hasKeys && totals.figures() == 0;
        Figure change = isHidden ? null : changes.figure();
        figures.put(
                cells,
                labels.size(),
                isHidden || hidesTotal ? null : totals.total(totals.figures()),
                change,
                changes.delayed(),
                stop.coverage());
        if (figures.hasWatch()) {
            figures.putWatch(cells, labels.size(), watch);
        }
        figures.putIncomplete(cells, labels.size(), totalIsIncomplete, changeIsIncomplete || changes.lacksBacklog());
        if (figures.hasErrorParts() && change != null) {
            ErrorParts.put(cells, cells.length - 1 - ErrorParts.COLUMNS.size(), change, changes.roundings());
        }
        cells[cells.length - 1] = keys();
        return figures.hasListedOnly() ? Table.atEnd(cells, leavesOutKeys || changes.leavesOutKeys()) : cells;
    }

    public Map<String, @Nullable Object> members() {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        @Nullable Object[] cells = cells(List.of());
        columns(figures, List.of()).forEach(column -> members.put(column.name(), column.inJson(cells[members.size()])));
        return members;
    }
}
