package hushcount.server.controller;

import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Calls whichever node leads the controller, trying its members in turn until a deadline. */
final class LeaderCaller {
    private static final int SHORTEST_PAUSE_MILLIS = 20;

    private final Peers peers;
    private final RosterKeeper rosters;
    private volatile String leader = "";
    private volatile long heardAtNanos = System.nanoTime();

    LeaderCaller(Peers peers, RosterKeeper rosters) {
        this.peers = peers;
        this.rosters = rosters;
    }

    /**
     * @param attempt how long to wait for one node, which may be paused
     * @param patience after this no further attempt starts
     */
    CompletableFuture<byte[]> call(int method, byte[] request, Duration attempt, Duration patience) {
        return callFrom(leader, method, request, attempt, System.nanoTime() + patience.toNanos());
    }

    /** Between attempts. While there is no leader, every node of a large cluster is trying. */
    Duration pause() {
        return Duration.ofMillis(
                Math.max(SHORTEST_PAUSE_MILLIS, rosters.current().nodes().size() / 2));
    }

    boolean heardWithin(Duration time) {
        return System.nanoTime() - heardAtNanos < time.toNanos();
    }

    private CompletableFuture<byte[]> callFrom(
            String guess, int method, byte[] request, Duration attempt, long deadlineNanos) {
        List<String> members = rosters.current().controller().holders();
        int index = Math.max(0, members.indexOf(guess));
        String node = members.get(index);
        return peers.call(Peers.Lane.CONTROL, node, method, request, attempt)
                .thenApply(answer -> {
                    leader = node;
                    heardAtNanos = System.nanoTime();
                    return answer;
                })
                .exceptionallyCompose(failure -> {
                    String following = members.get((index + 1) % members.size());
                    String known = leader;
                    if (System.nanoTime() - deadlineNanos > 0) {
                        leader = known.equals(node) || known.isEmpty() ? following : known;
                        return CompletableFuture.failedFuture(failure);
                    }
                    return CompletableFuture.completedFuture(following)
                            .thenComposeAsync(
                                    next -> callFrom(next, method, request, attempt, deadlineNanos),
                                    CompletableFuture.delayedExecutor(pause().toMillis(), TimeUnit.MILLISECONDS));
                });
    }
}
