package hushcount.server.read;

import hushcount.privacy.Interval;
import hushcount.server.read.format.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds up distinct keys, whose noises are independent. A key whose count or change is null adds nothing to it. */
final class Sum {
    private static final class Total {
        long sum;
        double variance;
        long rows;

        void add(@Nullable Interval row) {
            if (row != null) {
                sum += row.count();
                variance += row.stddev() * row.stddev();
                rows++;
            }
        }
    }

    private final @Nullable Coverage coverage;
    private final int roundingsOfChange;
    private final boolean withEstimate;
    private final Total counts = new Total();
    private final Total changes = new Total();
    private long estimate;

    /** @param roundingsOfChange how many published counts go into one key's change; 0 if none is asked for */
    Sum(@Nullable Coverage coverage, int roundingsOfChange, boolean withEstimate) {
        this.coverage = coverage;
        this.withEstimate = withEstimate;
        this.roundingsOfChange = roundingsOfChange;
    }

    void add(Reading reading) {
        counts.add(reading.count());
        changes.add(reading.change());
        estimate += Objects.requireNonNullElse(reading.estimate(), 0L);
    }

    List<Column> columns(List<String> labels) {
        List<Column> columns =
                new ArrayList<>(labels.stream().map(RowLayout::fieldColumn).toList());
        columns.addAll(RowLayout.COUNT);
        columns.addAll(withEstimate ? List.of(RowLayout.ESTIMATE) : List.of());
        columns.addAll(roundingsOfChange > 0 ? RowLayout.CHANGE : List.of());
        columns.addAll(coverage != null ? RowLayout.COVERAGE : List.of());
        columns.add(RowLayout.KEYS);
        return columns;
    }

    @Nullable
    Object[] cells(List<String> labels) {
        int estimateColumn = labels.size() + RowLayout.COUNT.size();
        int changeColumn = estimateColumn + (withEstimate ? 1 : 0);
        int coverageColumn = changeColumn + (roundingsOfChange > 0 ? RowLayout.CHANGE.size() : 0);
        int keysColumn = coverageColumn + (coverage != null ? RowLayout.COVERAGE.size() : 0);
        @Nullable Object[] cells = labels.toArray(new Object[keysColumn + 1]);
        RowLayout.putInterval(cells, labels.size(), Interval.ofSum(counts.sum, counts.variance, counts.rows));
        if (withEstimate) {
            cells[estimateColumn] = estimate;
        }
        if (roundingsOfChange > 0) {
            RowLayout.putInterval(
                    cells,
                    changeColumn,
                    Interval.ofSum(changes.sum, changes.variance, changes.rows * roundingsOfChange));
        }
        RowLayout.putCoverage(cells, coverageColumn, coverage);
        cells[keysColumn] = counts.rows;
        return cells;
    }

    Map<String, @Nullable Object> members() {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        @Nullable Object[] cells = cells(List.of());
        columns(List.of()).forEach(column -> members.put(column.name(), column.inJson(cells[members.size()])));
        return members;
    }
}
