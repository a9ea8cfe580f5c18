package hushcount.server.read.lookup;

import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.figure.SteadyLookUp;
import hushcount.server.read.keys.Bridge;
import hushcount.server.read.release.Exposure;
import hushcount.server.read.release.Release;
import hushcount.server.read.release.Room;
import hushcount.server.read.release.Span;
import hushcount.server.read.release.Stop;
import hushcount.server.read.row.FigureColumns;
import hushcount.server.read.row.RowLayout;
import hushcount.server.read.row.Sum;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The totals and changes that an answer's rows show. A total never depends on the period: where that needs a {@link Bridge}, the
 * changes are read apart. Stops and keys are given by their positions.
 */
public final class RowReadings {
    private final List<Stop> stops;
    private final Editions editions;
    private final Readings own;
    private final Map<Integer, BridgedChanges> bridged = new HashMap<>();

    /** The keys are in the encoding of the first stop's day. */
    public RowReadings(SteadyLookUp lookUp, Room room, Editions editions, List<Stop> stops, List<byte[]> keys) {
        this.stops = stops;
        this.editions = editions;
        Release shown = stops.getFirst().release();
        List<Stop> direct = new ArrayList<>(stops);
        for (int position = 0; position < stops.size(); position++) {
            Stop stop = stops.get(position);
            if (stop.period() != null) {
                Bridge bridge = new Bridge(stop, shown.keys(), editions);
                if (keys.stream().anyMatch(bridge::carries)) {
                    long parts = keys.stream()
                            .filter(bridge::carries)
                            .flatMap(bridge::partsOf)
                            .limit(Readings.MOST_VALUES)
                            .count();
                    room.admitLookUp(Exposure.of(Math.toIntExact(parts), stop));
                    bridged.put(position, new BridgedChanges(lookUp, room, stop, shown, keys, bridge));
                    direct.set(position, new Stop(stop.release(), null));
                }
            }
        }
        own = new Readings(lookUp, room, direct, shown, keys, true);
    }

    /** What it has reserved. */
    public long heapBytes() {
        return own.heapBytes()
                + bridged.values().stream().mapToLong(BridgedChanges::heapBytes).sum();
    }

    public RowLayout layout() {
        return own.layoutAt(editions, stops);
    }

    /** See {@link Readings#requireNoGuess}. */
    public void requireNoGuess() {
        own.requireNoGuess(editions);
    }

    /** Each stop's in turn. */
    public Stream<Reading> all() {
        int keys = own.keys();
        return IntStream.range(0, stops.size() * keys).mapToObj(row -> at(row / keys, row % keys));
    }

    public Sum sumOfAll(FigureColumns figures, int stop, Predicate<Release> lacksSum) {
        return sum(figures, stop, () -> IntStream.range(0, own.keys()), lacksSum);
    }

    /** A figure is null if it needs the keys' own values of a day that {@code lacksSum} holds for. */
    public Sum sum(FigureColumns figures, int stop, Supplier<IntStream> keys, Predicate<Release> lacksSum) {
        Stop read = stops.get(stop);
        Sum sum = new Sum(figures, read, stops.getFirst().release(), editions);
        keys.get().forEach(key -> sum.add(own.at(stop, key)));
        if (lacksSum.test(read.release())) {
            sum.hideTotal();
        }
        BridgedChanges changes = bridged.get(stop);
        if (changes != null) {
            sum.replace(changes.of(keys.get()));
        } else if (read.spans().stream().map(Span::end).anyMatch(lacksSum)) {
            sum.hideChange();
        }
        return sum;
    }

    private Reading at(int stop, int key) {
        BridgedChanges changes = bridged.get(stop);
        return changes == null ? own.at(stop, key) : changes.complete(key, own.at(stop, key));
    }
}
