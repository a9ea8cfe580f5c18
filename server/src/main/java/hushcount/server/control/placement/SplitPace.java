package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the ledger splits that are under way together, for one round of planning. All producers wait while a child's nodes start it, and
 * for longer if those start others too. Hashing makes all shards pass the size limit within seconds, so they must take turns.
 */
final class SplitPace {
    /** Splits happen as a minute ends, and its release waits for the slowest node. */
    private static final int MOST_SPLITS = 48;
    /** A cluster is not settled while a split is ordered, and no node of that shard may be stopped. The other minutes are for that. */
    private static final int MINUTES_BETWEEN_TURNS = 3;
    /** One in so many shards may split for its size in a turn, so all have done so within about 50 minutes. */
    private static final int SHARDS_FOR_AN_UNHURRIED_SPLIT = 24;

    private final int mostUnhurried;
    /** These take part in a split, or share a shard with a copy that is away or starting, and so have its work to do too. */
    private final Set<String> busyNodes = new HashSet<>();

    private int splitting;

    SplitPace(List<LedgerShard> shards, NodeReports nodeReports, int minute) {
        mostUnhurried =
                minute % MINUTES_BETWEEN_TURNS == 0 ? Math.ceilDiv(shards.size(), SHARDS_FOR_AN_UNHURRIED_SPLIT) : 0;
        for (LedgerShard shard : shards) {
            if (!hasAllCopiesReady(shard, nodeReports)) {
                busyNodes.addAll(shard.placement().members());
            }
        }
    }

    static boolean hasAllCopiesReady(LedgerShard shard, NodeReports nodeReports) {
        return shard.placement().members().stream()
                .allMatch(node -> nodeReports
                        .ledger(node, shard.id())
                        .filter(LedgerCopy::ready)
                        .isPresent());
    }

    /** For a split that should not be put off. */
    boolean allowsPrompt() {
        return splitting < MOST_SPLITS;
    }

    boolean allowsIfNodesAreFree(LedgerShard shard) {
        return allowsPrompt() && shard.placement().members().stream().noneMatch(busyNodes::contains);
    }

    boolean allowsUnhurried(LedgerShard shard) {
        return splitting < mostUnhurried && allowsIfNodesAreFree(shard);
    }

    void count(LedgerShard shard) {
        splitting++;
        busyNodes.addAll(shard.placement().members());
    }
}
