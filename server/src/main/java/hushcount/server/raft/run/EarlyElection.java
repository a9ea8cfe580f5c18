package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.server.raft.link.GroupLink;
import hushcount.server.raft.standing.Membership;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.RaftServer;

/**
 * Spares a group its election time-out when the leader's process has died. The system then closes its connections, and refuses new
 * ones. The followers forget that leader, and the next in line stands. A split's child is spared its first time-out too.
 *
 * <p>A wrong guess costs nothing. The election begins with a pre-vote, which any follower that still hears the leader refuses.
 */
public final class EarlyElection {
    private static final Duration BETWEEN_FIRST_TRIES = Duration.ofMillis(15);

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
     * For a split's child on the node that led its parent, and so has its listeners in memory. It stands as soon as it is loaded, and again
     * until another member runs too. Once any term has begun, the timers take over.
     */
    void succeedParent() {
        standOften(run.term(), System.nanoTime() + parts.link().tuning().patience().toNanos());
    }

    private void standOften(long term, long untilNanos) {
        if (run.isUp() && run.term() == term && System.nanoTime() - untilNanos < 0) {
            standAfter(term);
            var _ = Environment.SYSTEM.schedule(
                    BETWEEN_FIRST_TRIES, () -> parts.pool().execute(() -> standOften(term, untilNanos)));
        }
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
        boolean couldLead = run.isUp() && parts.gate().isOpen() && run.driver().decides();
        synchronized (division) {
            Membership voters = run.members();
            if (couldLead
                    && run.term() == term
                    && division.getInfo().isAlive()
                    && run.leaderHint().isEmpty()
                    && !voters.isChanging()
                    && division.getRaftConf().getPeer(division.getId()) != null) {
                RatisInjector.stand(division);
            }
        }
    }
}
