package hushcount.rpc;

import java.util.concurrent.CompletableFuture;

/** Answers one method's requests. */
@FunctionalInterface
public interface RpcHandler {
    /**
     * Runs in the order of sending, on a thread that other connections share, so it must not block. It owns the request.
     * A failure reaches the caller as an {@link RpcException} with the same message.
     */
    CompletableFuture<byte[]> handle(byte[] request);

    /** A handler that is also told the caller's bearer token. */
    @FunctionalInterface
    interface WithToken {
        CompletableFuture<byte[]> handle(String token, byte[] request);
    }
}
