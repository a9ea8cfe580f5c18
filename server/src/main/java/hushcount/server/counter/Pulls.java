package hushcount.server.counter;

import hushcount.server.counter.copy.ShardCopy;
import hushcount.server.shuffle.feed.DeltaFeed;
import hushcount.server.shuffle.feed.DeltaFeed.Deltas;
import hushcount.server.shuffle.feed.DeltaFeed.Outcome;
import hushcount.server.shuffle.outbox.Cursor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Keeps one pull open for each cursor that some copy wants, on behalf of all the copies that want it. Copies that move
 * together share every request, and one that catches up joins them.
 */
final class Pulls {
    private final DeltaFeed feed;
    private final MinuteDelays delays;
    private final Consumer<Arrival> onArrival;
    private final Map<Cursor, Pull> open = new HashMap<>();
    /** At most one for each open pull. */
    private final Queue<Arrival> arrived = new ConcurrentLinkedQueue<>();

    private boolean doubted = true;

    /** @param enoughBytes see {@link DeltaFeed#enoughBytes} */
    record Arrival(Cursor from, BitSet shards, Outcome outcome, int enoughBytes) {
        /** Whether more rows may have been ready. */
        boolean isFull() {
            return outcome instanceof Deltas deltas && deltas.bytes() >= enoughBytes;
        }

        /** Such rows close no minute, and change nothing that a copy reports. */
        boolean isMidMinute() {
            return outcome instanceof Deltas deltas && !seals(from, deltas);
        }
    }

    private record Pull(BitSet shards, CompletableFuture<Outcome> outcome) {}

    Pulls(DeltaFeed feed, MinuteDelays delays, Consumer<Arrival> onArrival) {
        this.delays = delays;
        this.feed = feed;
        this.onArrival = onArrival;
    }

    /** To be called when a copy may want other cursors for a reason other than an arrival. */
    void doubt() {
        doubted = true;
    }

    /** The arrivals that are not taken yet. */
    Collection<Arrival> waiting() {
        return Collections.unmodifiableCollection(arrived);
    }

    List<Arrival> takeArrivals() {
        List<Arrival> arrivals = new ArrayList<>();
        for (Arrival arrival = arrived.poll(); arrival != null; arrival = arrived.poll()) {
            open.remove(arrival.from());
            arrivals.add(arrival);
        }
        return arrivals;
    }

    /** Goes on from arrivals that the copies have taken. Asking them what they want costs a look at every ledger. */
    void renew(Collection<ShardCopy> copies, List<Arrival> taken) {

        for (Arrival arrival : taken) {
            if (!(arrival.outcome() instanceof Deltas deltas) || open.containsKey(deltas.next())) {
                doubt();
            } else if (!seals(arrival.from(), deltas)) {
                open(deltas.next(), arrival.shards());
            }
        }
        if (doubted) {
            doubted = false;
            askFor(copies);
        }
    }

    private void askFor(Collection<ShardCopy> copies) {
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
        wanted.forEach((cursor, shards) -> {
            Pull answered = open.get(cursor);
            if (answered == null) {
                open(cursor, shards);
            } else if (!answered.shards().equals(shards)) {
                doubt();
            }
        });
    }

    private void open(Cursor from, BitSet shards) {
        CompletableFuture<Outcome> outcome = feed.pull(from, shards.stream().toArray());
        open.put(from, new Pull(shards, outcome));
        var _ = outcome.thenAccept(came -> {
            if (came instanceof Deltas deltas && seals(from, deltas)) {
                delays.sealCame(deltas.next().sealedMinute());
            }
            Arrival arrival = new Arrival(from, shards, came, feed.enoughBytes());
            arrived.add(arrival);
            onArrival.accept(arrival);
        });
    }

    private static boolean seals(Cursor from, Deltas deltas) {
        return deltas.next().sealedMinute() > from.sealedMinute();
    }
}
