package hushcount.server.control.link;

import hushcount.env.Environment;
import hushcount.rpc.RpcException;
import hushcount.server.peer.Peers;
import hushcount.server.peer.Reachability;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Calls the {@linkplain CellHead heads} of this node's cell in turn, its own first. */
final class HeadCaller {
    private final Environment env;
    private final Peers peers;
    private final RosterKeeper rosters;
    private final Reachability reachability;
    private volatile long servedAtNanos;

    HeadCaller(Environment env, Peers peers, RosterKeeper rosters) {
        this.env = env;
        this.peers = peers;
        this.rosters = rosters;
        reachability = new Reachability(env, peers);
        servedAtNanos = env.nanoTime();
    }

    /** None in a cluster of one cell. */
    List<String> heads() {
        return rosters.cells().heads(peers.self());
    }

    boolean isHead() {
        return heads().contains(peers.self());
    }

    /**
     * False if the node must call the controller itself, since it has no heads or they have all been silent for long. It
     * does not do so merely because they refuse, or every node would call a controller that has no leader.
     */
    boolean inUse() {
        List<String> heads = heads();
        return !heads.isEmpty()
                && (heads.stream().anyMatch(reachability::answers)
                        || reachability.anyAnsweredWithin(rosters.heartbeat().multipliedBy(2)));
    }

    boolean servedWithin(Duration time) {
        return env.nanoTime() - servedAtNanos < time.toNanos();
    }

    /** The first answer. The next head is asked once one has failed, or has taken as long as the hedge. */
    CompletableFuture<byte[]> call(int method, byte[] request, Duration timeout, Duration hedge) {
        List<String> heads = heads().stream().filter(reachability::answers).toList();
        if (heads.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcException.Kind.UNREACHABLE, "no head of this node's cell answers"));
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        AtomicInteger failures = new AtomicInteger();
        CompletableFuture<Boolean> turn = CompletableFuture.completedFuture(true);
        for (String head : heads) {
            turn = turn.thenCompose(_ -> result.isDone()
                    ? CompletableFuture.completedFuture(true)
                    : env.within(
                            hedge,
                            reachability
                                    .call(Peers.Lane.CONTROL, head, method, request, timeout)
                                    .handle((answer, failure) -> {
                                        if (failure == null) {
                                            servedAtNanos = env.nanoTime();
                                            return result.complete(answer);
                                        }
                                        return failures.incrementAndGet() == heads.size()
                                                && result.completeExceptionally(failure);
                                    })
                                    .copy(),
                            false));
        }
        return result;
    }
}
