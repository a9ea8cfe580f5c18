package hushcount.server.raft.run;

import hushcount.env.Clock;
import hushcount.server.raft.Tuning;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The recent false alarms of a group: times when a member was silent for over an election time-out, and then proved to be
 * alive. One is a mishap, and changes nothing. From the second on, the group allows for the next.
 */
final class Stalls {
    private record Stall(long endedNanos, long nanos) {}

    private final Clock clock;
    private final Tuning tuning;
    /** They do not overlap, so their memory bounds their number. */
    private final Deque<Stall> recent = new ArrayDeque<>();

    /** The members whose last call failed. */
    private final Set<String> down = new HashSet<>();

    /** The last leader, until it answers a call. */
    private @Nullable String leader;

    private long leaderHeardNanos;
    private long toldNanos;
    private long toldUntilNanos;

    Stalls(Clock clock, Tuning tuning) {
        this.clock = clock;
        this.tuning = tuning;
        toldUntilNanos = clock.nanoTime();
    }

    /**
     * Times a call that has just been made, and that needs no disk. An outage must not pass for a stall because the call saw
     * only its end: the connection breaks in a long one, and a leader is called only after an election time-out.
     */
    synchronized void time(String node, CompletableFuture<?> answer) {
        long sentNanos = clock.nanoTime();
        boolean wasDown = down.contains(node);
        boolean led = node.equals(leader);
        long ledNanos = leaderHeardNanos;
        var _ = answer.whenComplete((_, failure) -> {
            noteOutcome(node, failure == null);
            boolean endsOutage = wasDown
                    || (led
                            && clock.nanoTime() - ledNanos
                                    > tuning.longestAllowance().toNanos());
            if (failure == null && !endsOutage) {
                waitedSince(sentNanos);
            }
        });
    }

    /** A wait for a live member, or for this one's own processor, has ended. */
    void waitedSince(long beganNanos) {
        long now = clock.nanoTime();
        long nanos = now - beganNanos;
        if (nanos > tuning.electionTimeout().toNanos()) {
            add(new Stall(now, nanos));
        }
    }

    /** What this replica's own stalls call for; zero if nothing. Only this is told to others, so that no rumour keeps itself alive. */
    synchronized Duration measured() {
        forgetOld();
        if (recent.size() < 2) {
            return Duration.ZERO;
        }
        long most = tuning.longestAllowance().toNanos();
        // A longer one is an outage, for which an election is right.
        return recent.stream()
                .map(Stall::nanos)
                .filter(nanos -> nanos <= most)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .map(secondLongest -> Duration.ofNanos(Math.min(2 * secondLongest, most)))
                .orElse(Duration.ZERO);
    }

    /** A leader has said what it has {@link #measured}. */
    synchronized void told(String node, Duration allowance) {
        leader = node;
        leaderHeardNanos = clock.nanoTime();
        down.remove(node);
        if (allowance.isPositive()) {
            toldNanos = allowance.toNanos();
            toldUntilNanos = leaderHeardNanos + tuning.stallMemory().toNanos();
        }
    }

    /** The silence to allow before a member is doubted; zero if the usual time-out will do. */
    synchronized Duration allowance() {
        return Duration.ofNanos(Math.max(measured().toNanos(), clock.nanoTime() - toldUntilNanos < 0 ? toldNanos : 0));
    }

    private synchronized void noteOutcome(String node, boolean answered) {
        if (!answered) {
            down.add(node);
            return;
        }
        down.remove(node);
        if (node.equals(leader)) {
            leader = null;
        }
    }

    private synchronized void add(Stall stall) {
        forgetOld();
        Stall last = recent.peekLast();
        // One stall holds up several calls.
        if (last != null && stall.endedNanos() - stall.nanos() - last.endedNanos() < 0) {
            recent.removeLast();
            recent.add(new Stall(last.endedNanos(), Math.max(last.nanos(), stall.nanos())));
        } else {
            recent.add(stall);
        }
    }

    private void forgetOld() {
        recent.removeIf(stall ->
                clock.nanoTime() - stall.endedNanos() > tuning.stallMemory().toNanos());
    }
}
