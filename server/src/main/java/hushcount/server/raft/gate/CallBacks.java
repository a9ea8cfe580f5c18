package hushcount.server.raft.gate;

import hushcount.env.Clock;
import hushcount.server.raft.Tuning;

/** The calls by which followers show their leader that it can be dialled. Raft's own all go the other way. */
final class CallBacks {
    private static final int MOST_MISSED = 3;

    private final Clock clock;
    private final long gapNanos;
    private long sentNanos;
    private long countedNanos;
    private int missed;

    CallBacks(Clock clock, Tuning tuning) {
        this.clock = clock;
        // A little less, so that each regular roll call counts.
        gapNanos = tuning.rollCall().minus(tuning.heartbeat()).toNanos();
        sentNanos = clock.nanoTime() - gapNanos;
        countedNanos = sentNanos;
    }

    /** On a follower: whether to call now. */
    synchronized boolean isDue() {
        boolean due = clock.nanoTime() - sentNanos >= gapNanos;
        sentNanos = due ? clock.nanoTime() : sentNanos;
        return due;
    }

    synchronized void received() {
        missed = 0;
    }

    /**
     * On the leader, after a roll call. It counts roll calls and not time, so that a pause here accuses nobody.
     *
     * @param answered whether enough of the others have answered to elect a leader among themselves
     */
    synchronized boolean areOverdue(boolean answered) {
        if (!answered) {
            missed = 0;
        } else if (clock.nanoTime() - countedNanos >= gapNanos) {
            countedNanos = clock.nanoTime();
            return ++missed > MOST_MISSED;
        }
        return false;
    }
}
