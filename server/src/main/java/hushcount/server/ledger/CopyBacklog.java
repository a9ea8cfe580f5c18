package hushcount.server.ledger;

/**
 * The work that one copy has taken on and not yet done. A takeover there would have to wait for it.
 *
 * @param unappliedBytes of the log
 * @param unwrittenBytes effects that wait in the heap for their run
 * @param overdueBytes effects that checkpoints should have taken in, and that opening the slots would replay
 * @param slotBytes the memory that all its slots take, since a larger shard may have more overdue
 */
record CopyBacklog(long unappliedBytes, long unwrittenBytes, long overdueBytes, long slotBytes) {
    static final CopyBacklog NONE = new CopyBacklog(0, 0, 0, 0);

    /** Under half a second's work on one core. */
    private static final double LIMIT_BYTES = 32 << 20;

    /** The largest part, as a multiple of its limit. See {@link Throttle}. */
    double pressure() {
        return Math.max(unappliedBytes / LIMIT_BYTES, filesPressure());
    }

    /** The same for the parts that the files' upkeep works off. */
    double filesPressure() {
        return Math.max(unwrittenBytes / LIMIT_BYTES, overdueBytes / Math.max(2 * LIMIT_BYTES, slotBytes / 2.0));
    }

    /** Whether the disk seems to have stopped, so that even a trickle of events would fill the heap. */
    boolean endangersHeap() {
        return unwrittenBytes > Throttle.HIGHEST_PRESSURE * LIMIT_BYTES;
    }

    /** Whether the checkpoints are further behind than the throttle lets them get, as on a follower that no majority needs. */
    boolean hasOutrunUpkeep() {
        return filesPressure() > Throttle.HIGHEST_PRESSURE + 0.25;
    }

    /** In words for the operator. */
    String describe() {
        return "%s MiB of its log to apply, and %s MiB of effects to write or checkpoint"
                .formatted(unappliedBytes >> 20, (unwrittenBytes + overdueBytes) >> 20);
    }
}
