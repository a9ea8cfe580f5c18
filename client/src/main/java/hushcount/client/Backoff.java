package hushcount.client;

import hushcount.wire.Bounds;

/** How long a lane waits for an answer, and how long it pauses after a try that failed. */
final class Backoff {
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long ROUTE_WAIT_MILLIS = 50;
    private static final long SHORTEST_PATIENCE_MILLIS = 600;

    private static final long SHORTEST_ASKING_GAP_MILLIS = 200;
    private static final long LONGEST_ASKING_GAP_MILLIS = 2_000;
    private static final long ASKING_MILLIS_PER_SHARD = 50;

    private int failures;
    private long failingSinceMillis;
    private boolean skippedPause;
    private long notBeforeMillis;
    /** How long the leader has lately taken to answer. It falls slowly, since asking a slow shard more makes it slower. */
    private long answerMillis;

    /**
     * Between two questions about a shard in trouble, which every other producer is asking too. Trouble that is long or
     * widespread is more likely overload than an election.
     */
    static long askingGapMillis(long troubleMillis, int troubledShards) {
        long gap = Bounds.clamp(troubleMillis / 8, SHORTEST_ASKING_GAP_MILLIS, LONGEST_ASKING_GAP_MILLIS);
        return Math.max(gap, troubledShards * ASKING_MILLIS_PER_SHARD);
    }

    /** Tries that failed since the last verdict. */
    int failures() {
        return failures;
    }

    boolean isOver(long now) {
        return now >= notBeforeMillis;
    }

    /** A try that takes this much longer than usual may have lost its leader. */
    long patienceMillis() {
        return Math.max(SHORTEST_PATIENCE_MILLIS, 2 * answerMillis);
    }

    void noteAnswer(long tookMillis) {
        answerMillis = Math.max(tookMillis, answerMillis * 3 / 4);
    }

    void succeeded() {
        failures = 0;
        skippedPause = false;
    }

    /** The pause grows with each failure. */
    void failed(long now) {
        long pauseMillis = failures == 0 ? 0 : FIRST_PAUSE_MILLIS << Math.min(failures, 10);
        failingSinceMillis = failures == 0 ? now : failingSinceMillis;
        notBeforeMillis = now + Math.min(pauseMillis, askingGapMillis(now - failingSinceMillis, 1));
        failures++;
    }

    /** @param pausedMillis the part of the pause that counts as over already */
    void foundBusy(long now, long pausedMillis) {
        failed(now);
        notBeforeMillis += answerMillis / 2 - pausedMillis;
    }

    /** For a try that goes to a named leader. Only every other such try is hurried: stale hints can form a circle. */
    void hurry(long now) {
        skippedPause = !skippedPause;
        if (skippedPause) {
            notBeforeMillis = now;
        }
    }

    /** A try that is in flight when a new route comes must be given up, so the route gets a head start. */
    void awaitRoute(long now) {
        notBeforeMillis = Math.max(notBeforeMillis, now + ROUTE_WAIT_MILLIS);
    }
}
