package hushcount.server.counter;

import hushcount.formats.Minutes;
import hushcount.privacy.noise.Salts;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Slice;
import hushcount.server.shuffle.outbox.TagRow;
import hushcount.server.view.Origin;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Ledgers whose chunks a test writes. */
final class ScriptedLedgers implements DeltaFeed {
    /** By key and day. */
    private final ToIntBiFunction<byte[], Integer> shardOf;

    private final IntUnaryOperator shardsOfDay;
    private final Map<Integer, Long> seeds = new TreeMap<>();
    private final Map<Integer, Cursor> ends = new TreeMap<>();
    private final Map<Cursor, Chunk> chunks = new HashMap<>();
    private final List<Waiting> waiting = new ArrayList<>();
    private int trimmedMinute;
    private long lastHead;

    private record Chunk(Map<Integer, ByteWriter> rows, Cursor next, Cursor child) {}

    private record Waiting(Cursor from, List<Integer> shards, CompletableFuture<Outcome> outcome) {}

    ScriptedLedgers(ToIntBiFunction<byte[], Integer> shardOf, IntUnaryOperator shardsOfDay) {
        this.shardsOfDay = shardsOfDay;
        this.shardOf = shardOf;
    }

    synchronized void restartAt(Origin origin) {
        ends.clear();
        origin.shards().forEach(shard -> ends.put(shard.id(), Cursor.first(shard.id(), origin.firstMinute())));
    }

    synchronized List<Cursor> ends() {
        return List.copyOf(ends.values());
    }

    synchronized void write(int ledger, List<Map.Entry<byte[], Long>> rows) {
        Map<Integer, ByteWriter> slices = new HashMap<>();
        for (var row : rows) {
            ByteWriter slice = slices.computeIfAbsent(
                    shardOf.applyAsInt(
                            row.getKey(), Minutes.day(ends.get(ledger).openMinute())),
                    _ -> new ByteWriter());
            Slice.writeRow(slice, row.getKey(), 0, row.getKey().length, row.getValue());
        }
        append(ledger, slices, ends.get(ledger).sealedMinute(), 0);
    }

    /** {@code child} is the shard that the first ledger splits off, or 0. */
    synchronized void seal(int minute, int child) {
        List<Integer> ledgers = List.copyOf(ends.keySet());
        int open = ends.get(ledgers.getFirst()).openMinute();
        // A leader lasts three minutes.
        long tag = open / 3;
        seeds.put(open, tag * ledgers.size());
        for (int ledger : ledgers) {
            byte[] row = TagRow.seal(ends.get(ledger), 1, minute, 0, tag, 1).body();
            Map<Integer, ByteWriter> slices = IntStream.range(0, shardsOfDay.applyAsInt(Minutes.day(open)))
                    .boxed()
                    .collect(Collectors.toMap(shard -> shard, _ -> new ByteWriter().writeRaw(row)));
            append(ledger, slices, minute, ledger == ledgers.getFirst() ? child : 0);
        }
    }

    synchronized Salts saltsOf(int day) {
        return Salts.of(
                0,
                IntStream.rangeClosed(Minutes.firstOf(day), Minutes.lastOf(day))
                        .mapToLong(minute -> seeds.getOrDefault(minute, 0L))
                        .toArray());
    }

    /** Loses every chunk after these cursors. */
    synchronized void rollBackTo(List<Cursor> cursors) {
        for (Cursor cursor : cursors) {
            chunks.keySet().removeIf(from -> from.shard() == cursor.shard() && from.seq() >= cursor.seq());
            ends.put(cursor.shard(), cursor);
        }
        answer();
    }

    synchronized void trimThrough(int minute) {
        trimmedMinute = minute;
    }

    @Override
    public synchronized CompletableFuture<Outcome> pull(Cursor from, int[] counterShards) {
        Waiting pull = new Waiting(from, Arrays.stream(counterShards).boxed().toList(), new CompletableFuture<>());
        waiting.add(pull);
        answer();
        return pull.outcome();
    }

    private void append(int ledger, Map<Integer, ByteWriter> rows, int sealedMinute, int child) {
        Cursor from = ends.get(ledger);
        Cursor next = new Cursor(ledger, from.seq() + 1, ++lastHead, sealedMinute);
        chunks.put(from, new Chunk(rows, next, child == 0 ? null : next.child(child)));
        ends.put(ledger, next);
        if (child != 0) {
            ends.put(child, next.child(child));
        }
        answer();
    }

    private void answer() {
        for (Waiting pull : waiting) {
            Chunk chunk = chunks.get(pull.from());
            if (chunk != null
                    && chunk.next().sealedMinute() <= trimmedMinute
                    && pull.from().openMinute() <= trimmedMinute) {
                pull.outcome().complete(DeadEnd.TRIMMED);
            } else if (chunk != null) {
                List<Slice> slices = new ArrayList<>();
                chunk.rows().forEach((shard, rows) -> {
                    if (pull.shards().contains(shard)) {
                        slices.add(new Slice(shard, rows.array(), 0, rows.size()));
                    }
                });
                pull.outcome().complete(new Deltas(slices, chunk.next(), chunk.child()));
            } else if (ends.containsKey(pull.from().shard()) && !ends.containsValue(pull.from())) {
                pull.outcome().complete(DeadEnd.DIVERGED);
            }
        }
        waiting.removeIf(pull -> pull.outcome().isDone());
    }
}
