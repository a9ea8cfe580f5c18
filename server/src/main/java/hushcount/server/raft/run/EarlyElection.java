package hushcount.server.raft.run;

import hushcount.env.Environment;
import hushcount.server.raft.gate.Gate;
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

    /**
     * For the {@linkplain Gate#isFirstInLine first in line} of a group whose members have all restarted. It need not be loaded, since
     * only a leader can tell how much of the log to replay. It tries again while the others' gates are still shut.
     */
    void standAfterRestart() {
        long untilNanos =
                System.nanoTime() + parts.link().tuning().voteTimeout().toNanos();
        standUntil(parts.gate().floorTerm(), untilNanos);
    }

    private void standUntil(long lastTerm, long untilNanos) {
        synchronized (division) {
            if (!run.isUp()
                    || run.term() > lastTerm
                    || run.leaderHint().isPresent()
                    || System.nanoTime() - untilNanos > 0) {
                return;
            }
            if (!run.members().isChanging() && division.getRaftConf().getPeer(division.getId()) != null) {
                RatisInjector.stand(division);
            }
        }
        Environment.SYSTEM
                .after(parts.link().tuning().heartbeat().dividedBy(2))
                .execute(() -> parts.pool().execute(() -> standUntil(lastTerm, untilNanos)));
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
