package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.estimate.Ratio;
import hushcount.server.read.figure.Gap;
import hushcount.server.read.release.Counted;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides the answers to two look-ups of the same time, unless one has a {@link Gap}. */
public final class RatioRow {
    private static final List<Column> COLUMNS = List.of(
            RowLayout.MINUTE,
            new Column("ratio", Column.Type.REAL),
            new Column("ratio_low", Column.Type.REAL),
            new Column("ratio_high", Column.Type.REAL),
            new Column("numerator", Column.Type.INTEGER),
            new Column("denominator", Column.Type.INTEGER),
            new Column("withheld", Column.Type.TEXT),
            new Column("delayed", Column.Type.FLAG),
            new Column("incomplete", Column.Type.FLAG));

    /** The change of a look-up's one row or, if it has none, its total. */
    private record Side(Optional<Ratio.Term> estimate, Set<Gap> gaps) {
        static Side of(Table table) {
            Map<String, @Nullable Object> row = cellsOf(table);
            String prefix = row.containsKey("change") ? "change_" : "";
            Optional<Ratio.Term> estimate = table.counted() == Counted.EVENTS
                            && row.get(prefix + "estimate") instanceof Long value
                            && row.get(prefix + "estimate_low") instanceof Long low
                            && row.get(prefix + "estimate_high") instanceof Long high
                    ? Optional.of(new Ratio.Term(value, low, high))
                    : Optional.empty();
            Set<Gap> gaps = EnumSet.noneOf(Gap.class);
            for (Gap gap : Gap.values()) {
                boolean has = switch (gap) {
                    case HIDDEN_KEYS -> Objects.equals(row.get("listed_only"), true);
                    case UNMEASURED_CAPS -> estimate.isEmpty();
                    case INCIDENT -> Objects.equals(row.get(prefix + "incomplete"), true);
                    case DELAY -> Objects.equals(row.get("delayed"), true);
                    case MISSING_MINUTES -> row.get("missing_minutes") instanceof Long minutes && minutes > 0;
                };
                if (has) {
                    gaps.add(gap);
                }
            }
            return new Side(estimate, gaps);
        }

        Optional<String> flawAs(String name) {
            return gaps.stream().findFirst().map(gap -> gap.explainedFor(name));
        }
    }

    private RatioRow() {}

    /**
     * Each table has one row.
     *
     * @param ofOneSource false if one figure is a rollup's, and the other a sum of tracks, which need not be the same tracks
     */
    public static Table of(int minute, Table numerator, Table denominator, boolean ofOneSource) {
        Side above = Side.of(numerator);
        Side below = Side.of(denominator);
        Optional<String> flaw;
        if (numerator.counted() != Counted.EVENTS || denominator.counted() != Counted.EVENTS) {
            flaw = Optional.of(
                    "Nothing measures how many listeners the caps leave out, so counts of listeners have no ratio.");
        } else if (!ofOneSource) {
            flaw = Optional.of(
                    "One figure is a rollup's and the other a sum of tracks, so they may be of other tracks.");
        } else {
            flaw = above.flawAs("numerator").or(() -> below.flawAs("denominator"));
        }
        Optional<Ratio> ratio = flaw.isPresent()
                ? Optional.empty()
                : Ratio.of(above.estimate.orElseThrow(), below.estimate.orElseThrow());
        @Nullable
        Object[] cells = {
            minute,
            ratio.map(Ratio::value).orElse(null),
            ratio.map(Ratio::low).orElse(null),
            ratio.map(Ratio::high).orElse(null),
            above.estimate.map(Ratio.Term::value).orElse(null),
            below.estimate.map(Ratio.Term::value).orElse(null),
            ratio.isPresent() ? null : flaw.orElse("The denominator cannot be told from zero."),
            above.gaps.contains(Gap.DELAY) || below.gaps.contains(Gap.DELAY),
            above.gaps.contains(Gap.INCIDENT) || below.gaps.contains(Gap.INCIDENT)
        };
        return new Table(Map.of(), COLUMNS, Stream.<@Nullable Object[]>of(cells), Counted.EVENTS);
    }

    private static Map<String, @Nullable Object> cellsOf(Table table) {
        @Nullable Object[] row = table.rows().findFirst().orElseThrow();
        Map<String, @Nullable Object> byName = new HashMap<>();
        for (int column = 0; column < row.length; column++) {
            byName.put(table.columns().get(column).name(), row[column]);
        }
        return byName;
    }
}
