package hushcount.server.ledger;

import java.util.EnumSet;
import java.util.List;

/**
 * Divides a node's memory for open slots. The shards that it leads come first, and read excerpts of the slots that do not fit.
 * What is left keeps followers warm, each wholly or not at all, so that they can take over without reading their files.
 */
final class SlotMemory {
    /** For a shard's first events, which come before the next division. */
    private static final long LEAST_GROWTH_BYTES = 4 << 20;

    /** About the largest slot. */
    private static final long SLOT_BYTES = 40 << 20;

    /** In the order in which they are served. */
    enum Rank {
        LEADER,
        /** A follower that is about to lead, and has an allowance already. */
        WARM_HEIR,
        HEIR,
        /** Any other follower that has an allowance already. */
        WARM,
        COLD,
        /** One that is not next in line to lead, would open its slots quickly, or is cold on a node that has no time to open its slots. It gets nothing. */
        PUT_OFF
    }

    record Claim(Rank rank, long neededBytes) {
        boolean leads() {
            return rank == Rank.LEADER;
        }

        long leastBytes() {
            return Math.min(neededBytes, LEAST_GROWTH_BYTES);
        }

        /** With room to grow, and to hold a slot twice while a newer checkpoint of it is opened. */
        long wantedBytes() {
            return neededBytes + Math.min(neededBytes / 4, SLOT_BYTES + neededBytes / 64) + LEAST_GROWTH_BYTES;
        }
    }

    private SlotMemory() {}

    /**
     * Returns each claim's allowance.
     *
     * @param lentBytes the part of the budget that is only for leaders and heirs
     */
    static long[] divide(long budgetBytes, long lentBytes, List<Claim> claims) {
        long[] allowances = new long[claims.size()];
        long wantedByLeaders = claims.stream()
                .filter(Claim::leads)
                .mapToLong(claim -> claim.neededBytes() + LEAST_GROWTH_BYTES)
                .sum();
        long left = budgetBytes - wantedByLeaders;
        // A cold one needs room to spare, so that followers do not keep changing places.
        for (Rank rank : EnumSet.range(Rank.WARM_HEIR, Rank.COLD)) {
            for (int at = 0; at < allowances.length; at++) {
                Claim claim = claims.get(at);
                if (claim.rank == rank
                        && claim.wantedBytes() * (rank == Rank.COLD ? 2 : 1)
                                <= left - (rank.compareTo(Rank.HEIR) > 0 ? lentBytes : 0)) {
                    allowances[at] = claim.wantedBytes();
                    left -= allowances[at];
                }
            }
        }
        divideAmongLeaders(Math.max(0, wantedByLeaders + left), claims, allowances);
        return allowances;
    }

    /**
     * A shard that lacks even one byte waits for the disk in every round of events. So a shortage falls on as few shards as possible, the
     * last ones. Each keeps a little room, for the excerpts that it reads whatever its allowance.
     */
    private static void divideAmongLeaders(long budgetBytes, List<Claim> claims, long[] allowances) {
        List<Claim> leaders = claims.stream().filter(Claim::leads).toList();
        long surplus =
                budgetBytes - leaders.stream().mapToLong(Claim::neededBytes).sum();
        long left = budgetBytes;
        long keptForLater = leaders.stream().mapToLong(Claim::leastBytes).sum();
        for (int at = 0; at < allowances.length; at++) {
            if (claims.get(at).leads()) {
                long growth = Math.max(LEAST_GROWTH_BYTES, surplus / leaders.size());
                Claim claim = claims.get(at);
                keptForLater -= claim.leastBytes();
                allowances[at] = Math.min(
                        left, Math.clamp(left - keptForLater, claim.leastBytes(), claim.neededBytes() + growth));
                left -= allowances[at];
            }
        }
    }
}
