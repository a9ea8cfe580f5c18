package hushcount.server.counter;

import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.ledger.feed.DeltaFeed;
import hushcount.server.ledger.feed.DeltaFeed.Outcome;
import hushcount.server.ledger.outbox.Cursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one pull open for each cursor that some copy wants, on behalf of all the copies that want it. Copies that move
 * together share every request, and one that catches up joins them.
 */
final class Pulls {
    private final DeltaFeed feed;
    private final Runnable onArrival;
    private final Map<Cursor, Pull> open = new HashMap<>();

    record Arrival(Cursor from, BitSet shards, Outcome outcome) {}

    private record Pull(BitSet shards, CompletableFuture<Outcome> outcome) {}

    Pulls(DeltaFeed feed, Runnable onArrival) {
        this.feed = feed;
        this.onArrival = onArrival;
    }

    List<Arrival> takeArrivals() {
        List<Arrival> arrivals = new ArrayList<>();
        open.forEach((cursor, pull) -> {
            if (pull.outcome().isDone()) {
                arrivals.add(new Arrival(cursor, pull.shards(), pull.outcome().join()));
            }
        });
        arrivals.forEach(arrival -> open.remove(arrival.from()));
        return arrivals;
    }

    void askFor(Collection<ShardCopy> copies) {
        Map<Cursor, BitSet> wanted = new HashMap<>();
        for (ShardCopy copy : copies) {
            for (Cursor cursor : copy.wanted()) {
                wanted.computeIfAbsent(cursor, _ -> new BitSet())
                        .set(copy.store().shard());
            }
        }
        open.entrySet()
                .removeIf(pull -> !pull.getValue().shards().equals(wanted.get(pull.getKey()))
                        && pull.getValue().outcome().cancel(false));
        wanted.forEach((cursor, shards) -> open.computeIfAbsent(cursor, _ -> {
            CompletableFuture<Outcome> outcome =
                    feed.pull(cursor, shards.stream().toArray());
            var _ = outcome.thenRun(onArrival);
            return new Pull(shards, outcome);
        }));
    }
}
