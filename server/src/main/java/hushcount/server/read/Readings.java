package hushcount.server.read;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.server.admin.Refusal;
import hushcount.server.read.RowLayout.Extra;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Named keys at some stops, from one look-up. The counters' answers become readings one at a time, so that a large
 * catalogue stays small. Keys are given by their positions.
 */
final class Readings {
    /** Keys times the published counts that each needs. */
    private static final int MOST_VALUES = 3 * KeyListBody.MOST_KEYS;

    private final Stop first;
    private final List<byte[]> shownKeys;
    private final NavigableMap<Integer, DayLookUp> days = new TreeMap<>();

    /** @param keysOf encodes the same keys, in the same order, for each day */
    Readings(SteadyLookUp lookUp, List<Stop> stops, Function<Release, List<byte[]>> keysOf) {
        first = stops.getFirst();
        shownKeys = keysOf.apply(first.release());
        NavigableMap<Integer, List<Span>> byDay = stops.stream()
                .flatMap(stop -> stop.spans().stream())
                .collect(Collectors.groupingBy(Readings::dayOf, TreeMap::new, Collectors.toList()));
        requireRoom(
                shownKeys.size(),
                byDay.values().stream()
                        .mapToLong(spans -> minutes(spans).length)
                        .sum());
        byDay.forEach((day, spans) -> {
            Release last = spans.getLast().end();
            List<byte[]> keys = last.keyFields().equals(first.release().keyFields()) ? shownKeys : keysOf.apply(last);
            days.put(day, new DayLookUp(lookUp, last, keys, minutes(spans)));
        });
        lookUp.finish();
    }

    static void requireRoom(int keys, long valuesPerKey) {
        if (keys * valuesPerKey > MOST_VALUES) {
            throw new Refusal(413, "The request needs more than 750,000 counts. Ask for fewer keys or days.");
        }
    }

    private static int dayOf(Span span) {
        return Minutes.day(span.end().minute());
    }

    private static int[] minutes(List<Span> spans) {
        return spans.stream()
                .flatMapToInt(span -> Arrays.stream(span.minutes()))
                .distinct()
                .toArray();
    }

    int keys() {
        return shownKeys.size();
    }

    Set<Integer> keyIndexes() {
        return shownKeys.isEmpty()
                ? Set.of(0)
                : shownKeys.stream().map(key -> KeyCodec.keyIndex(key, 0)).collect(Collectors.toSet());
    }

    RowLayout layout() {
        Set<Extra> extras =
                first.period() != null ? EnumSet.allOf(Extra.class) : EnumSet.of(Extra.MINUTE, Extra.LISTED);
        return new RowLayout(first.release().parameters(), keyIndexes(), extras);
    }

    /** Stops must come in order: the days before this one's are let go, with all that their estimates worked out. */
    Stream<Reading> at(Stop stop) {
        days.headMap(dayOf(stop.spans().getFirst())).clear();
        return IntStream.range(0, keys()).mapToObj(key -> at(stop, key));
    }

    Reading at(Stop stop, int key) {
        int minute = stop.release().minute();
        DayLookUp last = day(stop.spans().getLast());
        return new Reading(
                shownKeys.get(key),
                minute,
                last.listed(key, minute),
                last.total(key, minute),
                stop.period() == null ? null : change(stop, key),
                stop.coverage());
    }

    private @Nullable Figure change(Stop stop, int key) {
        FigureSum sum = new FigureSum();
        stop.spans().forEach(span -> sum.add(day(span).change(key, span)));
        return sum.figures() < stop.spans().size() ? null : sum.total(stop.values());
    }

    private DayLookUp day(Span span) {
        return Objects.requireNonNull(days.get(dayOf(span)));
    }
}
