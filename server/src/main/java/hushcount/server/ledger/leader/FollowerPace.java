package hushcount.server.ledger.leader;

import hushcount.server.raft.FollowerLag;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one follower within a few seconds' work of its leader, since a failover may have to wait for all that it lacks.
 *
 * <p>Where {@link SlowFollowers} allows it, a follower starts to <em>set the pace</em> when it works steadily, needs over {@link #CATCH_UP_SECONDS} for what it lacks, and
 * still loses ground. So one that is dead, paused or catching up after a restart slows nobody. It stops setting the pace when it
 * stalls, or has kept up for {@link #RELEASE_SECONDS}.
 *
 * <p>For example, a follower that takes 1 MB a second may lack 3 MB. If it lacks 2 MB, half of the remaining 1 MB is admitted until the
 * next look. Times are seconds on any steady clock.
 */
final class FollowerPace {
    static final double CATCH_UP_SECONDS = 3;

    private static final double MEASURING_SECONDS = 2;
    private static final double RELEASE_SECONDS = 10;

    /** One longer gap in its progress is taken for a pause, after which its speed is measured anew. Further ones are its way of working. */
    private static final double GAP_SECONDS = 2.5;

    /** A follower has stalled after so long without progress, or after twice its last gap if that is longer. */
    private static final double STALL_SECONDS = 20;

    private static final double LONGEST_STALL_SECONDS = 120;

    /** A slower follower counts as stalled, since its pace would all but stop the shard. */
    private static final double LEAST_BYTES_PER_SECOND = 4 << 10;

    private static final long CAUGHT_UP_BYTES = 64 << 10;

    /** The part of its speed that is admitted however far it is behind. */
    private static final double TRICKLE = 0.25;

    private static final double FADING = 0.8;

    private record Sample(double seconds, FollowerLag lag) {}

    /** Taken when it had made progress and was still behind. At other times its progress shows the load, and not its speed. */
    private final Deque<Sample> atWork = new ArrayDeque<>();

    /** Fading sums of the admitted batches, and of what they added to the log. With rollups that is many times as much. */
    private double recentBatchBytes = 1;

    private double recentLogBytes = 1;
    private boolean hasAdmittedSinceLast;

    private Sample last;
    /** The last in which it had made progress, or lacked nothing. */
    private Sample progressed;

    /** The same before its pause, for as long as that may prove to be the first of many. */
    private @Nullable Sample beforePause;

    /** The last one that was longer than {@link #GAP_SECONDS}; 0 once it has worked steadily again. */
    private double gapSeconds;

    private double gapEndedAt;
    private double struggledAt;

    /** 0 while unknown. */
    private double bytesPerSecond;

    private boolean setsPace;
    private boolean hasPaused;

    /** One batch may overdraw it, since a batch can be larger than all that is admitted in a second. */
    private double creditBytes;

    /** For batches that fit into it whole, so that the debt of large ones starves no small producer. */
    private double smallChangeBytes;

    FollowerPace(double seconds, FollowerLag lag) {
        last = new Sample(seconds, lag);
        progressed = last;
    }

    /** To be called about twice a second. One that may not set the pace is only measured. */
    void observe(double seconds, FollowerLag lag, boolean maySetPace) {
        Sample before = last;
        last = new Sample(seconds, lag);
        measureGrowth(before.lag(), lag);
        if (lag.behindBytes() <= CAUGHT_UP_BYTES) {
            noteCaughtUp();
        } else {
            noteProgress(lag.doneBytes() - before.lag().doneBytes());
        }
        if (needsOver(CATCH_UP_SECONDS / 6)) {
            struggledAt = seconds;
        } else {
            hasPaused = false;
        }
        setsPace &= maySetPace && seconds - struggledAt < RELEASE_SECONDS;
        renewCredit(seconds - before.seconds());
    }

    /** A slow node falls silent for seconds at a time, and measuring it anew would let the full load in meanwhile. */
    boolean outlastsSilenceAt(double seconds) {
        return seconds - last.seconds() <= STALL_SECONDS;
    }

    boolean admits(int batchBytes) {
        return !setsPace || creditBytes > 0 || logBytesOf(batchBytes) <= smallChangeBytes;
    }

    void charge(int batchBytes) {
        double logBytes = logBytesOf(batchBytes);
        creditBytes -= logBytes;
        smallChangeBytes -= logBytes <= smallChangeBytes ? logBytes : 0;
        recentBatchBytes += batchBytes;
        hasAdmittedSinceLast = true;
    }

    /** Whether it slows the shard, or would make a failover wait. */
    boolean lags() {
        return setsPace || needsOver(CATCH_UP_SECONDS);
    }

    boolean setsPace() {
        return setsPace;
    }

    long behindBytes() {
        return last.lag().behindBytes();
    }

    private double logBytesOf(int batchBytes) {
        return batchBytes * Math.max(1, recentLogBytes / recentBatchBytes);
    }

    private void measureGrowth(FollowerLag before, FollowerLag now) {
        if (before.doneBytes() > 0 && now.doneBytes() > 0) {
            recentLogBytes +=
                    Math.max(0, now.doneBytes() + now.behindBytes() - before.doneBytes() - before.behindBytes());
        }
        if (hasAdmittedSinceLast) {
            recentLogBytes *= FADING;
            recentBatchBytes *= FADING;
            hasAdmittedSinceLast = false;
        }
    }

    private boolean needsOver(double seconds) {
        return behindBytes() > Math.max(CAUGHT_UP_BYTES, seconds * bytesPerSecond);
    }

    private void noteCaughtUp() {
        atWork.clear();
        progressed = last;
        beforePause = null;
        if (!setsPace) {
            bytesPerSecond = 0;
        } else if (creditBytes <= 0) {
            // It has done all that it was given, so it may have become faster.
            bytesPerSecond *= 2;
        }
    }

    private void noteProgress(long bytes) {
        double idleSeconds = last.seconds() - progressed.seconds();
        double stallSeconds = Math.clamp(2 * gapSeconds, STALL_SECONDS, LONGEST_STALL_SECONDS);
        if (bytes < 0 || idleSeconds > (setsPace || hasPaused ? stallSeconds : GAP_SECONDS)) {
            hasPaused = true;
            beforePause = bytes < 0 ? null : progressed;
            atWork.clear();
            bytesPerSecond = 0;
            setsPace = false;
        } else if (beforePause != null && !atWork.isEmpty() && idleSeconds > GAP_SECONDS) {
            // The next fit may be long in coming, and the whole load would be let in until then.
            atWork.addFirst(beforePause);
            measureSpeed(last.seconds() - beforePause.seconds());
            beforePause = null;
        }
        if (bytes > 0) {
            noteGap(idleSeconds);
            progressed = last;
            atWork.add(last);
            // A slow disk works in fits, between which it syncs other files.
            measureSpeed(setsPace ? STALL_SECONDS : MEASURING_SECONDS);
        }
    }

    private void noteGap(double idleSeconds) {
        if (idleSeconds > GAP_SECONDS) {
            gapSeconds = idleSeconds;
            gapEndedAt = last.seconds();
        } else if (last.seconds() - gapEndedAt > STALL_SECONDS) {
            gapSeconds = 0;
            beforePause = null;
        }
    }

    private void measureSpeed(double windowSeconds) {
        Sample first = atWork.removeFirst();
        while (!atWork.isEmpty() && last.seconds() - atWork.getFirst().seconds() >= windowSeconds) {
            first = atWork.removeFirst();
        }
        atWork.addFirst(first);
        double seconds = last.seconds() - first.seconds();
        if (seconds >= MEASURING_SECONDS) {
            bytesPerSecond = (last.lag().doneBytes() - first.lag().doneBytes()) / seconds;
            boolean losesGround = behindBytes() >= first.lag().behindBytes() && needsOver(CATCH_UP_SECONDS);
            setsPace = (setsPace || losesGround) && bytesPerSecond >= LEAST_BYTES_PER_SECOND;
        }
    }

    /** Only half of the room is given out, since what a batch adds to the log is an estimate. */
    private void renewCredit(double seconds) {
        double roomBytes = CATCH_UP_SECONDS * bytesPerSecond - behindBytes();
        double trickleBytes = TRICKLE * bytesPerSecond * seconds;
        if (!setsPace) {
            creditBytes = 0;
        } else if (roomBytes > 0) {
            creditBytes = roomBytes / 2;
        } else {
            creditBytes = Math.min(0, creditBytes) + trickleBytes;
        }
        smallChangeBytes = trickleBytes / 2;
    }
}
