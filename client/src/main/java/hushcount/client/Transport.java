package hushcount.client;

import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** How an {@link IngestEngine} reaches the cluster. Its methods must not block, and its futures must end. */
public interface Transport {
    /** Carries an encoded {@link hushcount.wire.Ingest} request, and its answer. */
    CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload request, Duration timeout);

    /** Fails with an {@link hushcount.rpc.RpcException} of the kind {@code UNAUTHORIZED} if the token is refused. */
    CompletableFuture<RouteTable> fetchRoute();
}
