package hushcount.server.raft;

import hushcount.rpc.RpcHandler;
import hushcount.server.peer.PeerMethod;
import hushcount.server.peer.Peers;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Asks for replicas' standings by way of another node, and so round a cut link. That node keeps nothing, so each answer is
 * taken after its question was sent, as a direct one is.
 */
record Detour(Peers direct, String relay) implements Peers {
    /** Has this node pass on the others' questions. */
    static void serve(Peers peers, Tuning tuning) {
        peers.register(PeerMethod.RAFT_DETOUR, wrapped -> {
            var in = new ByteReader(wrapped);
            in.expectVersion(GroupLink.VERSION, "a question to be passed on");
            return peers.call(
                    Lane.CONTROL, in.readString(), PeerMethod.RAFT_STANDING, in.readBytes(), tuning.electionTimeout());
        });
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        if (method != PeerMethod.RAFT_STANDING) {
            return direct.call(lane, node, method, request, timeout);
        }
        byte[] wrapped = new ByteWriter()
                .writeByte(GroupLink.VERSION)
                .writeString(node)
                .writeBytes(request)
                .toByteArray();
        return direct.call(lane, relay, PeerMethod.RAFT_DETOUR, wrapped, timeout);
    }

    @Override
    public void register(int method, RpcHandler handler) {
        direct.register(method, handler);
    }
}
