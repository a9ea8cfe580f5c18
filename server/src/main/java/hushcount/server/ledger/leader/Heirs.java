package hushcount.server.ledger.leader;

import hushcount.env.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The shards whose leads this node has lately been offered. Events would wait while a cold copy opened its slots, so such a copy
 * gets memory before other followers do, and accepts the lead only once it is warm. Thread-safe.
 */
public final class Heirs {
    /** Leaders repeat an offer twice a second, but make none around a minute's end. */
    private static final long OFFER_NANOS = Duration.ofSeconds(15).toNanos();

    /** How soon a copy could judge. */
    public enum Warmth {
        /** Its slots open in an instant. */
        SMALL,
        WARM,
        WARMING,
        /** It has no memory for its slots. */
        COLD
    }

    private record Offers(long firstNanos, long lastNanos) {}

    private final Clock clock;
    private final IntFunction<Warmth> warmth;
    private final Map<Integer, Offers> offers = new HashMap<>();

    /** The function tells of this node's copy of a shard. */
    public Heirs(Clock clock, IntFunction<Warmth> warmth) {
        this.clock = clock;
        this.warmth = warmth;
    }

    public synchronized boolean isOffered(int shard) {
        offers.values().removeIf(offer -> clock.nanoTime() - offer.lastNanos > OFFER_NANOS);
        return offers.containsKey(shard);
    }

    boolean needsWarming(int shard) {
        return warmth.apply(shard) != Warmth.SMALL;
    }

    /**
     * Notes an offer, and tells whether the copy is ready for it.
     *
     * @param coldAfter a copy that gets no memory accepts all the same, once the offers have gone on for so long
     */
    boolean accepts(int shard, Duration coldAfter) {
        long offeredNanos = noteOffer(shard);
        return switch (warmth.apply(shard)) {
            case SMALL, WARM -> true;
            case WARMING -> false;
            case COLD -> offeredNanos >= coldAfter.toNanos();
        };
    }

    private synchronized long noteOffer(int shard) {
        long now = clock.nanoTime();
        Offers before = isOffered(shard) ? offers.get(shard) : null;
        long firstNanos = before == null ? now : before.firstNanos;
        offers.put(shard, new Offers(firstNanos, now));
        return now - firstNanos;
    }
}
