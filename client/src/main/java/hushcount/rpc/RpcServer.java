package hushcount.rpc;

import hushcount.env.Environment;
import hushcount.env.Urgency;
import hushcount.wire.Bounds;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link RpcConnection}s from the moment it is made. A request for a method that is not registered yet fails.
 * Without TLS it listens on loopback only.
 */
public final class RpcServer implements AutoCloseable {
    /** Unanswered requests may take this part of the heap. */
    public static final int HEAP_DIVISOR = 16;

    private static final int MAX_STRANGERS = 1024;
    private static final int MAX_CONNECTIONS = 8192;
    private static final System.Logger LOG = System.getLogger(RpcServer.class.getName());

    private final ServerSocketChannel listener;
    private final @Nullable SSLContext tls;
    /** Null in a server for holders of a token. */
    private final @Nullable PeerRules peers;

    private final Predicate<String> acceptsToken;
    private final Map<Integer, RpcHandler.WithToken> handlers = new ConcurrentHashMap<>();
    private final Set<Link> links = ConcurrentHashMap.newKeySet();
    private final ArrayDeque<Link> strangers = new ArrayDeque<>();
    private final Semaphore requestBytes = new Semaphore((int) Bounds.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_DIVISOR, RpcConnection.MAX_MESSAGE_BYTES, Integer.MAX_VALUE));
    private final Thread acceptor;
    private volatile BooleanSupplier hangsUp = () -> false;
    private volatile BiConsumer<String, String> onIncompatible = (token, reason) -> {};

    /** A server for peers, each of which must show a certificate that the context trusts. Its name is their token. */
    public RpcServer(InetSocketAddress address, @Nullable SSLContext tls) throws IOException {
        this(address, tls, PeerRules.NONE);
    }

    public RpcServer(InetSocketAddress address, @Nullable SSLContext tls, PeerRules rules) throws IOException {
        this(address, tls, rules, token -> true);
    }

    /**
     * A server for holders of a bearer token.
     *
     * @param acceptsToken asked for each connection and each request. If it cannot tell yet it should throw, which
     *     drops the connection without calling the token bad.
     */
    public RpcServer(InetSocketAddress address, @Nullable SSLContext tls, Predicate<String> acceptsToken)
            throws IOException {
        this(address, tls, null, acceptsToken);
    }

    private RpcServer(
            InetSocketAddress address,
            @Nullable SSLContext tls,
            @Nullable PeerRules peers,
            Predicate<String> acceptsToken)
            throws IOException {
        requireTlsOrLoopback(address, tls);
        this.tls = tls;
        this.peers = peers;
        this.acceptsToken = acceptsToken;
        listener = ServerSocketChannel.open();
        try {
            listener.bind(address, MAX_STRANGERS);
        } catch (IOException e) {
            listener.close();
            throw e;
        }
        acceptor = Urgency.BULK.daemons("rpc-accept-" + port()).newThread(this::acceptAll);
        acceptor.start();
    }

    static void requireTlsOrLoopback(InetSocketAddress address, @Nullable SSLContext tls) throws IOException {
        if (tls == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
            throw new IOException(address.getHostString() + " is not a loopback address, so it needs TLS");
        }
    }

    public void register(int method, RpcHandler handler) {
        registerWithToken(method, (token, request) -> handler.handle(request));
    }

    public void registerWithToken(int method, RpcHandler.WithToken handler) {
        if (handlers.putIfAbsent(method, handler) != null) {
            throw new IllegalStateException("method " + method + " already has a handler");
        }
    }

    /** Tells the token of each caller that is refused for its protocol's revision, and the reason. */
    public void whenIncompatible(BiConsumer<String, String> tokenAndReason) {
        onIncompatible = tokenAndReason;
    }

    /** Has new callers dropped before their handshake, which would be wasted on a server that cannot check their tokens. */
    public void hangUpWhile(BooleanSupplier condition) {
        hangsUp = condition;
    }

    public int port() {
        return listener.socket().getLocalPort();
    }

    /** The number of open connections. */
    public int connections() {
        return links.size();
    }

    private void acceptAll() {
        while (listener.isOpen()) {
            try {
                SocketChannel caller = listener.accept();
                if (hangsUp.getAsBoolean()) {
                    caller.close();
                } else {
                    admit(Link.toCaller(caller, tls, peers != null));
                }
            } catch (IOException e) {
                if (listener.isOpen()) {
                    LOG.log(Level.WARNING, "Cannot accept a connection on port " + port() + ": " + e.getMessage());
                    LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                }
            }
        }
    }

    private void admit(Link link) {
        if (links.size() >= MAX_CONNECTIONS) {
            link.close("too many connections");
            return;
        }
        links.add(link);
        link.whenClosed(cause -> links.remove(link));
        synchronized (strangers) {
            // The oldest makes way, so that connections that say nothing cannot lock others out.
            if (strangers.size() == MAX_STRANGERS) {
                strangers.remove().close("too many strangers");
            }
            strangers.add(link);
        }
        Environment.SYSTEM.spawn(() -> greet(link));
    }

    private void greet(Link link) {
        try {
            Frame hello = link.awaitGreeting();
            String token = peers != null ? link.certifiedName() : hello.text();
            Predicate<String> accepts = peers != null ? holderOf(link.certificates(), peers) : acceptsToken;
            if (hello.type != Frame.HELLO || !accepts.test(token)) {
                link.send(RpcResponder.BAD_TOKEN);
                link.close("the token was refused");
                return;
            }
            WireProtocol protocol = peers != null ? peers.protocol() : WireProtocol.INGEST;
            OptionalInt revision = protocol.agreeWith(hello);
            if (revision.isEmpty()) {
                String reason = protocol.mismatch("the node", "the caller", hello);
                onIncompatible.accept(token, reason);
                link.send(Frame.of(Frame.INCOMPATIBLE, 0, reason));
                link.close(reason);
                return;
            }
            RpcResponder responder = new RpcResponder(link, handlers, requestBytes, token, accepts);
            link.whenClosed(cause -> responder.end());
            link.attach(responder);
            link.send(WireProtocol.welcome(revision.getAsInt()));
        } catch (IOException | RuntimeException e) {
            LOG.log(Level.DEBUG, () -> "Dropping " + link + ": " + link.explain(e));
            link.close("the greeting failed");
        } finally {
            synchronized (strangers) {
                strangers.remove(link);
            }
        }
    }

    private static Predicate<String> holderOf(List<X509Certificate> chain, PeerRules rules) {
        return name -> rules.admits(name, chain);
    }

    /** Closes every connection. The port is free when it returns. */
    @Override
    public void close() {
        try {
            listener.close();
            acceptor.join();
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot close port " + port(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        links.forEach(link -> link.close("the server is closing"));
    }
}
