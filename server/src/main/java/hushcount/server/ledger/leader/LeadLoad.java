package hushcount.server.ledger.leader;

/**
 * How much a node has to do, as far as that decides whether it should take another lead.
 *
 * @param ledShare of all the cluster's listeners, in the shards that it leads
 * @param heldShare the same in all its copies, led or not
 * @param busyShare of its processors' time, lately
 */
public record LeadLoad(double ledShare, double heldShare, double busyShare) {
    /** Sums of equal shares may differ in their last bits. */
    private static final double TOLERANCE = 1e-9;

    private static final double BUSIEST_HEIR = 0.85;

    /** Whether it would still lead less with that shard than the node that leads it now. */
    boolean staysBelow(double otherLedShare, double shardShare) {
        return ledShare + shardShare < otherLedShare - TOLERANCE;
    }

    /** Leading a shard takes about twice the processor time of following it. */
    boolean hasProcessorFor(double shardShare) {
        double work = heldShare + ledShare;
        return busyShare * (work + shardShare) <= BUSIEST_HEIR * work;
    }

    /** The same for a shard of a third of its copies' size, which is what a node usually leads. */
    boolean hasProcessorForALead() {
        return hasProcessorFor(heldShare / 3);
    }

    LeadLoad withLead(double shardShare) {
        return new LeadLoad(ledShare + shardShare, heldShare, busyShare);
    }
}
