package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.server.raft.Tuning;
import hushcount.server.raft.gate.Gate;
import hushcount.server.raft.link.GroupLink;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.RaftServer;

/**
 * Spares a group its election time-out when the leader's process has died. The system then closes its connections, and refuses new
 * ones. The followers forget that leader, and the next in line stands. A split's child is spared its first time-out too.
 *
 * <p>A wrong guess costs nothing. The election begins with a pre-vote, which any follower that still hears the leader refuses.
 */
public final class EarlyElection {
    private static final Duration BETWEEN_CHILDS_TRIES = Duration.ofMillis(15);

    private final ReplicaParts parts;
    private final RatisRun run;
    private final RaftServer.Division division;

    EarlyElection(ReplicaParts parts, RatisRun run, RaftServer.Division division) {
        this.parts = parts;
        this.run = run;
        this.division = division;
    }

    /**
     * For a node whose connection has broken.
     *
     * @param members in the order in which they should lead
     */
    public void suspect(String node, List<String> members) {
        if (!run.leaderHint().equals(Optional.of(node))) {
            return;
        }
        GroupLink link = parts.link();
        long term = run.term();
        // The first leaves the others a moment to forget the leader too. Its log may be too short to win, so they
        // follow in turn.
        int place =
                members.stream().filter(member -> !member.equals(node)).toList().indexOf(link.self());
        Duration heartbeat = link.tuning().heartbeat();
        Duration wait = heartbeat.dividedBy(4).plus(heartbeat.multipliedBy(2L * place));
        var _ = link.reaches(node)
                .thenAcceptAsync(
                        isAlive -> {
                            if (!isAlive && forgetLeaderOf(term) && place >= 0) {
                                Environment.SYSTEM
                                        .after(wait)
                                        .execute(() -> parts.pool().execute(() -> standAfter(term)));
                            }
                        },
                        parts.pool());
    }

    /**
     * For the {@linkplain Gate#isFirstInLine first in line} of a group whose members have all restarted. It need not be loaded, since
     * only a leader can tell how much of the log to replay. It tries again while the others' gates are still shut.
     */
    void standAfterRestart() {
        Tuning tuning = parts.link().tuning();
        standUntil(
                parts.gate().floorTerm(),
                System.nanoTime() + tuning.voteTimeout().toNanos(),
                tuning.heartbeat().dividedBy(2),
                () -> true);
    }

    /**
     * For a split's child on the node that led its parent, and so has its listeners in memory. It stands as soon as it is loaded, since it
     * would have to pass the lead on before that. It tries again until another member runs too.
     */
    void succeedParent() {
        long untilNanos = System.nanoTime() + parts.link().tuning().patience().toNanos();
        standUntil(run.term(), untilNanos, BETWEEN_CHILDS_TRIES, this::couldLead);
    }

    /** Once a later term has begun, the timers take over. */
    private void standUntil(long lastTerm, long untilNanos, Duration gap, BooleanSupplier isReady) {
        synchronized (division) {
            if (!run.isUp()
                    || run.term() > lastTerm
                    || run.leaderHint().isPresent()
                    || System.nanoTime() - untilNanos > 0) {
                return;
            }
            if (isReady.getAsBoolean() && isSettledVoter()) {
                RatisInjector.stand(division);
            }
        }
        var _ = Environment.SYSTEM.schedule(
                gap, () -> parts.pool().execute(() -> standUntil(lastTerm, untilNanos, gap, isReady)));
    }

    private boolean couldLead() {
        return run.isUp() && parts.gate().isOpen() && run.driver().decides();
    }

    /** A new group has logged no members yet, so it asks Ratis. */
    private boolean isSettledVoter() {
        return !run.members().isChanging() && division.getRaftConf().getPeer(division.getId()) != null;
    }

    private boolean forgetLeaderOf(long term) {
        // Ratis's own lock for its roles.
        synchronized (division) {
            boolean stillFollows = run.term() == term && division.getInfo().isFollower();
            if (stillFollows) {
                RatisInjector.forgetLeader(division);
            }
            return stillFollows;
        }
    }

    /** A replica that could not lead at once, or whose group is changing, waits for its timer. */
    private void standAfter(long term) {
        synchronized (division) {
            if (couldLead()
                    && run.term() == term
                    && division.getInfo().isAlive()
                    && run.leaderHint().isEmpty()
                    && isSettledVoter()) {
                RatisInjector.stand(division);
            }
        }
    }
}
