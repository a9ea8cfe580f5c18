package hushcount.server.control;

import hushcount.env.Environment;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls whichever node leads the controller, trying its members in turn until a deadline. */
final class LeaderCaller {
    private static final int SHORTEST_PAUSE_MILLIS = 50;
    private static final int PAUSE_MILLIS_PER_NODE = 2;

    private final Environment env;
    private final Peers peers;
    private final RosterKeeper rosters;
    private volatile String leader = "";
    private volatile long heardAtNanos;

    LeaderCaller(Environment env, Peers peers, RosterKeeper rosters) {
        this.env = env;
        heardAtNanos = env.nanoTime();
        this.peers = peers;
        this.rosters = rosters;
    }

    /**
     * @param attempt how long to wait for one node, which may be paused
     * @param patience after this no further attempt starts
     */
    CompletableFuture<byte[]> call(int method, byte[] request, Duration attempt, Duration patience) {
        return callFrom(
                leader,
                0,
                node -> peers.call(Peers.Lane.CONTROL, node, method, request, attempt),
                env.nanoTime() + patience.toNanos());
    }

    /** Between rounds of all members. While there is no leader, every node of a large cluster is trying. */
    Duration pause() {
        return Duration.ofMillis(
                Math.max(SHORTEST_PAUSE_MILLIS, rosters.current().nodes().size() * PAUSE_MILLIS_PER_NODE));
    }

    boolean heardWithin(Duration time) {
        return env.nanoTime() - heardAtNanos < time.toNanos();
    }

    private CompletableFuture<byte[]> callFrom(
            String guess, int failures, Function<String, CompletableFuture<byte[]>> ask, long deadlineNanos) {
        List<String> members = rosters.current().controller().holders();
        int index = Math.max(0, members.indexOf(guess));
        String node = members.get(index);
        return ask.apply(node)
                .thenApply(answer -> {
                    leader = node;
                    heardAtNanos = env.nanoTime();
                    return answer;
                })
                .exceptionallyCompose(failure -> {
                    String following = members.get((index + 1) % members.size());
                    // The next call must go on from here, or a short patience would never reach the last members.
                    if (leader.equals(node) || !members.contains(leader)) {
                        leader = following;
                    }
                    long pauseNanos = (failures + 1) % members.size() == 0 ? pause().toNanos() : 0;
                    if (env.nanoTime() + pauseNanos - deadlineNanos > 0) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return CompletableFuture.completedFuture(following)
                            .thenComposeAsync(
                                    next -> callFrom(next, failures + 1, ask, deadlineNanos),
                                    env.after(Duration.ofNanos(pauseNanos)));
                });
    }
}
