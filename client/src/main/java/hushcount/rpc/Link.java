package hushcount.rpc;

import hushcount.env.Environment;
import hushcount.wire.MalformedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Frames over one socket. It starts out blocking, while a thread {@link #awaitGreeting awaits the greeting} and
 * with it the costly {@link Handshake}. Then it {@link #attach attaches} to an {@link EventLoop} and never blocks again.
 *
 * <p>Waking a thread costs more than sending a message, so a sender writes by itself while the socket has room.
 */
final class Link {
    private static final int MAX_GREETING_BYTES = 1024;
    private static final Duration GREETING_TIME = Duration.ofSeconds(10);
    /** Once both ends have worked on a handshake, starting again would only add to the load that made it slow. */
    private static final Duration BEGUN_GREETING_TIME = Duration.ofSeconds(30);

    private static final Duration SLOW_FRAME = Duration.ofSeconds(1);
    private static final Duration STALLED_FRAME = Duration.ofSeconds(30);
    private static final int MAX_UNREAD_BYTES = 16 << 20;
    private static final int MAX_UNREAD_FRAMES = 8192;
    private static final Pattern COMMON_NAME = Pattern.compile("CN=([^,+]+)");

    private final SocketChannel channel;
    private final @Nullable SSLEngine tls;
    private final boolean serving;
    private final Handshake handshake;
    private final FrameInput input;
    private final FrameOutput output;
    private final CompletableFuture<String> closeCause = new CompletableFuture<>();
    private volatile FrameInput.@Nullable Receiver receiver;
    private volatile long progressNanos = System.nanoTime();
    private long quietSinceNanos;

    private final ArrayDeque<Frame> outbox = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable SelectionKey key;
    // A thread, or the event loop if awaitingRoom, has the turn to write. It looks again if a flush came meanwhile.
    private boolean writing;
    private boolean awaitingRoom;
    private boolean flushedMeanwhile;
    private volatile @Nullable SSLException tlsFailure;

    private Link(SocketChannel channel, @Nullable SSLEngine tls, boolean serving, HandshakeQueue handshakes) {
        this.channel = channel;
        this.tls = tls;
        this.serving = serving;
        handshake = new Handshake(handshakes, serving);
        input = new FrameInput(channel, tls, this::flushNow);
        output = new FrameOutput(channel, tls, this::nextFrame);
    }

    /** The server's certificate must name the address's host string. */
    static Link toServer(SocketChannel channel, @Nullable SSLContext tls, InetSocketAddress address) {
        SSLEngine engine = tls == null ? null : tls.createSSLEngine(address.getHostString(), address.getPort());
        return new Link(channel, configure(engine, true, false), false, HandshakeQueue.SHARED);
    }

    static Link toCaller(SocketChannel channel, @Nullable SSLContext tls, boolean needCertificate) {
        return new Link(
                channel,
                configure(tls == null ? null : tls.createSSLEngine(), false, needCertificate),
                true,
                needCertificate ? HandshakeQueue.SHARED : HandshakeQueue.FOR_PRODUCERS);
    }

    private static @Nullable SSLEngine configure(@Nullable SSLEngine engine, boolean client, boolean needCertificate) {
        if (engine != null) {
            engine.setUseClientMode(client);
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setProtocols(new String[] {"TLSv1.3"});
            parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
            parameters.setNeedClientAuth(needCertificate);
            parameters.setEndpointIdentificationAlgorithm(client ? "HTTPS" : null);
            engine.setSSLParameters(parameters);
        }
        return engine;
    }

    /** For the end that dialled. Blocks until the keys for its first message are made. */
    void beginHandshake() throws IOException {
        if (tls != null) {
            handshake.compute(() -> {
                tls.beginHandshake();
                return tls;
            });
        }
    }

    /** Blocks until the peer's first frame has come, which must be short and soon. */
    Frame awaitGreeting() throws IOException {
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        // Frees the idle connections of machines that vanished.
        channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true).setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 120);
        Greeting greeting = new Greeting();
        FrameInput.Buffers buffers = new FrameInput.Buffers(FrameInput.RECORD_BYTES);
        try {
            flush();
            while (greeting.frame == null) {
                input.read(buffers, greeting);
            }
            return greeting.frame;
        } catch (SSLException e) {
            sendAlert();
            throw e;
        } finally {
            greeting.limit.cancel(false);
        }
    }

    private final class Greeting implements FrameInput.Receiver {
        private @Nullable Frame frame;
        private Future<?> limit = closeAfter(GREETING_TIME);
        private boolean begun;

        @Override
        public SSLEngineResult compute(Handshake.Step<SSLEngineResult> step) throws IOException {
            SSLEngineResult result = handshake.compute(step);
            if (!begun && result.bytesConsumed() > 0) {
                begun = true;
                limit.cancel(false);
                limit = closeAfter(BEGUN_GREETING_TIME);
            }
            return result;
        }

        private Future<?> closeAfter(Duration time) {
            return Timers.after(time.toNanos(), () -> close("no greeting came in time"));
        }

        @Override
        public boolean wants(Frame.Header header) {
            if (frame != null || header.length > MAX_GREETING_BYTES) {
                throw new MalformedException("the greeting is too long");
            }
            return true;
        }

        @Override
        public void receive(Frame received) {
            frame = received;
        }
    }

    synchronized void attach(FrameInput.Receiver newReceiver) throws IOException {
        receiver = newReceiver;
        key = EventLoop.register(channel, this);
        setInterests();
    }

    /** The common name in the peer's certificate; empty without TLS. */
    String certifiedName() throws IOException {
        Matcher name = COMMON_NAME.matcher(
                tls == null ? "" : tls.getSession().getPeerPrincipal().getName());
        return name.matches() ? name.group(1) : "";
    }

    /** The peer's own certificate, and then its issuers'. None without TLS. */
    List<X509Certificate> certificates() throws IOException {
        return tls == null
                ? List.of()
                : Stream.of(tls.getSession().getPeerCertificates())
                        .map(X509Certificate.class::cast)
                        .toList();
    }

    /** A resumed TLS session stands for the certificate that it began with, so one that was refused must not be resumed. */
    void forgetSession() {
        if (tls != null) {
            tls.getSession().invalidate();
        }
    }

    /** Runs the action once, on a thread of its own, with the reason for closing. */
    void whenClosed(Consumer<String> action) {
        var unused = closeCause.thenAcceptAsync(action, Environment.SYSTEM::spawn);
    }

    /** When the peer last sent something, or made room for more. */
    long progressNanos() {
        return progressNanos;
    }

    void send(Frame frame) {
        enqueue(frame);
        flush();
    }

    synchronized void enqueue(Frame frame) {
        if (channel.isOpen()) {
            outbox.add(frame);
            queuedBytes += frame.size();
        }
    }

    /** Takes a frame back, unless its writing has begun. */
    synchronized void withdraw(Frame frame) {
        if (outbox.remove(frame)) {
            queuedBytes -= frame.size();
        }
    }

    private synchronized @Nullable Frame nextFrame() {
        Frame frame = outbox.poll();
        queuedBytes -= frame == null ? 0 : frame.size();
        return frame;
    }

    /** Writes what is queued, unless this thread holds a {@link Cork}. */
    void flush() {
        if (!Cork.defers(this)) {
            flushNow();
        }
    }

    void flushNow() {
        synchronized (this) {
            if (writing) {
                flushedMeanwhile = true;
                return;
            }
            writing = true;
        }
        write();
    }

    private void write() {
        try {
            boolean again = true;
            while (again) {
                again = endTurn(output.write());
            }
        } catch (IOException | RuntimeException e) {
            if (e instanceof SSLException ofTls) {
                tlsFailure = ofTls;
                sendAlert();
            }
            close(RpcException.describe(e));
        }
    }

    /** After a failed handshake, tells the peer why. */
    private void sendAlert() {
        try {
            output.write();
        } catch (IOException peerIsGone) {
            // The first failure is the one to report.
        }
    }

    /** Returns whether to write again. */
    private synchronized boolean endTurn(boolean wroteAll) {
        boolean again = wroteAll && flushedMeanwhile;
        flushedMeanwhile = false;
        writing = again || !wroteAll;
        awaitingRoom = !wroteAll;
        setInterests();
        return again;
    }

    /** A server stops reading from a caller that does not read its answers. */
    private void setInterests() {
        boolean choked =
                serving && awaitingRoom && (queuedBytes > MAX_UNREAD_BYTES || outbox.size() > MAX_UNREAD_FRAMES);
        int interests = (choked ? 0 : SelectionKey.OP_READ) | (awaitingRoom ? SelectionKey.OP_WRITE : 0);
        if (key != null && key.interestOps() != interests) {
            key.interestOps(interests).selector().wakeup();
        }
    }

    /** For the event loop. */
    void serve(int ready, FrameInput.Buffers buffers) throws IOException {
        progressNanos = System.nanoTime();
        if ((ready & SelectionKey.OP_READ) != 0) {
            showLifeDuringSlowFrame();
            Cork cork = Cork.hold();
            try (cork) {
                input.read(buffers, Objects.requireNonNull(receiver));
            }
        }
        synchronized (this) {
            if (!awaitingRoom) {
                return;
            }
            if ((ready & SelectionKey.OP_WRITE) == 0) {
                setInterests();
                return;
            }
        }
        write();
    }

    /** On a slow link the caller's ping waits behind its long request, so the server speaks up unasked. */
    private void showLifeDuringSlowFrame() {
        if (!input.isInsideFrame()) {
            quietSinceNanos = progressNanos;
        } else if (serving && progressNanos - quietSinceNanos > SLOW_FRAME.toNanos()) {
            quietSinceNanos = progressNanos;
            send(Frame.of(Frame.PONG, 0, ""));
        }
    }

    /** For the event loop. A half-sent frame holds memory. */
    void closeIfStalled() {
        if (input.isInsideFrame() && System.nanoTime() - progressNanos > STALLED_FRAME.toNanos()) {
            close("the peer stopped in the middle of a message");
        }
    }

    /** Also drops what the kernel has not sent yet, which it would otherwise deliver once the peer is back. */
    void abort(String cause) {
        try {
            channel.setOption(StandardSocketOptions.SO_LINGER, 0);
        } catch (IOException alreadyClosed) {
            // Closing again does no harm.
        }
        close(cause);
    }

    /** Says no farewell, which a paused peer would never take. The first cause stands. */
    void close(String cause) {
        closeCause.complete(cause);
        handshake.abandon();
        try {
            channel.close();
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
        synchronized (this) {
            outbox.clear();
            if (key != null) {
                key.selector().wakeup(); // the selector releases the socket
            }
        }
    }

    /** Why the link was closed, if it was; else what the failure says. */
    String explain(Exception failure) {
        return closeCause.getNow(RpcException.describe(failure));
    }

    /** A handshake may fail while it writes. Its reader then sees only that the link is closed. */
    Exception originOf(Exception failure) {
        return Objects.requireNonNullElse(tlsFailure, failure);
    }

    @Override
    public String toString() {
        return "the connection with " + channel.socket().getRemoteSocketAddress();
    }
}
