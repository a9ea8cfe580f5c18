package hushcount.server.peer;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.rpc.PeerRules;
import hushcount.rpc.RpcConnection;
import hushcount.rpc.RpcException;
import hushcount.rpc.RpcHandler;
import hushcount.rpc.RpcServer;
import hushcount.rpc.WireProtocol;
import hushcount.server.identity.NodeAddress;
import hushcount.server.tls.DelegateAuthority;
import hushcount.wire.Payload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** {@link Peers} over sockets. Connections open at their first call, and a call to this node itself uses none. */
public final class PeerNetwork implements Peers, AddressBook, PeerRules, AutoCloseable {
    private record Route(InetSocketAddress address, Map<Lane, RpcConnection> lanes) {
        void close() {
            lanes.values().forEach(RpcConnection::close);
        }
    }

    /** They stand in for the network's threads: a release waits for a node's own rows, report and witness too. */
    private static final Executor LOCAL_CALLS = Executors.newFixedThreadPool(
            Math.max(2, Runtime.getRuntime().availableProcessors() / 2), Urgency.RELEASE.daemons("local-call"));

    private final String self;
    private final SSLContext tls;
    private final RpcServer server;
    private final Map<Integer, RpcHandler> handlers = new ConcurrentHashMap<>();
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> callsByMethod = new ConcurrentHashMap<>();
    private final List<Consumer<String>> breakListeners = new CopyOnWriteArrayList<>();
    private final IncompatibleCallers incompatible = new IncompatibleCallers(Environment.SYSTEM, "node");
    private volatile Set<String> members = Set.of();
    private volatile Map<String, Instant> certifiedFrom = Map.of();
    private volatile WireProtocol protocol = WireProtocol.PEER;

    public PeerNetwork(String self, InetSocketAddress listenOn, SSLContext tls) throws IOException {
        this.self = self;
        this.tls = tls;
        this.server = new RpcServer(listenOn, tls, this);
        server.whenIncompatible(incompatible::refused);
    }

    @Override
    public synchronized void know(
            List<NodeAddress> present, List<NodeAddress> others, Map<String, Instant> certifiedFrom) {
        this.certifiedFrom = certifiedFrom;
        members = present.stream().map(NodeAddress::id).collect(Collectors.toUnmodifiableSet());
        Map<String, InetSocketAddress> addresses = Stream.concat(present.stream(), others.stream())
                .collect(Collectors.toMap(
                        NodeAddress::id, node -> InetSocketAddress.createUnresolved(node.host(), node.peerPort())));
        routes.forEach((node, route) -> {
            if (!route.address().equals(addresses.get(node))) {
                routes.remove(node);
                route.close();
            }
        });
        addresses.forEach((node, address) -> routes.putIfAbsent(node, new Route(address, new ConcurrentHashMap<>())));
    }

    @Override
    public void requireLevel(int level) {
        protocol = WireProtocol.PEER.from(level);
    }

    @Override
    public boolean admits(String name, List<X509Certificate> chain) {
        Instant ownFrom = certifiedFrom.get(name);
        Instant secretsFrom = certifiedFrom.get(JOIN_SECRETS);
        return (ownFrom == null || !chain.getFirst().getNotBefore().toInstant().isBefore(ownFrom))
                && (secretsFrom == null || !DelegateAuthority.validFrom(chain).isBefore(secretsFrom));
    }

    @Override
    public WireProtocol protocol() {
        return protocol;
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, byte[] request, Duration timeout) {
        return call(lane, node, method, Payload.of(request), timeout);
    }

    @Override
    public CompletableFuture<byte[]> call(Lane lane, String node, int method, Payload request, Duration timeout) {
        if (node.equals(self)) {
            // A look-up has milliseconds, and on a busy core each hand-over takes some.
            return callSelf(method, request.toByteArray(), timeout, lane == Lane.READS ? Runnable::run : LOCAL_CALLS);
        }
        Route route = routes.get(node);
        if (route == null) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcException.Kind.UNREACHABLE, node + " is not a known node"));
        }
        callsByMethod.computeIfAbsent(method, _ -> new LongAdder()).increment();
        return route.lanes()
                .computeIfAbsent(lane, _ -> connect(lane, node, route))
                .call(method, request, timeout);
    }

    @Override
    public void whenBroken(Consumer<String> listener) {
        breakListeners.add(listener);
    }

    private RpcConnection connect(Lane lane, String node, Route route) {
        var connection = new RpcConnection(route.address(), tls, this, "");
        return lane == Lane.CONTROL
                ? connection.whenBroken(() -> breakListeners.forEach(listener -> listener.accept(node)))
                : connection;
    }

    @Override
    public void register(int method, RpcHandler handler) {
        registerForNamedMembers(method, (_, request) -> handler.handle(request));
    }

    @Override
    public void registerForNamedMembers(int method, RpcHandler.WithToken handler) {
        server.registerWithToken(
                method,
                (caller, request) -> members.contains(caller)
                        ? handler.handle(caller, request)
                        : CompletableFuture.failedFuture(new IOException(caller + " is not a node of the cluster")));
        handlers.put(method, request -> handler.handle(self, request));
    }

    @Override
    public void registerForAnyCertificate(int method, RpcHandler handler) {
        server.register(method, handler);
        handlers.put(method, handler);
    }

    @Override
    public void registerWithCaller(int method, RpcHandler.WithToken handler) {
        server.registerWithToken(method, handler);
        handlers.put(method, request -> handler.handle(self, request));
    }

    /** Tells how often this node has called each method on other nodes. */
    public void countCalls(BiConsumer<Integer, Long> methodAndCalls) {
        callsByMethod.forEach((method, calls) -> methodAndCalls.accept(method, calls.sum()));
    }

    public List<String> incompatibleCallers() {
        return incompatible.recent();
    }

    /** The connections that other nodes hold to this one. */
    public int connections() {
        return server.connections();
    }

    @Override
    public void close() {
        server.close();
        know(List.of(), List.of(), certifiedFrom);
    }

    /** Behaves as a remote call does: there is a time-out, and failures are {@link RpcException}s. */
    private CompletableFuture<byte[]> callSelf(int method, byte[] request, Duration timeout, Executor thread) {
        RpcHandler handler = handlers.get(method);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcException.Kind.REMOTE, "method " + method + " is not served yet"));
        }
        return Environment.SYSTEM
                .within(timeout, CompletableFuture.completedFuture(request).thenComposeAsync(handler::handle, thread))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new RpcException(
                        failure instanceof TimeoutException ? RpcException.Kind.TIMEOUT : RpcException.Kind.REMOTE,
                        RpcException.describe(failure))));
    }
}
