package hushcount.server.read.lookup;

import hushcount.formats.Minutes;
import hushcount.formats.output.Column;
import hushcount.server.admin.Refusal;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.FigureSum;
import hushcount.server.read.figure.Gap;
import hushcount.server.read.figure.Movement;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.keys.Group;
import hushcount.server.read.keys.KeyList;
import hushcount.server.read.keys.SharedEvents;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Period;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.FigureColumns;
import hushcount.server.read.row.IncidentMarks;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.Table;
import hushcount.server.read.row.WatchCoverage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two periods for many keys or groups. Among thousands, hundreds would pass a test of their own by chance, so
 * those that moved are chosen by the procedure of Benjamini and Hochberg.
 */
public final class Movers {

    /** Of those that are said to have moved, at most this share is expected not to have. */
    private static final double FALSE_DISCOVERY_RATE = 0.05;

    /** A row's movement, and its places in the lists that rank it. */
    public static final int HEAP_BYTES_PER_ROW = 100;

    /**
     * @param movement null if the periods' figures cannot be subtracted
     * @param gaps of either period
     * @param saturated whether an estimate is; null if a period lacks its figure, or nothing measured what the caps refused
     */
    private record Mover(
            Supplier<List<? extends @Nullable String>> labels,
            @Nullable Movement movement,
            Set<Gap> gaps,
            @Nullable Boolean saturated,
            @Nullable Watches watches) {
        /** A gap can explain a movement of any size. */
        double pValue() {
            return movement == null || !gaps.isEmpty() ? 1 : movement.pValue();
        }
    }

    /** How much of each period the watch list counted. */
    private record Watches(WatchCoverage earlier, WatchCoverage later) {
        static final List<Column> COLUMNS = Stream.concat(
                        WatchCoverage.COLUMNS.stream(), Stream.of(WatchCoverage.EARLIER_MINUTES))
                .toList();

        Watches with(Watches other) {
            return new Watches(earlier.with(other.earlier), later.with(other.later));
        }
    }

    /** Some keys' changes in both periods. */
    private final class Sums {
        final FigureSum earlier = new FigureSum();
        final FigureSum later = new FigureSum();
        final Set<Gap> gaps = EnumSet.noneOf(Gap.class);

        Sums(Readings readings, IntStream keys) {
            keys.forEach(key -> {
                add(earlier, readings.at(0, key), marks.getFirst());
                add(later, readings.at(1, key), marks.getLast());
            });
        }

        private void add(FigureSum sum, Reading reading, IncidentMarks incidents) {
            sum.add(reading.change());
            if (reading.change() == null) {
                gaps.add(Gap.HIDDEN_KEYS);
            }
            if (reading.delayed()) {
                gaps.add(Gap.DELAY);
            }
            if (incidents.marksChangeOf(reading)) {
                gaps.add(Gap.INCIDENT);
            }
        }
    }

    private final Period earlier;
    private final Period later;
    private final Editions editions;
    private final int since;
    /** None if neither period's days measure delays. */
    private final List<Column> delayColumns;
    /** None until the cluster has an incident, or a rollup is in doubt. */
    private final List<Column> incidentColumns;

    private final List<IncidentMarks> marks;

    public Movers(Period earlier, Period later, Editions editions) {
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
        this.earlier = earlier;
        this.later = later;
        this.editions = editions;
        since = later.coverage().since();
        delayColumns = delaysAsOf() >= 0 ? FigureColumns.DELAY : List.of();
        Set<Integer> everyKeyIndex =
                IntStream.range(0, later.end().keyFields().size()).boxed().collect(Collectors.toSet());
        incidentColumns = IncidentMarks.areShownBy(Stop.daysOf(stops()), later.end(), everyKeyIndex, editions)
                ? List.of(IncidentMarks.TOTAL)
                : List.of();
        marks = List.of(
                IncidentMarks.at(new Stop(earlier), later.end(), editions),
                IncidentMarks.at(new Stop(later), later.end(), editions));
    }

    public List<Stop> stops() {
        return List.of(new Stop(earlier), new Stop(later));
    }

    /** Those that moved come first, and the larger movements first among them and among the rest. */
    public Table rank(Readings readings, KeyList keys, @Nullable List<String> groupBy) {
        List<String> labels = groupBy != null ? groupBy : fieldsOf(readings);
        List<Column> watchColumns = readings.layout(editions).figures().hasWatch() ? Watches.COLUMNS : List.of();
        List<Mover> movers = groupBy != null ? ofGroups(readings, keys) : ofKeys(readings, keys, labels);
        double cut = largestPValueOfAMover(
                movers.stream().mapToDouble(Mover::pValue).sorted().toArray());
        return new Table(
                Map.of("minute", Minutes.format(later.end().minute())),
                Stream.of(
                                labels.stream().map(RowLayout::fieldColumn).toList(),
                                RowLayout.MOVEMENT,
                                delayColumns,
                                incidentColumns,
                                watchColumns)
                        .flatMap(List::stream)
                        .toList(),
                movers.stream()
                        .sorted(Comparator.<Mover, Boolean>comparing(mover -> mover.pValue() > cut)
                                .thenComparingLong(
                                        mover -> mover.movement == null ? 1 : -Math.abs(mover.movement.size())))
                        .map(mover -> cells(mover, mover.pValue() <= cut)),
                readings.layout(editions).counted());
    }

    private List<Mover> ofKeys(Readings readings, KeyList keys, List<String> fields) {
        double correlation = correlation(readings);
        RowLayout layout = readings.layout(editions);
        boolean watched = layout.figures().hasWatch();
        return IntStream.range(0, readings.keys())
                .mapToObj(key -> mover(
                        () -> valuesOf(keys.encoded().get(key), fields),
                        new Sums(readings, IntStream.of(key)),
                        layout,
                        correlation,
                        watched ? watchesOf(keys, IntStream.of(key)) : null))
                .toList();
    }

    private List<Mover> ofGroups(Readings readings, KeyList keys) {
        double correlation = correlation(readings);
        RowLayout layout = readings.layout(editions);
        boolean watched = layout.figures().hasWatch();
        SharedEvents shared = keys.sharedInGroups();
        List<Release> days = Stop.daysOf(stops());
        return IntStream.range(0, keys.groups().size())
                .mapToObj(position -> {
                    Group group = keys.groups().get(position);
                    Sums sums = new Sums(readings, group.keys());
                    Watches watches = watched ? watchesOf(keys, group.keys()) : null;
                    return days.stream().anyMatch(shared.daysOf(position))
                            ? new Mover(group::labels, null, sums.gaps, null, watches)
                            : mover(group::labels, sums, layout, correlation, watches);
                })
                .toList();
    }

    private Watches watchesOf(KeyList keys, IntStream positions) {
        return positions
                .mapToObj(keys.encoded()::get)
                .map(key -> new Watches(
                        WatchCoverage.of(key, later.end(), new Stop(earlier), editions),
                        WatchCoverage.of(key, later.end(), new Stop(later), editions)))
                .reduce(Watches::with)
                .orElseThrow();
    }

    private static Mover mover(
            Supplier<List<? extends @Nullable String>> labels,
            Sums sums,
            RowLayout layout,
            double correlation,
            @Nullable Watches watches) {
        if (sums.gaps.contains(Gap.HIDDEN_KEYS)) {
            return new Mover(labels, null, sums.gaps, null, watches);
        }
        Figure before = sums.earlier.total(0);
        Figure after = sums.later.total(0);
        boolean ofListeners = layout.counted() == Counted.LISTENERS;
        // The estimate beside a count of listeners is of events. With estimates turned off, every figure is of the
        // events that the
        // caps let through.
        if (ofListeners || !layout.figures().hasEstimates()) {
            Movement ofCounts = Movement.ofCounts(before.count(), after.count(), correlation);
            return new Mover(labels, ofCounts, sums.gaps, ofListeners ? false : null, watches);
        }
        if (before.estimate() == null || after.estimate() == null) {
            return new Mover(labels, null, sums.gaps, null, watches);
        }
        boolean saturated = before.estimate().saturated() || after.estimate().saturated();
        return new Mover(
                labels,
                saturated ? null : Movement.ofEstimates(before, after, correlation),
                sums.gaps,
                saturated,
                watches);
    }

    private static double largestPValueOfAMover(double[] sorted) {
        for (int rank = sorted.length; rank > 0; rank--) {
            if (sorted[rank - 1] <= FALSE_DISCOVERY_RATE * rank / sorted.length) {
                return sorted[rank - 1];
            }
        }
        return -1;
    }

    /** Periods that meet in one day share that day's noise. Keys with trees of their own get the correlation that widens the interval most. */
    private double correlation(Readings readings) {
        double shared = earlier.spans().getLast().covariance(later.spans().getFirst());
        boolean hasOwnTrees = readings.keyIndexes().stream()
                .anyMatch(index -> later.end().keys().specs().get(index).standsAlone());
        return hasOwnTrees && shared != 0 ? -1 : shared / Math.sqrt(variance(earlier) * variance(later));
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
        Map<String, String> values = later.end().keys().decode(key);
        List<@Nullable String> placed = new ArrayList<>();
        labels.forEach(label -> placed.add(values.get(label)));
        return placed;
    }

    private @Nullable Object[] cells(Mover mover, boolean moved) {
        List<? extends @Nullable String> labels = mover.labels.get();
        int at = labels.size();
        int ofWatch = at + RowLayout.MOVEMENT.size() + delayColumns.size() + incidentColumns.size();
        Watches watches = mover.watches;
        @Nullable Object[] cells = labels.toArray(new Object[ofWatch + (watches == null ? 0 : Watches.COLUMNS.size())]);
        if (watches != null) {
            watches.later.put(cells, ofWatch);
            cells[cells.length - 1] = watches.earlier.minutes();
        }
        Movement movement = mover.movement;
        if (movement != null) {
            cells[at] = movement.size();
            if (mover.gaps.isEmpty()) {
                cells[at + 1] = movement.low();
                cells[at + 2] = movement.high();
                cells[at + 3] = moved;
            }
            cells[at + 4] = movement.later();
            cells[at + 5] = movement.earlier();
        }
        cells[at + 6] = since;
        cells[at + 7] = later.end().minute();
        cells[at + 8] = earlier.end().minute();
        cells[at + 9] = mover.saturated;
        if (!delayColumns.isEmpty()) {
            boolean bothMeasured = earlier.delaysAsOf() >= 0 && later.delaysAsOf() >= 0;
            boolean delayed = mover.gaps.contains(Gap.DELAY);
            cells[at + 10] = (delayed || bothMeasured) ? delayed : null;
            cells[at + 11] = delaysAsOf();
        }
        if (!incidentColumns.isEmpty()) {
            cells[ofWatch - 1] = mover.gaps.contains(Gap.INCIDENT);
        }
        return cells;
    }

    private int delaysAsOf() {
        return Math.max(earlier.delaysAsOf(), later.delaysAsOf());
    }
}
