package hushcount.server.raft.host;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.Peers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;

/**
 * Holds back a node's answers.
 *
 * @param isHeld is given each request's method and bytes
 */
public record SlowAnswers(Peers peers, BiPredicate<Integer, byte[]> isHeld, Executor later) implements Peers {
    @Override
    public String self() {
        return peers.self();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return peers.call(lane, node, method, request, timeout);
    }

    @Override
    public void register(int method, RpcHandler handler) {
        peers.register(method, request -> {
            boolean held = isHeld.test(method, request);
            CompletableFuture<byte[]> answer = handler.handle(request);
            return held ? answer.thenApplyAsync(bytes -> bytes, later) : answer;
        });
    }
}
