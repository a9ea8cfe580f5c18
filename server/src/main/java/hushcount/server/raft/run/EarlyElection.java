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
 * ones. The followers forget that leader, and the next in line stands.
 *
 * <p>A wrong guess costs nothing. The election begins with a pre-vote, which any follower that still hears the leader refuses.
 */
public final class EarlyElection {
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
                    && voters.current().contains(parts.link().self())) {
                RatisInjector.stand(division);
            }
        }
    }
}
