package hushcount.server.shuffle.feed;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One open {@link DeltaFeed#pull}, and which replicas it has tried. Times are milliseconds of a steady clock. */
final class Pull {
    /** A seal that is this late is asked of one more replica, in case the first is paused or cut off. */
    private static final int HEDGE_MILLIS = 250;

    private static final int PAUSE_MILLIS = 50;
    /** Every node asks a stuck shard, whose three nodes need their time to recover. */
    private static final int LONGEST_PAUSE_MILLIS_PER_NODE = 10;

    final Poll.Ask ask;
    final CompletableFuture<DeltaFeed.Outcome> outcome = new CompletableFuture<>();
    /** The nodes with a poll open or drafted, oldest first. */
    final List<String> asking = new ArrayList<>();

    private final Set<String> unhelpful = new HashSet<>();
    private DeltaFeed.@Nullable DeadEnd deadEnd;

    private long pausedUntil = Long.MIN_VALUE;
    private long hedgeFrom;
    private boolean overdue;
    private long overdueSince;

    Pull(Poll.Ask ask) {
        this.ask = ask;
    }

    /** Notes that the minute being pulled is over. */
    void fallOverdue(long now) {
        if (!overdue) {
            overdue = true;
            overdueSince = now;
            hedgeFrom = now;
        }
    }

    /** From when it may join a poll. It is more patient by the time that the other pulls may take. */
    long readyAt(int crowdMillis) {
        if (asking.isEmpty()) {
            return pausedUntil;
        }
        return overdue ? Math.max(pausedUntil, hedgeFrom + HEDGE_MILLIS + crowdMillis) : Long.MAX_VALUE;
    }

    /**
     * The first of the replicas that is worth asking now. Once none has helped, it gives up if one of them said that none
     * can, and otherwise starts again after a pause.
     */
    @Nullable
    String choose(List<String> replicas, long now, int crowdMillis, int nodes) {
        for (String node : replicas) {
            if (!asking.contains(node) && !unhelpful.contains(node)) {
                return node;
            }
        }
        if (deadEnd == null) {
            unhelpful.clear();
        } else if (asking.isEmpty()) {
            outcome.complete(deadEnd);
        }
        long stuckMillis =
                overdue ? Math.min((now - overdueSince) / 4, (long) nodes * LONGEST_PAUSE_MILLIS_PER_NODE) : 0;
        pausedUntil = now + PAUSE_MILLIS + crowdMillis + stuckMillis;
        return null;
    }

    void sentTo(String node, long now) {
        asking.add(node);
        hedgeFrom = now;
    }

    void heardFrom(String node) {
        asking.remove(node);
    }

    void avoid(String node) {
        unhelpful.add(node);
    }

    void avoid(String node, DeltaFeed.DeadEnd reason) {
        avoid(node);
        deadEnd = reason;
    }
}
