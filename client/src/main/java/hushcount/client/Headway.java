package hushcount.client;

/**
 * Notices when a lane's shard answers, but more slowly than its events come, and tells how far the other lanes may then run ahead.
 * Otherwise fast shards would take all that is offered. The slow shard's node must copy and count those events too, which leaves it
 * even less time for its own, and callers wait for those.
 *
 * <p>Times are those at which events were handed to the client. For example, if the shard has come to the events of 12:00:10, the other
 * lanes send those up to 12:00:12. Only time that it lost while it was answering counts. So a shard that is down, or catches up after a
 * fault, holds up nobody.
 */
final class Headway {
    static final long NO_LIMIT = Long.MAX_VALUE;

    /** Covers the chance differences between shards, so that all the slow ones stay busy. */
    private static final long LEEWAY_MILLIS = 2_000;

    /** Keeps the batches of the lanes that are held back from becoming tiny. */
    private static final long STEP_MILLIS = 250;

    /** A shard without a verdict for longer is not merely slow. */
    private static final long SILENCE_MILLIS = 8_000;

    /** The first event that has yet to be sent. */
    private long reachedMillis;
    /** The same, plus the time that a fault has cost. */
    private long creditedMillis;

    private long answeringUntilMillis = Long.MIN_VALUE;
    private boolean setsPace;

    /**
     * @param wasFull whether the batch left events behind that it was allowed to take. If not, the shard is not what they wait for.
     * @param limitMillis the one that the batch was taken under
     * @param nextMillis of the lane's first waiting event, or now if there is none
     */
    void judged(boolean wasFull, long limitMillis, long nextMillis, long now) {
        long gainedMillis = Math.max(0, nextMillis - reachedMillis);
        reachedMillis += gainedMillis;
        if (now > answeringUntilMillis) {
            creditedMillis = Math.max(reachedMillis, Math.min(now, limitMillis));
        } else {
            creditedMillis = wasFull ? Math.min(now, creditedMillis + gainedMillis) : reachedMillis;
        }
        setsPace = wasFull && now - creditedMillis > LEEWAY_MILLIS;
        answeringUntilMillis = now + SILENCE_MILLIS;
    }

    void lostLeader() {
        answeringUntilMillis = Long.MIN_VALUE;
    }

    /** Other lanes should send no later events. */
    long limitMillis(long now) {
        return setsPace && now <= answeringUntilMillis
                ? (creditedMillis + LEEWAY_MILLIS) / STEP_MILLIS * STEP_MILLIS
                : NO_LIMIT;
    }
}
