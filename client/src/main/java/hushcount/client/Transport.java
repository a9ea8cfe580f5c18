package hushcount.client;

import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** How an {@link IngestEngine} reaches the cluster. Its methods must not block, and its futures must end. */
public interface Transport {
    /** Carries an encoded {@link hushcount.wire.Ingest} request, and its answer. */
    CompletableFuture<byte[]> ingest(RouteTable.Node node, Payload request, Duration timeout);

    /** Carries an encoded {@link hushcount.wire.Envelope}, and its answer. It is called for a route with cells, and for a detour. */
    default CompletableFuture<byte[]> relay(RouteTable.Node door, Payload envelope, Duration timeout) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("this transport knows no cells"));
    }

    /** The door that a producer takes into a cell as a rule. Producers' numbers are random, so they spread out. */
    default RouteTable.Node firstDoor(long producer, List<RouteTable.Node> cell) {
        return cell.get(new SplittableRandom(producer ^ cell.get(0).id().hashCode()).nextInt(cell.size()));
    }

    /** Hears of each route that the engine takes. */
    default void follow(RouteTable route) {}

    /** Fails with an {@link hushcount.rpc.RpcException} of the kind {@code UNAUTHORIZED} if the token is refused. */
    CompletableFuture<RouteTable> fetchRoute();
}
