package hushcount.server.ledger;

import hushcount.server.ledger.state.Standing;
import hushcount.server.shuffle.outbox.Cursor;
import hushcount.server.shuffle.outbox.Outbox;
import hushcount.server.view.LedgerShard;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a rescued copy from logging anything until it is known to hold all that was published. Otherwise it would
 * acknowledge events that no counter will take, against caps that it has partly forgotten.
 */
final class RescueProof {
    private volatile long provenSerial;
    private volatile long disprovenSerial;

    boolean isOwed(LedgerShard shard) {
        return shard.rescue() != null && shard.rescue().serial() != provenSerial;
    }

    boolean hasFailed(LedgerShard shard) {
        return isOwed(shard) && shard.rescue() != null && shard.rescue().serial() == disprovenSerial;
    }

    /** For a copy that leads, and so has applied its whole log. */
    void seek(LedgerShard shard, Standing standing, Outbox outbox, int nextMinute) throws IOException {
        LedgerShard.Rescue order = shard.rescue();
        if (order == null || !isOwed(shard)) {
            return;
        }
        // A copy that has missed a split would judge the child's listeners too.
        boolean sameListeners =
                standing.range().equals(shard.range()) || standing.children().contains(shard.splitChild());
        if (sameListeners
                && standing.openMinute() >= nextMinute
                && passes(shard.id(), order.published(), outbox, nextMinute)) {
            provenSerial = order.serial();
        } else {
            disprovenSerial = order.serial();
        }
    }

    /** After a later release the place may be trimmed, but then the counters have followed this history past it. */
    private static boolean passes(int shard, LedgerShard.@Nullable Place published, Outbox outbox, int nextMinute)
            throws IOException {
        return published == null
                || nextMinute - 1 > published.sealedMinute()
                || Set.of(Outbox.Relation.BEHIND, Outbox.Relation.AT_END)
                        .contains(outbox.relationOf(Cursor.at(shard, published)));
    }
}
