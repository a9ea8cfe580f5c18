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

    /** @param warmsFromNanos when the copy may begin to open its slots */
    private record Offers(long firstNanos, long lastNanos, long warmsFromNanos) {}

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
        Offers made = offers.get(shard);
        return made != null && made.lastNanos - made.warmsFromNanos >= 0;
    }

    /** Has the copy warm up as for an offer, since it may soon have to lead without one. */
    public void expect(int shard) {
        noteOffer(shard, 0);
    }

    boolean needsWarming(int shard) {
        return warmth.apply(shard) != Warmth.SMALL;
    }

    /**
     * Notes an offer, and tells whether the copy is ready for it.
     *
     * @param coldAfter a copy that gets no memory accepts all the same, once the offers have gone on for so long. Zero is for a
     * leader whose events wait anyway, and is accepted even while the slots are being opened.
     * @param warmsAfter it gets no memory until the offers have gone on for so long
     */
    boolean accepts(int shard, Duration coldAfter, Duration warmsAfter) {
        long offeredNanos = noteOffer(shard, warmsAfter.toNanos());
        return switch (warmth.apply(shard)) {
            case SMALL, WARM -> true;
            case WARMING -> coldAfter.isZero();
            case COLD -> offeredNanos >= coldAfter.toNanos();
        };
    }

    private synchronized long noteOffer(int shard, long delayNanos) {
        long now = clock.nanoTime();
        boolean warms = isOffered(shard);
        Offers before = offers.get(shard);
        long firstNanos = before == null ? now : before.firstNanos;
        offers.put(shard, new Offers(firstNanos, now, firstNanos + (warms ? 0 : delayNanos)));
        return now - firstNanos;
    }
}
