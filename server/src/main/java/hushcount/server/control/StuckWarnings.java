package hushcount.server.control;

import java.time.Duration;

/**
 * Spaces the warnings of a node that cannot join the controller. Its log is then all that an operator has, so a reason that
 * has changed is told soon, while the same one is repeated seldom. Times are nanoseconds on any steady clock.
 */
final class StuckWarnings {
    static final Duration FIRST = Duration.ofSeconds(10);
    static final Duration AFTER_CHANGE = Duration.ofSeconds(3);
    static final Duration REPEAT = Duration.ofMinutes(1);

    private long sinceNanos;
    private boolean hasWarned;
    private String lastReason = "";

    /** Also at the node's start. */
    void noteWorking(long nowNanos) {
        sinceNanos = nowNanos;
        hasWarned = false;
    }

    /** Whether to log this reason now. */
    boolean take(String reason, long nowNanos) {
        Duration pause = !hasWarned ? FIRST : reason.equals(lastReason) ? REPEAT : AFTER_CHANGE;
        if (nowNanos - sinceNanos <= pause.toNanos()) {
            return false;
        }
        sinceNanos = nowNanos;
        hasWarned = true;
        lastReason = reason;
        return true;
    }
}
