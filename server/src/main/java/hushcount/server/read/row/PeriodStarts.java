package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.server.read.release.Timeline;
import java.util.stream.Stream;

/** Names a series' periods in local time, since a day in New York ends on the next date in UTC. */
public final class PeriodStarts {
    private static final Column COLUMN = new Column("period_start", Column.Type.TEXT);

    private PeriodStarts() {}

    /** In front of each row. A series in UTC stays as it is, and so does one that has a field of that name. */
    public static Table addTo(Table series, Timeline timeline) {
        if (!timeline.hasLocalPeriods() || series.columns().contains(COLUMN)) {
            return series;
        }
        int minute = series.columns().indexOf(RowLayout.MINUTE);
        return new Table(
                series.summary(),
                Stream.concat(Stream.of(COLUMN), series.columns().stream()).toList(),
                series.rows().map(cells -> Table.inFront(timeline.localStartOf((Integer) cells[minute]), cells)),
                series.counted());
    }
}
