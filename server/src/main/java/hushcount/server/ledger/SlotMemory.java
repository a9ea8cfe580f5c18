package hushcount.server.ledger;

import java.util.List;

/**
 * Divides a node's memory for open slots. The shards that it leads come first, and their slots take turns if they do not fit.
 * What is left keeps followers warm, each wholly or not at all, so that they can take over without reading their files.
 */
final class SlotMemory {
    /** For a shard's first events, which come before the next division. */
    private static final long LEAST_GROWTH_BYTES = 4 << 20;

    /** @param isWarm whether it had an allowance until now */
    record Claim(boolean leads, boolean isWarm, long neededBytes) {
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
        // Warm followers go first, and a cold one needs room to spare, so that followers do not keep changing places.
        for (boolean warm : List.of(true, false)) {
            for (int at = 0; at < allowances.length; at++) {
                Claim claim = claims.get(at);
                if (!claim.leads && claim.isWarm == warm && claim.wantedBytes() * (warm ? 1 : 2) <= left) {
                    allowances[at] = claim.wantedBytes();
                    left -= allowances[at];
                }
            }
        }
        double share = Math.max(0, wantedByLeaders + left) / (double) Math.max(1, wantedByLeaders);
        for (int at = 0; at < allowances.length; at++) {
            if (claims.get(at).leads) {
                allowances[at] = (long) (share * claims.get(at).wantedBytes());
            }
        }
        return allowances;
    }
}
