package hushcount.server.raft.link;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.server.raft.Tuning;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Asks for replicas' standings and folds' votes by way of another node, and so round a cut link. That node keeps nothing, so each answer is
 * taken after its question was sent, as a direct one is.
 *
 * @param timeToRelay is allowed beyond a call's time-out, which then holds only for the way on from the relay
 */
public record Detour(Peers direct, String relay, Duration timeToRelay) implements Peers {
    private static final Set<Integer> QUESTIONS = Set.of(PeerMethod.RAFT_STANDING, PeerMethod.RAFT_FOLD);

    public Detour(Peers direct, String relay) {
        this(direct, relay, Duration.ZERO);
    }

    /** Has this node pass on the others' questions. */
    public static void serve(Peers peers, Tuning tuning) {
        peers.register(PeerMethod.RAFT_DETOUR, wrapped -> {
            var in = new ByteReader(wrapped);
            in.expectVersion(GroupLink.VERSION, "a question to be passed on");
            int method = in.readByte();
            if (!QUESTIONS.contains(method)) {
                throw new IllegalArgumentException("method " + method + " is not passed on");
            }
            Duration timeout = Duration.ofMillis(
                    Math.min(in.readVarlong(), tuning.patience().toMillis()));
            return peers.call(Lane.CONTROL, in.readString(), method, in.readBytes(), timeout);
        });
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (!QUESTIONS.contains(method)) {
            return direct.call(lane, node, method, request, timeout);
        }
        byte[] wrapped = new ByteWriter()
                .writeByte(GroupLink.VERSION)
                .writeByte(method)
                .writeVarint(timeout.toMillis())
                .writeString(node)
                .writeBytes(request)
                .toByteArray();
        return direct.call(lane, relay, PeerMethod.RAFT_DETOUR, wrapped, timeout.plus(timeToRelay));
    }

    @Override
    public void register(int method, RpcHandler handler) {
        direct.register(method, handler);
    }
}
