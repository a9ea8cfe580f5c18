package hushcount.server.read.lookup;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.server.admin.Refusal;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.DayLookUp;
import hushcount.server.read.figure.DelayMarks;
import hushcount.server.read.figure.Piece;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.figure.StopFigures;
import hushcount.server.read.figure.WatchLosses;
import hushcount.server.read.keys.KeyCompletion;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.RowLayout.Extra;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Named keys at some stops. They are read in {@link Piece}s, and only their figures are kept. Stops and keys are given by their positions. */
public final class Readings {
    /** Keys times the published counts that each needs. */
    static final int MOST_VALUES = 3 * Room.MOST_KEYS;

    /** Groups of {@code estimate.by} times days. Each has tallies and an estimator, which cost as much as some tens of counts. */
    private static final int MOST_GROUP_DAYS = Room.MOST_KEYS;

    private static final int MOST_VALUES_WITHOUT_TURN = 2000;

    private static final long BULK_BYTES = 8 << 20;

    private record Part(StopFigures figures, Span span) {}

    private final Release shown;
    private final List<byte[]> keys;
    private final List<StopFigures> stops;
    private final Map<Integer, List<Part>> partsByDay;
    private final DelayMarks delayMarks;
    private final WatchLosses watchLosses;
    private final long heapBytes;

    /**
     * @param shown a release whose day gives the keys their encoding, and the rows their columns
     * @param withTotals false if only changes will be read
     */
    public Readings(
            SteadyLookUp lookUp, Room room, List<Stop> stops, Release shown, List<byte[]> keys, boolean withTotals) {
        this.shown = shown;
        this.keys = keys;
        // Only a ranking goes by rises, and it has one stop.
        this.stops = stops.stream()
                .map(stop -> new StopFigures(stop, keys.size(), withTotals, stops.size() == 1))
                .toList();
        partsByDay = this.stops.stream()
                .flatMap(figures -> figures.stop().spans().stream().map(span -> new Part(figures, span)))
                .collect(Collectors.groupingBy(part -> dayOf(part.span.end()), TreeMap::new, Collectors.toList()));
        long values = partsByDay.values().stream()
                .mapToLong(parts -> minutes(parts).length)
                .sum();
        requireRoom(keys.size(), values);
        List<Piece> pieces = partsByDay.values().stream()
                .flatMap(parts -> {
                    Release day = parts.getLast().span.end();
                    return Piece.cut(day, minutes(parts), keysOn(day)).stream();
                })
                .toList();
        if (pieces.stream().mapToLong(Piece::groups).sum() > MOST_GROUP_DAYS) {
            throw new Refusal(
                    413,
                    "The different values of %s, times the days, are more than 250,000. Check that no columns are swapped, or ask for fewer days."
                            .formatted(String.join(
                                    " and ", shown.parameters().estimation().by())));
        }
        List<List<Piece>> batches = Piece.batches(pieces);
        heapBytes = StopFigures.heapBytesOf(this.stops)
                + batches.stream().mapToLong(Piece::heapBytesOf).max().orElse(0);
        room.reserve(heapBytes);
        if (Piece.heapBytesOf(pieces) > BULK_BYTES) {
            room.takeTurn();
        } else if (keys.size() * values > MOST_VALUES_WITHOUT_TURN) {
            room.takeLookUpTurn();
        }
        delayMarks = new DelayMarks(lookUp, room, stops, shown, keys);
        watchLosses = new WatchLosses(lookUp, room, stops, shown, keys);
        for (int batch = 0; batch < batches.size(); batch++) {
            read(lookUp, batches.get(batch), batch == batches.size() - 1);
        }
    }

    private static void requireRoom(int keys, long valuesPerKey) {
        if (keys * valuesPerKey > MOST_VALUES) {
            throw new Refusal(413, "The request needs more than 750,000 counts. Ask for fewer keys or days.");
        }
    }

    private void read(SteadyLookUp lookUp, List<Piece> batch, boolean isLast) {
        List<DayLookUp> asked = batch.stream()
                .map(piece -> new DayLookUp(
                        lookUp,
                        piece.day(),
                        List.copyOf(keysOn(piece.day()).subList(piece.from(), piece.to())),
                        piece.minutes()))
                .toList();
        lookUp.await();
        asked.forEach(day -> day.findChanceListings(lookUp));
        if (isLast) {
            lookUp.finish();
        }
        for (int i = 0; i < batch.size(); i++) {
            Piece piece = batch.get(i);
            for (Part part : Objects.requireNonNull(partsByDay.get(dayOf(piece.day())))) {
                part.figures.take(part.span, piece, asked.get(i));
            }
        }
    }

    private List<byte[]> keysOn(Release day) {
        return day.keys().recode(keys, shown.keys());
    }

    private static int dayOf(Release release) {
        return Minutes.day(release.minute());
    }

    private static int[] minutes(List<Part> parts) {
        return parts.stream()
                .flatMapToInt(part -> Arrays.stream(part.span.minutes()))
                .distinct()
                .toArray();
    }

    /** What it has reserved. */
    long heapBytes() {
        return heapBytes;
    }

    int keys() {
        return keys.size();
    }

    Set<Integer> keyIndexes() {
        return keys.isEmpty()
                ? Set.of(0)
                : keys.stream().map(key -> KeyCodec.keyIndex(key, 0)).collect(Collectors.toSet());
    }

    RowLayout layout(Editions editions) {
        return layoutAt(editions, stops.stream().map(StopFigures::stop).toList());
    }

    RowLayout layoutAt(Editions editions, List<Stop> answered) {
        Set<Extra> extras = answered.getFirst().period() != null
                ? EnumSet.of(Extra.MINUTE, Extra.LISTED, Extra.CHANGE)
                : EnumSet.of(Extra.MINUTE, Extra.LISTED);
        return new RowLayout(shown, keyIndexes(), extras, answered, editions);
    }

    /** Refuses keys that the reader has named, if their figures could confirm a guess at an unreleased name. */
    public void requireNoGuess(Editions editions) {
        for (int key = 0; key < keys.size(); key++) {
            int position = key;
            BooleanSupplier listed = () -> IntStream.range(0, stops.size())
                    .anyMatch(stop -> at(stop, position).listed());
            if (editions.isGuess(keys.get(key), shown.keys(), listed)) {
                throw KeyCompletion.noRecordWith(shown.keys().decode(keys.get(key)));
            }
        }
    }

    Reading at(int stop, int key) {
        StopFigures figures = stops.get(stop);
        return figures.reading(
                key, keys.get(key), delayMarks.isDelayed(stop, key), watchLosses.of(figures.stop(), keys.get(key)));
    }
}
