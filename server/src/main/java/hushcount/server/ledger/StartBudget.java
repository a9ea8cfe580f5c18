package hushcount.server.ledger;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Bounds what a node must replay after a crash, before the shards that it should lead can judge: the logs since their snapshots, and the
 * tails of their slots. Each copy has limits of its own, but a node with many shards or few processors needs more snapshots and
 * checkpoints than those ask for. journal/opening-slots.md has what they cost.
 */
record StartBudget(int processors, List<Lead> leads) {
    /** About a second's work for a processor that has just started. */
    private static final long LOG_BYTES_A_PROCESSOR = 40 << 20;
    /** About two seconds' work. A byte of a tail takes five times as long to open as one of an image. */
    private static final long TAIL_BYTES_A_PROCESSOR = 256 << 20;

    /**
     * A copy of a shard that this node should lead.
     *
     * @param logBytes of the entries that it has applied since its last snapshot
     */
    record Lead(int shard, long slotBytes, long logBytes) {}

    /** See {@link hushcount.server.ledger.files.Limits#quickTailShare}. */
    double tailShare() {
        return TAIL_BYTES_A_PROCESSOR
                * processors
                / leads.stream().mapToDouble(Lead::slotBytes).sum();
    }

    /** The shard with the longest log, if all together are too long. */
    Optional<Integer> dueForSnapshot() {
        return leads.stream().mapToLong(Lead::logBytes).sum() > LOG_BYTES_A_PROCESSOR * processors
                ? leads.stream().max(Comparator.comparingLong(Lead::logBytes)).map(Lead::shard)
                : Optional.empty();
    }
}
