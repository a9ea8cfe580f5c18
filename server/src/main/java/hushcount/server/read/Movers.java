package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.privacy.Interval;
import hushcount.privacy.KeyCodec;
import hushcount.server.admin.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two periods for many keys or groups. Among thousands, hundreds would pass a test of their own by chance, so
 * those that moved are chosen by the procedure of Benjamini and Hochberg.
 */
final class Movers {
    static final List<Column> COLUMNS = List.of(
            new Column("movement", Column.Type.INTEGER),
            new Column("movement_low", Column.Type.INTEGER),
            new Column("movement_high", Column.Type.INTEGER),
            new Column("moved", Column.Type.FLAG),
            new Column("period_events", Column.Type.INTEGER),
            new Column("earlier_events", Column.Type.INTEGER),
            new Column("change_since", Column.Type.MINUTE),
            new Column("minute", Column.Type.MINUTE),
            new Column("earlier_minute", Column.Type.MINUTE));

    /** Of those that are said to have moved, at most this share is expected not to have. */
    private static final double FALSE_DISCOVERY_RATE = 0.05;

    /** @param movement null if no key of it has counts in both periods */
    private record Mover(
            List<@Nullable String> labels, @Nullable Movement movement, double pValue) {}

    private record Sums(FigureSum earlier, FigureSum later) {}

    private final Period earlier;
    private final Period later;
    private final int since;

    Movers(Period earlier, Period later) {
        for (Period period : List.of(earlier, later)) {
            if (period.coverage().missingMinutes() > 0) {
                throw new Refusal(
                        404,
                        "The period up to %s has %d minutes without a release, so it cannot be compared. Choose shorter or other periods."
                                .formatted(
                                        Minutes.format(period.end().minute()),
                                        period.coverage().missingMinutes()));
            }
        }
        Period.requireSameKeys(earlier.end(), later.end());
        this.earlier = earlier;
        this.later = later;
        since = later.coverage().since();
    }

    List<Stop> stops() {
        return List.of(new Stop(earlier), new Stop(later));
    }

    /** Those that moved come first, and the larger movements first among them and among the rest. */
    Table rank(Readings readings, KeyList keys, @Nullable List<String> groupBy) {
        List<String> labels = groupBy != null ? groupBy : fieldsOf(readings);
        Map<List<@Nullable String>, Sums> sums = new LinkedHashMap<>();
        for (int key = 0; key < readings.keys(); key++) {
            Figure before = readings.at(new Stop(earlier), key).change();
            Figure after = readings.at(new Stop(later), key).change();
            List<? extends List<? extends @Nullable String>> groups = groupBy != null
                    ? keys.groupsOf(key)
                    : List.of(valuesOf(keys.encoded().get(key), labels));
            for (List<? extends @Nullable String> group : groups) {
                Sums sum =
                        sums.computeIfAbsent(new ArrayList<>(group), _ -> new Sums(new FigureSum(), new FigureSum()));
                if (before != null && after != null) {
                    sum.earlier.add(before);
                    sum.later.add(after);
                }
            }
        }
        double correlation = correlation();
        List<Mover> movers = sums.entrySet().stream()
                .map(entry -> mover(entry.getKey(), entry.getValue(), correlation))
                .toList();
        double cut = largestPValueOfAMover(
                movers.stream().mapToDouble(Mover::pValue).sorted().toArray());
        return new Table(
                Map.of("minute", Minutes.format(later.end().minute())),
                Stream.concat(labels.stream().map(RowLayout::fieldColumn), COLUMNS.stream())
                        .toList(),
                movers.stream()
                        .sorted(Comparator.<Mover, Boolean>comparing(mover -> mover.pValue > cut)
                                .thenComparingLong(
                                        mover -> mover.movement == null ? 1 : -Math.abs(mover.movement.size())))
                        .map(mover -> cells(mover, mover.pValue <= cut)),
                readings.layout().counted());
    }

    private static Mover mover(List<@Nullable String> labels, Sums sums, double correlation) {
        if (sums.later.figures() == 0) {
            return new Mover(labels, null, 1);
        }
        Movement movement = Movement.between(sums.earlier.total(0), sums.later.total(0), correlation);
        return new Mover(labels, movement, movement.pValue());
    }

    private static double largestPValueOfAMover(double[] sorted) {
        for (int rank = sorted.length; rank > 0; rank--) {
            if (sorted[rank - 1] <= FALSE_DISCOVERY_RATE * rank / sorted.length) {
                return sorted[rank - 1];
            }
        }
        return -1;
    }

    /** Periods that meet in one day share that day's noise. */
    private double correlation() {
        double shared = earlier.spans().getLast().covariance(later.spans().getFirst());
        return shared / Math.sqrt(variance(earlier) * variance(later));
    }

    private static double variance(Period period) {
        return period.spans().stream()
                .mapToDouble(span -> span.covariance(span))
                .sum();
    }

    private List<String> fieldsOf(Readings readings) {
        return readings.keyIndexes().stream()
                .sorted()
                .flatMap(index -> later.end().keyFields().get(index).stream())
                .distinct()
                .toList();
    }

    private List<@Nullable String> valuesOf(byte[] key, List<String> labels) {
        List<String> fields =
                later.end().parameters().keys().get(KeyCodec.keyIndex(key, 0)).fields();
        List<String> values = KeyCodec.decode(key);
        List<@Nullable String> placed = new ArrayList<>();
        labels.forEach(label -> placed.add(fields.contains(label) ? values.get(fields.indexOf(label)) : null));
        return placed;
    }

    private @Nullable Object[] cells(Mover mover, boolean moved) {
        int at = mover.labels.size();
        @Nullable Object[] cells = mover.labels.toArray(new Object[at + COLUMNS.size()]);
        Movement movement = mover.movement;
        if (movement != null) {
            cells[at] = movement.size();
            if (Double.isFinite(movement.stddev())) {
                Interval interval = Interval.ofRow(movement.size(), movement.stddev());
                cells[at + 1] = interval.low();
                cells[at + 2] = interval.high();
                cells[at + 3] = moved;
            }
            cells[at + 4] = movement.later();
            cells[at + 5] = movement.earlier();
        }
        cells[at + 6] = since;
        cells[at + 7] = later.end().minute();
        cells[at + 8] = earlier.end().minute();
        return cells;
    }
}
