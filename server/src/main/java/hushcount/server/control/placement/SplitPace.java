package hushcount.server.control.placement;

import hushcount.server.admin.NodeReport.LedgerCopy;
import hushcount.server.control.reports.NodeReports;
import hushcount.server.view.LedgerShard;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the ledger splits that are under way together, for one round of planning. A child's events wait while it elects a leader
 * and opens its slots. Hashing makes all shards pass the size limit within seconds, so without a limit they would all wait at once.
 */
final class SplitPace {
    /** Splits happen as a minute ends, and its release waits for the slowest node. */
    private static final int MOST_SPLITS = 48;
    /** A cluster is not settled while a split is ordered, and no node of that shard may be stopped. The other minutes are for that. */
    private static final int MINUTES_BETWEEN_TURNS = 3;
    /** One in so many shards may split for its size in a turn, so all have done so within about 50 minutes. */
    private static final int SHARDS_FOR_AN_UNHURRIED_SPLIT = 24;

    private final int mostUnhurried;
    private final Set<String> leadersOfSplits = new HashSet<>();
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

    /** For a split that should not be put off. A leader opens only one large child at a time. */
    boolean allowsPrompt(LedgerShard shard, boolean isSlowToOpen) {
        return splitting < MOST_SPLITS
                && !(isSlowToOpen
                        && leadersOfSplits.contains(shard.placement().target().getFirst()));
    }

    boolean allowsUnhurried(LedgerShard shard) {
        return splitting < Math.min(mostUnhurried, MOST_SPLITS)
                && shard.placement().members().stream().noneMatch(busyNodes::contains);
    }

    void count(LedgerShard shard) {
        splitting++;
        leadersOfSplits.add(shard.placement().target().getFirst());
        busyNodes.addAll(shard.placement().members());
    }
}
