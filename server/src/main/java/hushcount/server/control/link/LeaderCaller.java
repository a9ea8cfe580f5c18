package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.formats.Json;
import hushcount.rpc.RpcException;
import hushcount.server.control.orders.Protocol;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.view.Cells;
import hushcount.server.view.RowAllowance;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** Calls whichever node leads the controller, trying its members in turn until a deadline. */
final class LeaderCaller {
    private static final int SHORTEST_PAUSE_MILLIS = 50;
    private static final int PAUSE_MILLIS_PER_CALLER = 2;
    private static final Duration QUICK = Duration.ofSeconds(1);
    private static final Duration SLOW = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    /** @param term of the leader that heard the heartbeats */
    record Heard(long term, RowAllowance allowance) {}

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

    /** Failing is ordinary here: it means that the controller has no leader just now. */
    static boolean succeeds(CompletableFuture<?> call) throws InterruptedException {
        try {
            call.get();
            return true;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException bug && !(bug instanceof RpcException)) {
                throw bug;
            }
            return false;
        }
    }

    CompletableFuture<Heard> report(List<byte[]> heartbeats) {
        ByteWriter request = new ByteWriter();
        heartbeats.forEach(request::writeBytes);
        return call(PeerMethod.REPORT, request.toByteArray(), longestWatch().dividedBy(2), rosters.heartbeat())
                .thenApply(ByteReader::new)
                .thenApply(answer -> new Heard(answer.readLong(), RowAllowance.readFrom(answer)));
    }

    /** A packed {@code ViewPatch} once there is a view newer than that one, or nothing after a heartbeat. */
    CompletableFuture<byte[]> watchView(long known) {
        return call(PeerMethod.WATCH_VIEW, Json.write(known), longestWatch(), QUICK);
    }

    /** The same for the present view, at once. From version 0 it is whole, which takes longer. */
    CompletableFuture<byte[]> freshView(long known) {
        return call(PeerMethod.FRESH_VIEW, Json.write(known), known == 0 ? SLOW : QUICK, known == 0 ? QUICK : PATIENCE);
    }

    CompletableFuture<byte[]> status() {
        return call(PeerMethod.STATUS, Protocol.NOTHING, PATIENCE, PATIENCE);
    }

    CompletableFuture<byte[]> watermark(byte[] heard) {
        return call(PeerMethod.WATERMARK, heard, QUICK.multipliedBy(2), PATIENCE);
    }

    CompletableFuture<byte[]> order(int method, Object order) {
        return call(method, Json.write(order), PATIENCE, SLOW);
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

    /** Between rounds of all members. While there is no leader, every caller is trying. */
    Duration pause() {
        return Duration.ofMillis(
                Math.max(SHORTEST_PAUSE_MILLIS, Cells.controllerCallers(rosters.current()) * PAUSE_MILLIS_PER_CALLER));
    }

    /** Whether the leader has answered within the time that a watch may take. */
    boolean isInReach() {
        return env.nanoTime() - heardAtNanos < longestWatch().toNanos();
    }

    Duration longestWatch() {
        return rosters.heartbeat().plus(QUICK);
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
