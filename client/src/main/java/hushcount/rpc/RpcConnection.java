package hushcount.rpc;

import hushcount.rpc.RpcException.Kind;
import hushcount.wire.Payload;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Calls one {@link RpcServer} over one socket, which it opens at the first call and again after any failure. Safe for
 * many threads. It never repeats a request.
 */
public final class RpcConnection implements AutoCloseable {
    /** The longest request or answer. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    private final InetSocketAddress address;
    private final @Nullable SSLContext tls;
    private final PeerRules rules;
    private final String token;
    private @Nullable RpcSession session;
    private Runnable whenBroken = () -> {};
    private boolean closed;

    /** A connection to a peer, which knows us by the context's certificate. */
    public RpcConnection(InetSocketAddress address, @Nullable SSLContext tls) {
        this(address, tls, WireProtocol.PEER, "");
    }

    /**
     * A producer's connection, which presents a bearer token.
     *
     * @param address resolved anew for each socket; the server's certificate must name its host string
     * @param tls null for plain text, which works on loopback only
     */
    public RpcConnection(InetSocketAddress address, @Nullable SSLContext tls, String token) {
        this(address, tls, WireProtocol.INGEST, token);
    }

    public RpcConnection(InetSocketAddress address, @Nullable SSLContext tls, WireProtocol protocol, String token) {
        this(address, tls, PeerRules.speaking(protocol), token);
    }

    /** A connection that takes its protocol from the rules, and calls only a server whose certificate they admit. */
    public RpcConnection(InetSocketAddress address, @Nullable SSLContext tls, PeerRules rules, String token) {
        this.rules = rules;
        this.address = address;
        this.tls = tls;
        this.token = token;
    }

    /** Has the action run, which must not block, each time a socket that was open ends. Set it before the first call. */
    public synchronized RpcConnection whenBroken(Runnable action) {
        whenBroken = action;
        return this;
    }

    /**
     * Sends a request, which the caller must not change afterwards, and never blocks. The future fails only with an
     * {@link RpcException}. It completes on a thread that other connections share, so what depends on it must not block.
     */
    public CompletableFuture<byte[]> call(int method, byte[] request, Duration timeout) {
        return call(method, Payload.of(request), timeout);
    }

    public CompletableFuture<byte[]> call(int method, Payload request, Duration timeout) {
        RpcSession current;
        synchronized (this) {
            if (closed) {
                return CompletableFuture.failedFuture(new RpcException(Kind.UNREACHABLE, "the connection is closed"));
            }
            if (session == null || session.isDueForReplacement()) {
                session = RpcSession.start(address, tls, rules, token, whenBroken);
            }
            current = session;
        }
        return current.call(method, request, timeout);
    }

    @Override
    public void close() {
        RpcSession last;
        synchronized (this) {
            closed = true;
            last = session;
        }
        if (last != null) {
            last.fail(Kind.UNREACHABLE, "the connection is closed");
        }
    }
}
