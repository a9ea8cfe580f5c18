package hushcount.server.peer;

import hushcount.rpc.RpcHandler;
import hushcount.wire.Payload;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** This node's way to every node, itself included. */
public interface Peers {
    /** Each lane is a connection of its own, so large messages never queue in front of urgent ones. */
    enum Lane {
        /** Small and urgent: votes, heartbeats, clocks, reports. */
        CONTROL,
        /** Raft's entries. */
        REPLICATION,
        /** Counted rows on their way to the counters. */
        DELTAS,
        /** Forwarded ingest. */
        REQUESTS,
        /** Analysts' small reads. */
        READS,
        /** File copies and large reads. */
        FILES
    }

    String self();

    /** Never blocks. Fails if the node is unknown, unreachable, or silent for the time-out. */
    CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout);

    /** The same for a request in pieces, which a network need not join. */
    default CompletableFuture<byte[]> call(Lane lane, String node, int method, Payload request, Duration timeout) {
        return call(lane, node, method, request.toByteArray(), timeout);
    }

    /** Tells the listener, which must not block, of each node whose connection breaks. That node may well be alive. */
    default void whenBroken(Consumer<String> listener) {}

    /** Makes no further connection with a release that cannot run at that level of the cluster. */
    default void requireLevel(int level) {}

    /** Serves the cluster's present nodes. The handler must not block. */
    void register(int method, RpcHandler handler);

    /** The same for a handler that is given the caller's id, which is empty if it cannot be told. */
    default void registerForNamedMembers(int method, RpcHandler.WithToken handler) {
        register(method, request -> handler.handle("", request));
    }

    /** Also serves a node that was removed or is not added yet, so the method must not rely on the caller, and must tell no secret. */
    default void registerForAnyCertificate(int method, RpcHandler handler) {
        register(method, handler);
    }

    /** The same for a method that judges its caller itself. It is given that node's id, which is empty if it cannot be told. */
    default void registerWithCaller(int method, RpcHandler.WithToken handler) {
        registerForAnyCertificate(method, request -> handler.handle("", request));
    }
}
