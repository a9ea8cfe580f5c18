package hushcount.client;

import hushcount.env.Environment;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.wire.ByteWriter;
import hushcount.wire.Envelope;
import hushcount.wire.Greeting;
import hushcount.wire.Ingest;
import hushcount.wire.Payload;
import hushcount.wire.RouteTable;
import hushcount.wire.RouteTable.Node;
import hushcount.wire.Watermark;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Reaches the nodes' binary ingest ports, with one connection for each node that it sends to. */
final class NetworkTransport implements Transport, AutoCloseable {
    private static final Duration FIRST_ROUTE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration ROUTE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration WATERMARK_TIMEOUT = Duration.ofSeconds(3);
    /** The given URLs are asked now and then, in case every node that the route names has been replaced. */
    private static final int FETCHES_PER_URL_FETCH = 3;
    /** Each costs a handshake and a whole route, and a cluster's folder lists every node. */
    private static final int MOST_FIRST_URLS = 16;

    private final List<URI> urls;
    private final @Nullable SSLContext tls;
    private final HttpRoutes http;
    private final Map<Node, RpcConnection> connections = new HashMap<>();
    private final ReceiptHolder receipts = new ReceiptHolder(Environment.SYSTEM, this::show);
    private Greeting greeting;
    private List<Node> nodes = List.of();
    private @Nullable RouteTable followed;
    private int turn = ThreadLocalRandom.current().nextInt(1 << 20);
    private @Nullable Node watermarkTaker;
    private boolean closed;

    NetworkTransport(List<URI> urls, @Nullable SSLContext tls, String token) {
        this.urls = urls;
        this.tls = tls;
        greeting = new Greeting(token, null);
        http = new HttpRoutes(tls, token);
    }

    /** Asks several URLs at once, so that a paused node costs no time. */
    RouteTable bootstrap() throws IOException, InterruptedException {
        List<URI> asked = new ArrayList<>(urls);
        if (asked.size() > MOST_FIRST_URLS) {
            Collections.shuffle(asked);
        }
        CompletableFuture<HttpRoutes.Served> first = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> tries = asked.stream()
                .limit(MOST_FIRST_URLS)
                .map(url -> http.fetch(url, FIRST_ROUTE_TIMEOUT).thenApply(first::complete))
                .toList();
        var unused = CompletableFuture.allOf(tries.toArray(CompletableFuture<?>[]::new))
                .exceptionally(failure -> {
                    first.completeExceptionally(failure);
                    return null;
                });
        try {
            return beginWith(first.get());
        } catch (ExecutionException e) {
            throw new IOException(
                    tries.stream()
                            .map(attempt -> attempt.handle((won, failure) -> RpcException.describe(failure))
                                    .join())
                            .collect(Collectors.joining("; ")),
                    e.getCause());
        }
    }

    private synchronized RouteTable beginWith(HttpRoutes.Served first) {
        greeting = new Greeting(greeting.token(), first.run());
        follow(first.route());
        return first.route();
    }

    @Override
    public CompletableFuture<byte[]> ingest(Node node, Payload request, Duration timeout) {
        return receipts.after(node, connection(node).call(Ingest.METHOD, request, timeout));
    }

    @Override
    public CompletableFuture<byte[]> relay(Node door, Payload envelope, Duration timeout) {
        return receipts.after(door, connection(door).call(Envelope.METHOD, envelope, timeout));
    }

    @Override
    public synchronized CompletableFuture<RouteTable> fetchRoute() {
        RouteTable known = Objects.requireNonNull(followed);
        // In a cluster with cells, asking any other node would open one connection after another.
        List<Node> asked = known.cells().isEmpty() || connections.isEmpty() ? nodes : List.copyOf(connections.keySet());
        int round = ++turn / FETCHES_PER_URL_FETCH;
        return turn % FETCHES_PER_URL_FETCH == 0
                ? http.fetch(urls.get(round % urls.size()), ROUTE_TIMEOUT).thenApply(this::adoptRunOf)
                : connection(asked.get((turn - round) % asked.size()))
                        .call(
                                Ingest.ROUTE_METHOD,
                                new ByteWriter()
                                        .writeLong(known.version())
                                        .writeByte(RouteTable.FORMAT_WITH_RESCUE)
                                        .toByteArray(),
                                ROUTE_TIMEOUT)
                        .thenApply(other -> other.length == 0 ? known : RouteTable.decode(other));
    }

    /** Any node passes it on, so it keeps to one until that fails. */
    synchronized CompletableFuture<byte[]> watermark(byte[] encoded) {
        Node node = watermarkTaker != null && nodes.contains(watermarkTaker)
                ? watermarkTaker
                : oneOf(connections.isEmpty() ? nodes : List.copyOf(connections.keySet()));
        watermarkTaker = node;
        return connection(node)
                .call(Watermark.METHOD, encoded, WATERMARK_TIMEOUT)
                .whenComplete((answer, failure) -> {
                    if (failure != null) {
                        passOver(node, failure);
                    }
                });
    }

    /** Every node of 6.0.0 refuses watermarks, which must not open one connection after another in a cluster with cells. */
    private synchronized void passOver(Node failed, Throwable failure) {
        boolean staysWithDoors = RpcException.is(RpcException.Kind.REMOTE, failure)
                && connections.size() > 1
                && !Objects.requireNonNull(followed).cells().isEmpty();
        List<Node> others = new ArrayList<>(staysWithDoors ? connections.keySet() : nodes);
        others.remove(failed);
        watermarkTaker = others.isEmpty() ? failed : oneOf(others);
    }

    private static Node oneOf(List<Node> candidates) {
        return candidates.get(ThreadLocalRandom.current().nextInt(candidates.size()));
    }

    private CompletableFuture<byte[]> show(Node node, byte[] receipt, Duration timeout) {
        return connection(node).call(Ingest.RECEIPT_METHOD, receipt, timeout).exceptionallyCompose(failure -> {
            if (receipt.length == 0 || !RpcException.is(RpcException.Kind.UNAUTHORIZED, failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            // The node checks the receipt, and hangs up.
            RpcConnection once = new RpcConnection(node.address(), tls, Greeting.showing(receipt));
            return once.call(Ingest.RECEIPT_METHOD, receipt, timeout).whenComplete((answer, refusal) -> once.close());
        });
    }

    /** A connection greets with the same words each time that it dials, so a new run takes new ones. */
    private synchronized RouteTable adoptRunOf(HttpRoutes.Served served) {
        Greeting next = greeting.afterRouteOf(served.run());
        if (!next.equals(greeting)) {
            greeting = next;
            List<RpcConnection> outdated = List.copyOf(connections.values());
            connections.clear();
            outdated.forEach(RpcConnection::close);
        }
        return served.route();
    }

    private synchronized RpcConnection connection(Node node) {
        RpcConnection connection =
                connections.computeIfAbsent(node, absent -> new RpcConnection(absent.address(), tls, greeting.text()));
        if (closed) {
            connection.close();
        }
        return connection;
    }

    @Override
    public synchronized void follow(RouteTable route) {
        followed = route;
        receipts.follow(route);
        nodes = route.nodes();
        Set<Node> gone = new HashSet<>(connections.keySet());
        nodes.forEach(gone::remove);
        gone.forEach(node -> Objects.requireNonNull(connections.remove(node)).close());
    }

    @Override
    public synchronized void close() {
        closed = true;
        receipts.close();
        connections.values().forEach(RpcConnection::close);
    }
}
