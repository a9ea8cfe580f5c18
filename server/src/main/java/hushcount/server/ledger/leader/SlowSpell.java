package hushcount.server.ledger.leader;

import java.time.Duration;

/**
 * For how long a leader has been slow in itself: its verdicts come late, although it gives far fewer than a sound machine can.
 *
 * <p>A single prompt verdict or an idle instant does not end a spell. A slow leader has both whenever its producers pause, and one
 * producer pauses after every answer. Thread-safe.
 */
final class SlowSpell {
    /** The spell is over after so long without a sign of it. */
    private static final long QUIET_NANOS = Duration.ofSeconds(3).toNanos();

    /** Of batches. A leader that answers so many is late for its load. */
    private static final double SOUND_BYTES_A_SECOND = Credit.MOST_BYTES / 2.0;

    /** About the time over which that is averaged. */
    private static final double FADING_SECONDS = 3;

    private double fadingBytes;
    private boolean hasAnsweredLate;
    private long observedNanos;
    private long signNanos;
    private long lengthNanos;

    SlowSpell(long nowNanos) {
        observedNanos = nowNanos;
        signNanos = nowNanos - QUIET_NANOS;
    }

    synchronized void answered(long batchBytes, boolean isLate) {
        fadingBytes += batchBytes;
        hasAnsweredLate |= isLate;
    }

    /**
     * To be called several times a second.
     *
     * @param isStalled whether events have been waiting for a while, and none had a prompt verdict
     * @param takesATrickle whether its own backlog lets in next to nothing, which its verdicts do not show
     */
    synchronized void observe(long nowNanos, boolean isStalled, boolean takesATrickle) {
        fadingBytes *= Math.exp((observedNanos - nowNanos) / 1e9 / FADING_SECONDS);
        observedNanos = nowNanos;
        boolean answersLittle = fadingBytes / FADING_SECONDS < SOUND_BYTES_A_SECOND;
        boolean goesOn = nowNanos - signNanos < QUIET_NANOS;
        lengthNanos = goesOn ? lengthNanos : 0;
        if (((hasAnsweredLate || isStalled) && answersLittle) || takesATrickle) {
            lengthNanos += goesOn ? nowNanos - signNanos : 0;
            signNanos = nowNanos;
        }
        hasAnsweredLate = false;
    }

    /** Instead of {@link #observe}, for a time that says nothing about the machine. The spell neither grows nor ends in it. */
    synchronized void skipTo(long nowNanos) {
        signNanos += nowNanos - observedNanos;
        observedNanos = nowNanos;
        hasAnsweredLate = false;
    }

    synchronized void end(long nowNanos) {
        observedNanos = nowNanos;
        signNanos = nowNanos - QUIET_NANOS;
        lengthNanos = 0;
    }

    synchronized boolean isLongerThan(Duration time) {
        return lengthNanos > time.toNanos();
    }
}
