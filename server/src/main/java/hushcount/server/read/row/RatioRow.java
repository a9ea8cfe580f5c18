package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.estimate.Ratio;
import hushcount.server.read.release.Counted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the answers to two look-ups of the same time. It divides estimates only, since the caps may refuse more of one count than of another. */
public final class RatioRow {
    /** Marks that a ratio has if either of its figures has. */
    private static final List<String> MARKS = List.of("delayed", "incomplete");

    private static final List<Column> COLUMNS = List.of(
            RowLayout.MINUTE,
            new Column("ratio", Column.Type.REAL),
            new Column("ratio_low", Column.Type.REAL),
            new Column("ratio_high", Column.Type.REAL),
            new Column("numerator", Column.Type.INTEGER),
            new Column("denominator", Column.Type.INTEGER),
            new Column("withheld", Column.Type.TEXT));

    private RatioRow() {}

    /** Each table has one row. If those have a change, it is the changes that are divided. */
    public static Table of(int minute, Table numerator, Table denominator) {
        Map<String, @Nullable Object> top = cellsOf(numerator);
        Map<String, @Nullable Object> bottom = cellsOf(denominator);
        boolean ofEvents = numerator.counted() == Counted.EVENTS && denominator.counted() == Counted.EVENTS;
        Optional<Ratio.Term> above = termOf(top).filter(_ -> ofEvents);
        Optional<Ratio.Term> below = termOf(bottom).filter(_ -> ofEvents);
        Optional<Ratio> ratio = above.flatMap(one -> below.flatMap(other -> Ratio.of(one, other)));
        String withheld;
        if (!ofEvents) {
            withheld = "Nothing measures how many listeners the caps leave out, so counts of listeners have no ratio.";
        } else if (above.isEmpty() || below.isEmpty()) {
            withheld = "The %s has no estimate, so what the caps refused of it is not known."
                    .formatted(above.isEmpty() ? "numerator" : "denominator");
        } else {
            withheld = ratio.isEmpty() ? "The denominator cannot be told from zero." : null;
        }
        List<Column> columns = new ArrayList<>(COLUMNS);
        @Nullable
        Object[] cells = {
            minute,
            ratio.map(Ratio::value).orElse(null),
            ratio.map(Ratio::low).orElse(null),
            ratio.map(Ratio::high).orElse(null),
            above.map(Ratio.Term::value).orElse(null),
            below.map(Ratio.Term::value).orElse(null),
            withheld
        };
        for (String mark : MARKS) {
            columns.add(new Column(mark, Column.Type.FLAG));
            cells = Table.atEnd(cells, Objects.equals(top.get(mark), true) || Objects.equals(bottom.get(mark), true));
        }
        return new Table(Map.of(), columns, Stream.<@Nullable Object[]>of(cells), Counted.EVENTS);
    }

    private static Map<String, @Nullable Object> cellsOf(Table table) {
        @Nullable Object[] row = table.rows().findFirst().orElseThrow();
        Map<String, @Nullable Object> byName = new HashMap<>();
        for (int column = 0; column < row.length; column++) {
            byName.put(table.columns().get(column).name(), row[column]);
        }
        return byName;
    }

    private static Optional<Ratio.Term> termOf(Map<String, @Nullable Object> row) {
        String name = row.containsKey("change") ? "change_estimate" : "estimate";
        return row.get(name) instanceof Long value
                        && row.get(name + "_low") instanceof Long low
                        && row.get(name + "_high") instanceof Long high
                ? Optional.of(new Ratio.Term(value, low, high))
                : Optional.empty();
    }
}
