package hushcount.server.peer;

import hushcount.env.Clock;
import hushcount.rpc.RpcException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Calls nodes for which others can stand in, and remembers which fell silent. Only a ping is risked on such a node. */
public final class Reachability {
    private static final Duration PING_GAP = Duration.ofSeconds(1);

    private final Clock clock;
    private final Peers peers;
    private final Map<String, Long> silentPingedNanos = new ConcurrentHashMap<>();
    private volatile long answeredNanos;

    public Reachability(Clock clock, Peers peers) {
        this.clock = clock;
        this.peers = peers;
        answeredNanos = clock.nanoTime();
    }

    /** Whether a call failed for want of any answer. A refusal is one. */
    public static boolean isSilence(Throwable failure) {
        return RpcException.is(RpcException.Kind.UNREACHABLE, failure)
                || RpcException.is(RpcException.Kind.TIMEOUT, failure);
    }

    public CompletableFuture<byte[]> call(Peers.Lane lane, String node, int method, byte[] request, Duration timeout) {
        return peers.call(lane, node, method, request, timeout).whenComplete((_, failure) -> {
            if (failure != null && isSilence(failure)) {
                silentPingedNanos.putIfAbsent(node, clock.nanoTime());
            } else {
                silentPingedNanos.remove(node);
                answeredNanos = clock.nanoTime();
            }
        });
    }

    /** False from a call that got no answer until one does. Asking is what has a silent node pinged. */
    public boolean answers(String node) {
        Long pinged = silentPingedNanos.get(node);
        long now = clock.nanoTime();
        if (pinged != null && now - pinged >= PING_GAP.toNanos() && silentPingedNanos.replace(node, pinged, now)) {
            var _ = call(Peers.Lane.CONTROL, node, PeerMethod.CLOCK, new byte[0], PING_GAP);
        }
        return pinged == null;
    }

    public boolean anyAnsweredWithin(Duration time) {
        return clock.nanoTime() - answeredNanos < time.toNanos();
    }
}
