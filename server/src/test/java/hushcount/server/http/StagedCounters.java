package hushcount.server.http;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.Tallies;
import hushcount.privacy.estimate.Waypoints;
import hushcount.privacy.estimate.filter.Estimators;
import hushcount.privacy.noise.Publisher;
import hushcount.server.catalogue.Catalogue;
import hushcount.server.catalogue.LocalFiles;
import hushcount.server.counter.query.CounterReader;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.query.KeyFilter;
import hushcount.server.counter.query.OverloadException;
import hushcount.server.counter.query.Page;
import hushcount.server.counter.query.Row;
import hushcount.server.counter.query.UnavailableException;
import hushcount.server.view.Topology;
import hushcount.server.view.View.Published;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keys that are played at a steady rate and listed from the start unless a test says otherwise, under the real noise. */
final class StagedCounters implements CounterReader {
    private static final int PAGE_ROWS = 1000;

    /** An audience that is large enough to get estimates, and has nothing refused. */
    private static final long TALLIED_A_MINUTE = 100_000;

    final AtomicInteger callsUntilFailure = new AtomicInteger(Integer.MAX_VALUE);

    /** Pages of listed rows are answered once this is complete. */
    volatile CompletableFuture<Void> pagesFlow = CompletableFuture.completedFuture(null);

    private final NavigableMap<byte[], Long> playsAMinute = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    private final NavigableMap<byte[], Integer> listings = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], Integer> listingEnds = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    final LongAccumulator mostBytesAsked = new LongAccumulator(Math::max, 0);
    final AtomicInteger pagesAsked = new AtomicInteger();
    volatile IntPredicate shedsPage = _ -> false;
    private final LocalFiles files;

    StagedCounters(LocalFiles files) {
        this.files = files;
    }

    private record Surge(int from, long perMinute) {}

    private final NavigableMap<byte[], Surge> surges = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    private final NavigableMap<byte[], NavigableMap<Integer, Long>> bursts =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    void play(long perMinute, int keyIndex, String... values) {
        playsAMinute.put(KeyCodec.encode(keyIndex, List.of(values)), perMinute);
    }

    /** From this minute since the epoch on, the key is played so many more times a minute. */
    void surge(int from, long perMinute, String... values) {
        surges.put(KeyCodec.encode(0, List.of(values)), new Surge(from, perMinute));
    }

    /** In this minute since the epoch, any key gets so many more events. */
    void burst(int minute, long events, byte[] key) {
        bursts.computeIfAbsent(key, _ -> new ConcurrentSkipListMap<>()).merge(minute, events, Long::sum);
    }

    void listFrom(int minute, String... values) {
        listings.put(KeyCodec.encode(0, List.of(values)), minute);
    }

    void listOnlyBefore(int minute, String... values) {
        listingEnds.put(KeyCodec.encode(0, List.of(values)), minute);
    }

    private boolean isListed(byte[] key, int minute) {
        return playsAMinute.containsKey(key)
                && minute < listingEnds.getOrDefault(key, Integer.MAX_VALUE)
                && minute >= listings.getOrDefault(key, 0);
    }

    private boolean isHidden(Published day, byte[] key, int minute) {
        return day.day().plan().calibration().parameters().lookups() == Lookups.LISTED && !isListed(key, minute);
    }

    private <T> CompletableFuture<T> answer(Supplier<T> answer) {
        return callsUntilFailure.getAndDecrement() > 0
                ? CompletableFuture.completedFuture(answer.get())
                : CompletableFuture.failedFuture(new UnavailableException("counter 17 has another digest"));
    }

    private long count(Publisher publisher, byte[] key, int minute) {
        int ofDay = Minutes.ofDay(minute);
        Surge surge = surges.getOrDefault(key, new Surge(0, 0));
        long extra = surge.perMinute * Math.clamp(minute - surge.from + 1, 0, ofDay + 1);
        for (long events : bursts.getOrDefault(key, Collections.emptyNavigableMap())
                .subMap(minute - ofDay, minute + 1)
                .values()) {
            extra += events;
        }
        long perMinute =
                playsAMinute.getOrDefault(key, isCountedTally(key) && !bursts.containsKey(key) ? TALLIED_A_MINUTE : 0);
        return publisher.publish(key, 0, key.length, ofDay, perMinute * (ofDay + 1) + extra);
    }

    private static boolean isCountedTally(byte[] key) {
        return IntStream.range(0, Parameters.MAX_KEYS)
                .anyMatch(owner -> KeyCodec.keyIndex(key, 0) == Tallies.indexOf(Tallies.ALL_COUNTED, owner)
                        || KeyCodec.keyIndex(key, 0) == Tallies.indexOf(Tallies.GROUP_COUNTED, owner));
    }

    @Override
    public CompletableFuture<List<KeyCounts>> lookUp(
            Topology topology, Published day, List<byte[]> keys, int[] minutes) {
        Publisher publisher = new Publisher(day.day().plan());
        mostBytesAsked.accumulate(keys.stream()
                .mapToLong(key -> key.length + (long) Long.BYTES * minutes.length)
                .sum());
        boolean any = day.day().plan().calibration().parameters().lookups() == Lookups.ANY;
        return answer(() -> keys.stream()
                .map(key -> {
                    int firstListed = (int) Arrays.stream(minutes)
                            .filter(minute -> !isListed(key, minute))
                            .count();
                    int firstValue = any || Tallies.isTally(KeyCodec.keyIndex(key, 0)) ? 0 : firstListed;
                    return new KeyCounts(
                            firstListed,
                            firstValue,
                            Arrays.stream(minutes)
                                    .skip(firstValue)
                                    .mapToLong(minute -> count(publisher, key, minute))
                                    .toArray());
                })
                .toList());
    }

    private Stream<Row> rows(Published day, Integer since, int minute, KeyFilter filter, byte[] after) {
        Publisher publisher = new Publisher(day.day().plan());
        int midnight = minute - Minutes.ofDay(minute);
        return playsAMinute.tailMap(after, false).keySet().stream()
                .filter(key -> isListed(key, minute))
                .filter(key -> filter.matches(
                        key,
                        0,
                        key.length,
                        Catalogue.of(filter.catalogue(), files).orElseThrow()))
                .map(key -> new Row(
                        key,
                        count(publisher, key, minute),
                        since == null || isHidden(day, key, since) ? 0 : count(publisher, key, since),
                        since != null && isHidden(day, key, since),
                        Waypoints.of(
                                Estimators.waypointMinutes(
                                        day.day().plan().calibration().versions(), minute - midnight),
                                at -> count(publisher, key, midnight + at))));
    }

    @Override
    public CompletableFuture<Page> listed(
            Topology topology, Published day, Integer since, int minute, KeyFilter filter, byte[] after) {
        if (shedsPage.test(pagesAsked.getAndIncrement())) {
            return CompletableFuture.failedFuture(new OverloadException());
        }
        List<Row> rows =
                rows(day, since, minute, filter, after).limit(PAGE_ROWS).toList();
        return pagesFlow.thenCompose(_ -> answer(() -> new Page(rows, rows.size() < PAGE_ROWS)));
    }

    @Override
    public CompletableFuture<List<Row>> top(Topology topology, Published day, int minute, KeyFilter filter, int n) {
        return answer(() -> rows(day, null, minute, filter, new byte[0])
                .sorted(Row.LARGEST_FIRST)
                .limit(n)
                .toList());
    }

    @Override
    public CompletableFuture<List<Row>> risers(
            Topology topology, Published day, int since, int minute, KeyFilter filter, int n) {
        return answer(() -> rows(day, since, minute, filter, new byte[0])
                .sorted(Row.LARGEST_FIRST)
                .limit(n)
                .toList());
    }
}
