package hushcount.server.read.row;

import hushcount.formats.output.Column;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.adaptive.KnownKeys;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Figure;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.release.Counted;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Stop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one place where a reading becomes a row. */
public final class RowLayout {
    /** Columns that only some answers have. */
    public enum Extra {
        MINUTE,
        LISTED,
        CHANGE,
        /** Of the change or, without one, of the total. */
        ERROR_PARTS
    }

    static final Column KEYS = new Column("keys", Column.Type.INTEGER);
    public static final Column MINUTE = new Column("minute", Column.Type.MINUTE);
    public static final List<Column> MOVEMENT = List.of(
            new Column("movement", Column.Type.INTEGER),
            new Column("movement_low", Column.Type.INTEGER),
            new Column("movement_high", Column.Type.INTEGER),
            new Column("moved", Column.Type.FLAG),
            new Column("period_events", Column.Type.INTEGER),
            new Column("earlier_events", Column.Type.INTEGER),
            new Column("change_since", Column.Type.MINUTE),
            new Column("minute", Column.Type.MINUTE),
            new Column("earlier_minute", Column.Type.MINUTE),
            new Column("saturated", Column.Type.FLAG));
    /** Of a sum: whether it may lack unlisted keys. */
    static final Column LISTED_ONLY = new Column("listed_only", Column.Type.FLAG);

    private static final Column LISTED = new Column("listed", Column.Type.FLAG);
    private static final Column UNCONFIRMED = new Column("unconfirmed", Column.Type.FLAG);
    private static final Set<String> OWN_NAMES = Stream.of(
                    FigureColumns.ALL,
                    MOVEMENT,
                    List.of(KEYS, MINUTE, LISTED, LISTED_ONLY, UNCONFIRMED, WatchCoverage.EARLIER_MINUTES))
            .flatMap(List::stream)
            .map(Column::name)
            .collect(Collectors.toUnmodifiableSet());

    private final List<Column> columns = new ArrayList<>();
    private final int[][] fieldColumns;
    private final int minuteColumn;
    private final FigureColumns figures;
    private final int firstFigureColumn;
    private final int listedColumn;
    private final int unconfirmedColumn;
    private final int firstPartColumn;
    private final long roundings;
    private final Counted counted;
    private final Map<Integer, IncidentMarks> marksByMinute = new HashMap<>();

    /** Null unless a row may be of the watch list, since a layout that is cached must not hold on to a view. */
    private final @Nullable Function<Reading, WatchCoverage> watchOf;

    /**
     * @param keyIndexes the keys and rollups of {@code shown} that rows may have
     * @param stops those at which rows are read
     */
    public RowLayout(Release shown, Set<Integer> keyIndexes, Set<Extra> extras, List<Stop> stops, Editions editions) {
        List<Release> days = Stop.daysOf(stops);

        Parameters parameters = shown.parameters();
        counted = Counted.by(shown.keys(), keyIndexes, days);
        minuteColumn = add(extras.contains(Extra.MINUTE), List.of(MINUTE));
        fieldColumns = new int[parameters.keys().size()][];
        keyIndexes.stream()
                .sorted()
                .forEach(index -> fieldColumns[index] = parameters.keys().get(index).fields().stream()
                        .map(RowLayout::fieldColumn)
                        .mapToInt(column ->
                                columns.contains(column) ? columns.indexOf(column) : add(true, List.of(column)))
                        .toArray());
        boolean isMarked = IncidentMarks.areShownBy(days, shown, keyIndexes, editions);
        figures = new FigureColumns(
                days.stream().anyMatch(day -> day.parameters().estimation().enabled()),
                extras.contains(Extra.CHANGE),
                days.stream().anyMatch(day -> day.parameters().versions().measuresDelays()),
                keyIndexes.stream().anyMatch(index -> WatchCoverage.isWatchList(shown, index)),
                isMarked,
                days.stream().anyMatch(day -> day.parameters().lookups() == Lookups.LISTED));
        if (isMarked) {
            stops.forEach(stop -> marksByMinute.put(stop.release().minute(), IncidentMarks.at(stop, shown, editions)));
        }
        watchOf = figures.hasWatch() ? watchAt(stops, shown, editions) : null;
        firstFigureColumn = add(true, figures.columns());
        listedColumn = add(extras.contains(Extra.LISTED), List.of(LISTED));
        unconfirmedColumn =
                add(days.stream().map(Release::parameters).anyMatch(KnownKeys::marksUnconfirmed), List.of(UNCONFIRMED));
        firstPartColumn = add(extras.contains(Extra.ERROR_PARTS), ErrorParts.COLUMNS);
        roundings = firstPartColumn < 0 ? 0 : stops.getFirst().values();
    }

    private static Function<Reading, WatchCoverage> watchAt(List<Stop> stops, Release shown, Editions editions) {
        Map<Integer, Stop> byMinute = new HashMap<>();
        stops.forEach(stop -> byMinute.put(stop.release().minute(), stop));
        return reading -> WatchCoverage.of(
                reading.key(), shown, Objects.requireNonNull(byMinute.get(reading.minute())), editions);
    }

    /** The position of the first, or -1 if they are not wanted. */
    private int add(boolean wanted, List<Column> more) {
        return wanted && columns.addAll(more) ? columns.size() - more.size() : -1;
    }

    /** A key field called {@code count}, say, must not pass for the count, nor {@code key_count} for that field. */
    public static Column fieldColumn(String field) {
        return new Column(
                OWN_NAMES.contains(field.startsWith("key_") ? field.replaceFirst("^(key_)+", "") : field)
                        ? "key_" + field
                        : field,
                Column.Type.TEXT);
    }

    public Counted counted() {
        return counted;
    }

    public FigureColumns figures() {
        return figures;
    }

    public Table table(Map<String, ?> summary, Stream<Reading> readings) {
        return new Table(summary, columns, readings.map(this::cells), counted);
    }

    private @Nullable Object[] cells(Reading reading) {
        @Nullable Object[] cells = new Object[columns.size()];
        int[] places = fieldColumns[KeyCodec.keyIndex(reading.key(), 0)];
        List<String> values = KeyCodec.decode(reading.key());
        for (int field = 0; field < places.length; field++) {
            cells[places[field]] = values.get(field);
        }
        figures.put(cells, firstFigureColumn, reading.total(), reading.change(), reading.delayed(), reading.coverage());
        if (watchOf != null) {
            figures.putWatch(cells, firstFigureColumn, watchOf.apply(reading));
        }
        IncidentMarks marks = marksByMinute.getOrDefault(reading.minute(), IncidentMarks.NONE);
        figures.putIncomplete(cells, firstFigureColumn, marks.marksTotalOf(reading), marks.marksChangeOf(reading));
        if (minuteColumn >= 0) {
            cells[minuteColumn] = reading.minute();
        }
        if (listedColumn >= 0) {
            cells[listedColumn] = reading.listed();
        }
        if (unconfirmedColumn >= 0) {
            cells[unconfirmedColumn] = reading.unconfirmed();
        }
        Figure figure = reading.coverage() == null ? reading.total() : reading.change();
        if (firstPartColumn >= 0 && figure != null) {
            ErrorParts.put(cells, firstPartColumn, figure, roundings);
        }
        return cells;
    }
}
