package hushcount.server.read;

import hushcount.privacy.KeyCodec;
import hushcount.privacy.Tallies;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.read.chart.ChartReader;
import hushcount.server.read.edition.Editions;
import hushcount.server.read.figure.Reading;
import hushcount.server.read.keys.KeyCompletion;
import hushcount.server.read.release.DayKeys;
import hushcount.server.read.release.Stop;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every count that a reader gets within her scope, whatever was asked. Listings carry the scope to the counters or the charts, so that a
 * top is as long as if nothing else existed. A key outside the scope is refused in the same words whether or not it exists.
 */
record ScopedCounters(CounterReader all, ChartReader charts, Editions editions) implements CounterReader, ChartReader {
    @Override
    public PriceTables priceTables() {
        return all.priceTables();
    }

    @Override
    public CompletableFuture<List<KeyCounts>> lookUp(
            Topology topology, Published day, List<byte[]> keys, int[] minutes) {
        DayKeys fields = new DayKeys(day.day());
        for (byte[] key : keys) {
            int keyIndex = KeyCodec.keyIndex(key, 0);
            // Estimates need the tallies, which no request can name.
            if (!Tallies.isTally(keyIndex) && editions.mayHide(keyIndex, fields)) {
                require(fields.decode(key), fields);
            }
        }
        return all.lookUp(topology, day, keys, minutes);
    }

    /** They decide marks, which are the same for every reader, and are never shown. */
    @Override
    public CompletableFuture<List<List<String>>> largeGroups(Topology topology, Published day, int minute) {
        return all.largeGroups(topology, day, minute);
    }

    private void require(Map<String, String> key, DayKeys day) {
        if (!editions.allowsLookUp(key, day)) {
            Map<String, List<String>> where = editions.present().scope().where();
            throw where.isEmpty()
                    ? KeyCompletion.noRecordWith(key)
                    : new Refusal(
                            Refusal.Type.OUTSIDE_SCOPE,
                            "There is no key with %s within this token's scope, %s."
                                    .formatted(
                                            spelt(key, value -> value),
                                            spelt(where, values -> String.join(" or ", values))));
        }
    }

    private static <V> String spelt(Map<String, V> fields, Function<V, String> text) {
        return new TreeMap<>(fields)
                .entrySet().stream()
                        .map(field -> field.getKey() + " " + text.apply(field.getValue()))
                        .collect(Collectors.joining(" and "));
    }

    @Override
    public CompletableFuture<Page> listed(
            Topology topology, Published day, @Nullable Integer since, int minute, KeyFilter filter, byte[] after) {
        return ofEveryShard(day, all.listed(topology, day, since, minute, narrowed(filter, day), after));
    }

    @Override
    public CompletableFuture<List<Row>> top(Topology topology, Published day, int minute, KeyFilter filter, int n) {
        return ofEveryShard(day, all.top(topology, day, minute, narrowed(filter, day), n));
    }

    @Override
    public CompletableFuture<List<Row>> risers(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n) {
        return ofEveryShard(day, all.risers(topology, day, since, minute, narrowed(filter, day), n));
    }

    /** A listing needs every shard. If one was given up, its reader must learn that waiting will not help. */
    private static <T> CompletableFuture<T> ofEveryShard(Published day, CompletableFuture<T> listing) {
        return day.day().givenUpShards().isEmpty()
                ? listing
                : listing.exceptionally(_ -> {
                    throw givenUp();
                });
    }

    private static <T> T ofEveryShard(Stop stop, Supplier<T> chart) {
        try {
            return chart.get();
        } catch (Refusal refusal) {
            throw refusal.status() == 503
                            && !stop.release().day().day().givenUpShards().isEmpty()
                    ? givenUp()
                    : refusal;
        }
    }

    private static Refusal givenUp() {
        return new Refusal(
                Refusal.Type.GIVEN_UP,
                "The release cannot be read whole: a part of its day was lost, and has been given up.");
    }

    @Override
    public Optional<Stream<Reading>> largest(Stop stop, KeyFilter filter, int n) {
        return ofEveryShard(
                stop, () -> charts.largest(stop, narrowed(filter, stop.release().day()), n));
    }

    @Override
    public Optional<Stream<Reading>> every(Stop stop, KeyFilter filter) {
        return ofEveryShard(
                stop, () -> charts.every(stop, narrowed(filter, stop.release().day())));
    }

    private KeyFilter narrowed(KeyFilter filter, Published day) {
        return editions.narrow(filter, new DayKeys(day.day()));
    }
}
