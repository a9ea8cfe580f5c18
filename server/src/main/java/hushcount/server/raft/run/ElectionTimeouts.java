package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's time-outs, stretched while the group has no leader and votes are slow. A vote must be synced, and Ratis drops one
 * that takes longer than a round. The stretched range is wide, since two that stand within one sync split the vote.
 * They also allow for recent {@link Stalls}, with or without a leader.
 */
final class ElectionTimeouts implements DivisionProperties {
    private final DivisionProperties usual;
    private final Duration longest;
    private final Stalls stalls;
    private final BooleanSupplier knowsLeader;
    private final Runnable whenStretched;
    /** Ratis reads the least and then the most, and fails if that has fallen below it meanwhile. */
    private final ThreadLocal<Long> lastLeastNanos = ThreadLocal.withInitial(() -> 0L);

    private long slowestVoteNanos;
    private @Nullable Long votingSinceNanos;

    ElectionTimeouts(DivisionProperties usual, Tuning tuning, BooleanSupplier knowsLeader, Runnable whenStretched) {
        this.usual = usual;
        this.longest = tuning.patience();
        this.stalls = new Stalls(Environment.SYSTEM, tuning);
        this.knowsLeader = knowsLeader;
        this.whenStretched = whenStretched;
    }

    Stalls stalls() {
        return stalls;
    }

    /** A candidate tells its voters, so that they leave it the time. */
    synchronized Duration slowestVote() {
        return Duration.ofNanos(slowestVoteNanos);
    }

    /** Notes that a vote, or a part of one, has taken from then until now. */
    void voteTookSince(long startNanos) {
        voteTook(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    synchronized void voteTook(Duration time) {
        slowestVoteNanos = Math.max(slowestVoteNanos, time.toNanos());
        if (stretchedNanos() > 0) {
            whenStretched.run();
        }
    }

    /** This replica begins to answer a candidate. One at a time. */
    synchronized void votingBegins() {
        votingSinceNanos = System.nanoTime();
    }

    synchronized void votingEnds() {
        if (votingSinceNanos != null) {
            voteTookSince(votingSinceNanos);
            votingSinceNanos = null;
        }
    }

    @Override
    public TimeDuration minRpcTimeout() {
        long stretched = Math.max(stretchedNanos(), stalls.allowance().toNanos());
        lastLeastNanos.set(stretched);
        return stretched == 0 ? usual.minRpcTimeout() : TimeDuration.valueOf(stretched, TimeUnit.NANOSECONDS);
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long least = Math.max(stalls.allowance().toNanos(), lastLeastNanos.get());
        long stretched = Math.max(2 * stretchedNanos(), least * 4 / 3);
        lastLeastNanos.remove();
        return stretched == 0 ? usual.maxRpcTimeout() : TimeDuration.valueOf(stretched, TimeUnit.NANOSECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return usual.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return usual.rpcSlownessTimeout();
    }

    /** The least time-out that slow votes need; 0 if the usual one will do. */
    private synchronized long stretchedNanos() {
        if (knowsLeader.getAsBoolean()) {
            slowestVoteNanos = 0;
            return 0;
        }
        long voteNanos =
                Math.max(slowestVoteNanos, votingSinceNanos == null ? 0 : System.nanoTime() - votingSinceNanos);
        long needed = Math.min(voteNanos * 3 / 2, longest.toNanos());
        return needed > usual.minRpcTimeout().toLong(TimeUnit.NANOSECONDS) ? needed : 0;
    }
}
