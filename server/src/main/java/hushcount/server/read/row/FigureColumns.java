package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.estimate.Estimate;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.release.Coverage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The run of columns that every row has, for a key or for a sum: its running total, and any change with its period. */
public final class FigureColumns {
    private static final List<Column> COUNT = countColumns("count", "");
    private static final List<Column> ESTIMATE = estimateColumns("");
    private static final List<Column> CHANGE = countColumns("change", "change_");
    private static final Column CHANGE_LOW = new Column("change_low", Column.Type.INTEGER);
    private static final List<Column> CHANGE_ESTIMATE = estimateColumns("change_");
    private static final List<Column> COVERAGE =
            List.of(new Column("change_since", Column.Type.MINUTE), new Column("missing_minutes", Column.Type.INTEGER));

    /** Movers have them too. */
    public static final List<Column> DELAY =
            List.of(new Column("delayed", Column.Type.FLAG), new Column("delayed_as_of", Column.Type.MINUTE));

    static final List<Column> ALL = Stream.of(
                    COUNT,
                    ESTIMATE,
                    CHANGE,
                    CHANGE_ESTIMATE,
                    COVERAGE,
                    DELAY,
                    WatchCoverage.COLUMNS,
                    List.of(IncidentMarks.TOTAL, IncidentMarks.CHANGE))
            .flatMap(List::stream)
            .toList();

    private final boolean estimates;
    private final boolean changes;
    private final boolean delays;
    private final boolean watched;
    private final boolean incidents;
    private final boolean listedOnly;
    private boolean errorParts;
    private final List<Column> columns = new ArrayList<>(COUNT);

    /**
     * @param delays whether a day that is read measures them. Earlier days keep the columns that they were published with.
     * @param listedOnly whether a sum may leave out unlisted keys, so that every sum says if it does
     */
    FigureColumns(
            boolean estimates,
            boolean changes,
            boolean delays,
            boolean watched,
            boolean incidents,
            boolean listedOnly) {
        this.listedOnly = listedOnly;
        this.estimates = estimates;
        this.changes = changes;
        this.delays = delays;
        this.watched = watched;
        this.incidents = incidents;
        columns.addAll(estimates ? ESTIMATE : List.of());
        if (changes) {
            columns.addAll(CHANGE);
            columns.addAll(estimates ? CHANGE_ESTIMATE : List.of());
            columns.addAll(COVERAGE);
            columns.addAll(delays ? DELAY : List.of());
        }
        columns.addAll(watched ? WatchCoverage.COLUMNS : List.of());
        columns.addAll(incidents ? List.of(IncidentMarks.TOTAL) : List.of());
        columns.addAll(incidents && changes ? List.of(IncidentMarks.CHANGE) : List.of());
    }

    /** The columns that either has. */
    public FigureColumns with(FigureColumns other) {
        return new FigureColumns(
                estimates || other.estimates,
                changes || other.changes,
                delays || other.delays,
                watched || other.watched,
                incidents || other.incidents,
                listedOnly || other.listedOnly);
    }

    /** For sums that may leave out unlisted keys even where every key can be looked up. */
    public FigureColumns withListedOnly() {
        return new FigureColumns(estimates, changes, delays, watched, incidents, true);
    }

    /** For sums with a change, which then end with its {@link ErrorParts}. They have every mark, so that one query fits all files. */
    public FigureColumns withErrorParts() {
        FigureColumns longer = new FigureColumns(estimates, changes, true, watched, true, true);
        longer.errorParts = true;
        longer.columns.addAll(ErrorParts.COLUMNS);
        return longer;
    }

    /** Whether a row may be of the watch list, so that all have its {@link WatchCoverage}. */
    public boolean hasWatch() {
        return watched;
    }

    void putWatch(@Nullable Object[] cells, int first, WatchCoverage watch) {
        watch.put(cells, first + columns.indexOf(WatchCoverage.COLUMNS.getFirst()));
        int low = first + columns.indexOf(CHANGE_LOW);
        if (changes && watch.mayCountTwice() && cells[low] instanceof Long ofSum) {
            // At worst, every listener is in both days' counts.
            cells[low] = Math.min(ofSum, Math.ceilDiv(ofSum, 2));
        }
    }

    void putIncomplete(@Nullable Object[] cells, int first, boolean total, boolean change) {
        if (incidents) {
            int at = first + columns.indexOf(IncidentMarks.TOTAL);
            cells[at] = total;
            if (changes) {
                cells[at + 1] = change;
            }
        }
    }

    public boolean hasEstimates() {
        return estimates;
    }

    boolean hasListedOnly() {
        return listedOnly;
    }

    boolean hasErrorParts() {
        return errorParts;
    }

    private static List<Column> countColumns(String name, String prefix) {
        return List.of(
                new Column(name, Column.Type.INTEGER),
                new Column(prefix + "stddev", Column.Type.REAL),
                new Column(prefix + "low", Column.Type.INTEGER),
                new Column(prefix + "high", Column.Type.INTEGER));
    }

    private static List<Column> estimateColumns(String prefix) {
        return List.of(
                new Column(prefix + "estimate", Column.Type.INTEGER),
                new Column(prefix + "estimate_low", Column.Type.INTEGER),
                new Column(prefix + "estimate_high", Column.Type.INTEGER),
                new Column(prefix + "refused_percent", Column.Type.INTEGER),
                new Column(prefix + "saturated", Column.Type.FLAG));
    }

    public List<Column> columns() {
        return columns;
    }

    /** @param coverage null for a row without a change */
    void put(
            @Nullable Object[] cells,
            int first,
            @Nullable Figure total,
            @Nullable Figure change,
            boolean delayed,
            @Nullable Coverage coverage) {
        int next = put(cells, first, total);
        if (coverage != null) {
            next = put(cells, next, change);
            cells[next] = coverage.since();
            cells[next + 1] = (long) coverage.missingMinutes();
            if (delays && coverage.delaysAsOf() != null) {
                cells[next + 2] = delayed;
                cells[next + 3] = coverage.delaysAsOf();
            }
        }
    }

    /** Returns the position after the figure's. */
    private int put(@Nullable Object[] cells, int first, @Nullable Figure figure) {
        int ofEstimate = first + COUNT.size();
        if (figure != null) {
            cells[first] = figure.count().count();
            cells[first + 1] = figure.count().stddev();
            cells[first + 2] = figure.count().low();
            cells[first + 3] = figure.count().high();
            Estimate estimate = figure.estimate();
            if (estimates && estimate != null) {
                cells[ofEstimate] = estimate.withheld() ? null : estimate.value();
                cells[ofEstimate + 1] = estimate.low(figure.count());
                cells[ofEstimate + 2] = estimate.saturated() ? null : estimate.high();
                cells[ofEstimate + 3] = estimate.withheld() ? null : estimate.refusedPercent();
                cells[ofEstimate + 4] = estimate.saturated();
            }
        }
        return ofEstimate + (estimates ? ESTIMATE.size() : 0);
    }
}
