package hushcount.privacy.admission;

import hushcount.privacy.KeySpec;
import hushcount.privacy.Prices;
import hushcount.privacy.Tree;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What an event adds to a listener's Σ pₖ‖Cxₖ‖², where C is a tree's matrix, xₖ the listener's events on key k, and pₖ
 * the key's price. Amounts are thousandths of a point, rounded up. Immutable.
 *
 * <p>Times are the tree's leaves. They are minutes for the day's tree. A rollup that is published by the hour has a
 * shorter tree over hours, and a daily one has a tree of one level, under which n events cost n².
 *
 * <p><b>Why a charge is enough.</b> C's columns c have norm 1, so an event at time t, on a key with events at t₁ … tₙ,
 * adds pₖ(1 + 2 Σᵢ ⟨cₜ, cₜᵢ⟩). The charge is the same sum with {@link #overlap}(tᵢ, t) for each inner product. An overlap
 * is at least that product, is never negative, and never falls as tᵢ rises. So the charge is still enough if the
 * caller adds other keys' events, as it does when fingerprints collide, or gives later times than the true ones.
 * Without the clamp at zero, another key's event in the other half of the day could lower a charge.
 */
public final class Charges {
    /** Prices are 2^(step / 4) for the steps below this. None is under 1, so every event costs a point or more. */
    public static final int PRICE_STEPS = 64;

    private static final long[] PRICES = IntStream.range(0, PRICE_STEPS)
            .mapToLong(step -> (long) Math.ceil(KeySpec.UNITS * Prices.priceOf(step)))
            .toArray();

    /** By the number of levels from where two times part down to the leaves. */
    private final int[] overlaps;

    private final int minutesInLeaf;

    /** @param levelShares each level's share of the budget, the total first */
    Charges(List<Double> levelShares) {
        this(levelShares, 1);
    }

    /** For a tree whose first leaf starts at midnight. */
    Charges(List<Double> levelShares, int minutesInLeaf) {
        this.minutesInLeaf = minutesInLeaf;
        int levels = levelShares.size();
        overlaps = new int[levels];
        overlaps[0] = KeySpec.UNITS;
        for (int level = 1, most = 0; level < levels; level++) {
            most = Math.max(most, (int) Math.ceil(KeySpec.UNITS * Tree.overlap(levelShares, level)));
            overlaps[levels - level] = Math.min(most, KeySpec.UNITS);
        }
    }

    /** At least the inner product of two events' columns. A play that is not before the event counts as at its time. */
    int overlap(int playMinute, int minute) {
        return minutesInLeaf == 1
                ? overlapOfLeaves(playMinute, minute)
                : overlapOfLeaves(playMinute / minutesInLeaf, minute / minutesInLeaf);
    }

    private int overlapOfLeaves(int playTime, int time) {
        return overlaps[Integer.SIZE - Integer.numberOfLeadingZeros(Math.min(playTime, time) ^ time)];
    }

    /** The sum of an event's overlaps with the earlier plays of its key. */
    int overlap(PlayHistory history, int time) {
        int sum = 0;
        for (int play = 0; play < history.plays(); play++) {
            sum += overlap(history.minute(play), time);
        }
        return sum;
    }

    /** The charge for an event whose overlaps have this sum. */
    static long charge(long overlap, int priceStep) {
        long unpriced = KeySpec.UNITS + 2 * overlap;
        return priceStep == 0 ? unpriced : Math.ceilDiv(unpriced * PRICES[priceStep], KeySpec.UNITS);
    }
}
