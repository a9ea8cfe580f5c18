package hushcount.server.ledger;

import java.util.EnumSet;
import java.util.List;

/**
 * Divides a node's memory for open slots. The shards that it leads come first, and their slots take turns if they do not fit.
 * What is left keeps followers warm, each wholly or not at all, so that they can take over without reading their files.
 */
final class SlotMemory {
    /** For a shard's first events, which come before the next division. */
    private static final long LEAST_GROWTH_BYTES = 4 << 20;

    /** In the order in which they are served. */
    enum Rank {
        LEADER,
        /** A follower that is about to lead, and has an allowance already. */
        WARM_HEIR,
        HEIR,
        /** Any other follower that has an allowance already. */
        WARM,
        COLD,
        /** A cold one on a node that has no time to open its slots. It gets nothing. */
        PUT_OFF
    }

    record Claim(Rank rank, long neededBytes) {
        boolean leads() {
            return rank == Rank.LEADER;
        }

        /** With room to grow, and to hold a slot twice while a newer checkpoint of it is opened. */
        long wantedBytes() {
            return neededBytes + neededBytes / 4 + LEAST_GROWTH_BYTES;
        }
    }

    private SlotMemory() {}

    /** Returns each claim's allowance. */
    static long[] divide(long budgetBytes, List<Claim> claims) {
        long[] allowances = new long[claims.size()];
        long wantedByLeaders = claims.stream()
                .filter(Claim::leads)
                .mapToLong(Claim::wantedBytes)
                .sum();
        long left = budgetBytes - wantedByLeaders;
        // A cold one needs room to spare, so that followers do not keep changing places.
        for (Rank rank : EnumSet.range(Rank.WARM_HEIR, Rank.COLD)) {
            for (int at = 0; at < allowances.length; at++) {
                Claim claim = claims.get(at);
                if (claim.rank == rank && claim.wantedBytes() * (rank == Rank.COLD ? 2 : 1) <= left) {
                    allowances[at] = claim.wantedBytes();
                    left -= allowances[at];
                }
            }
        }
        double share = Math.max(0, wantedByLeaders + left) / (double) Math.max(1, wantedByLeaders);
        for (int at = 0; at < allowances.length; at++) {
            if (claims.get(at).leads()) {
                allowances[at] = (long) (share * claims.get(at).wantedBytes());
            }
        }
        return allowances;
    }
}
