package hushcount.rpc;

import hushcount.env.Environment;
import hushcount.rpc.RpcException.Kind;
import hushcount.wire.MalformedException;
import hushcount.wire.Payload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one socket of an {@link RpcConnection}: connecting, then open, then failed for good.
 *
 * <p>After a partition TCP may wait minutes before it tries again, so a silent socket is replaced. Silence is normal
 * for a long poll, and steady pings would cost too much with a thousand peers, so the peer is pinged only when a call
 * starts or times out while an earlier one has been met with silence.
 */
final class RpcSession implements FrameInput.Receiver {
    private static final int CONNECT_MILLIS = 2_000;
    private static final long SILENCE_BEFORE_PING_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long PING_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long RECONNECT_NANOS = Duration.ofMillis(100).toNanos();
    private static final int MAX_CALLS = 4096;
    private static final long MAX_BYTES_IN_FLIGHT = RpcConnection.MAX_MESSAGE_BYTES;

    private record Call(Frame request, long deadlineNanos, CompletableFuture<byte[]> answer) {}

    private final String peer;
    private final Runnable whenBroken;
    private final Map<Integer, Call> calls = new LinkedHashMap<>();
    private int lastId;
    private long bytesInFlight;
    private volatile @Nullable Link link; // null until the server's welcome
    private volatile BooleanSupplier admitsServer = () -> true;
    private boolean pinging;
    private long unansweredSinceNanos = System.nanoTime();
    private @Nullable Future<?> alarm;
    private long alarmNanos;
    private @Nullable RpcException failure;
    private long failedNanos;

    private RpcSession(String peer, Runnable whenBroken) {
        this.whenBroken = whenBroken;
        this.peer = peer;
    }

    static RpcSession start(
            InetSocketAddress address, @Nullable SSLContext tls, PeerRules rules, String token, Runnable whenBroken) {
        RpcSession session = new RpcSession(address.getHostString() + ":" + address.getPort(), whenBroken);
        Environment.SYSTEM.spawn(() -> session.connect(address, tls, rules, token));
        return session;
    }

    /** A failed attempt to connect answers calls for a moment, so that a dead peer is not dialled in a tight loop. */
    synchronized boolean isDueForReplacement() {
        return failure != null && (link != null || System.nanoTime() - failedNanos >= RECONNECT_NANOS);
    }

    CompletableFuture<byte[]> call(int method, Payload request, Duration timeout) {
        Link open = link;
        if (open != null) {
            endIfRetired(open);
        }
        CompletableFuture<byte[]> answer = enqueue(method, request, timeout);
        flush();
        return answer;
    }

    private boolean endIfRetired(Link server) {
        if (admitsServer.getAsBoolean()) {
            return false;
        }
        String reason = "the node's certificate has been retired";
        server.forgetSession();
        fail(Kind.UNAUTHORIZED, reason);
        server.close(reason);
        return true;
    }

    /** Encrypts and writes outside the lock, so that answers are not held up. */
    private void flush() {
        Link open = link;
        if (open != null) {
            open.flush();
        }
    }

    private synchronized CompletableFuture<byte[]> enqueue(int method, Payload request, Duration timeout) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (calls.size() >= MAX_CALLS || bytesInFlight + request.size() > MAX_BYTES_IN_FLIGHT) {
            return CompletableFuture.failedFuture(error(
                    Kind.OVERLOADED,
                    "no room for %d bytes beside %d unanswered calls".formatted(request.size(), calls.size())));
        }
        long now = System.nanoTime();
        if (heardSince(unansweredSinceNanos)) {
            unansweredSinceNanos = now;
        }
        Frame frame = new Frame(Frame.REQUEST, method, ++lastId, request);
        Call call = new Call(frame, now + timeout.toNanos(), new CompletableFuture<>());
        calls.put(frame.id, call);
        bytesInFlight += request.size();
        setAlarm(call.deadlineNanos, now);
        pingIfSilent(now);
        if (link != null) {
            link.enqueue(frame);
        }
        return call.answer;
    }

    private void connect(InetSocketAddress address, @Nullable SSLContext tls, PeerRules rules, String token) {
        WireProtocol protocol = rules.protocol();
        Link dialled = null;
        try {
            InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
            if (resolved.isUnresolved()) {
                throw new IOException("unknown host");
            }
            RpcServer.requireTlsOrLoopback(resolved, tls);
            try (DialTurn turn = DialTurn.await()) {
                SocketChannel channel = SocketChannel.open();
                dialled = Link.toServer(channel, tls, address);
                channel.socket().connect(resolved, CONNECT_MILLIS);
                turn.connected();
                dialled.beginHandshake();
            }
            dialled.enqueue(protocol.hello(token));
            Frame reply = dialled.awaitGreeting();
            if (reply.type != Frame.WELCOME || protocol.agreeWith(reply).isEmpty()) {
                dialled.forgetSession();
                failGreeting(protocol, reply);
                dialled.close("refused");
                return;
            }
            if (tls != null) {
                String name = dialled.certifiedName();
                List<X509Certificate> chain = dialled.certificates();
                admitsServer = () -> rules.admits(name, chain);
            }
            if (endIfRetired(dialled)) {
                return;
            }
            dialled.attach(this);
            open(dialled);
            flush();
        } catch (IOException | RuntimeException e) {
            if (dialled == null) {
                fail(Kind.UNREACHABLE, RpcException.describe(e));
            } else {
                fail(Kind.UNREACHABLE, dialled.explain(e), dialled.originOf(e));
                dialled.close("the greeting failed");
            }
        }
    }

    private void failGreeting(WireProtocol protocol, Frame reply) {
        switch (reply.type) {
            // A server of release 1.0.0 welcomes any revision.
            case Frame.WELCOME -> fail(Kind.INCOMPATIBLE, protocol.mismatch("the caller", "the node", reply));
            case Frame.INCOMPATIBLE -> fail(Kind.INCOMPATIBLE, reply.text());
            case Frame.UNAUTHORIZED -> fail(Kind.UNAUTHORIZED, reply.text());
            default -> fail(Kind.UNREACHABLE, reply.text());
        }
    }

    private synchronized void open(Link welcomed) {
        link = welcomed;
        calls.values().forEach(call -> welcomed.enqueue(call.request));
        welcomed.whenClosed(cause -> fail(Kind.UNREACHABLE, cause));
        if (failure != null) {
            welcomed.close("the session ended meanwhile");
        }
    }

    @Override
    public boolean wants(Frame.Header header) {
        return true;
    }

    @Override
    public void receive(Frame frame) {
        switch (frame.type) {
            case Frame.PONG -> {}
            case Frame.UNAUTHORIZED -> fail(Kind.UNAUTHORIZED, frame.text());
            case Frame.ANSWER, Frame.FAILURE, Frame.OVERLOADED -> finish(frame);
            default -> throw new MalformedException("unexpected message type " + frame.type);
        }
    }

    private void finish(Frame frame) {
        Call call = remove(frame.id);
        if (call == null) {
            return; // it timed out
        }
        if (frame.type == Frame.ANSWER) {
            call.answer.complete(frame.payload.toByteArray());
        } else {
            Kind kind = frame.type == Frame.OVERLOADED ? Kind.OVERLOADED : Kind.REMOTE;
            call.answer.completeExceptionally(new RpcException(kind, frame.text()));
        }
    }

    private synchronized @Nullable Call remove(int id) {
        Call call = calls.remove(id);
        if (call != null) {
            bytesInFlight -= call.request.payload.size();
        }
        return call;
    }

    /** One alarm serves all calls and outlives them, so a call that is answered in time never wakes the timer. */
    private void setAlarm(long deadlineNanos, long now) {
        if (alarm == null || deadlineNanos - alarmNanos < 0) {
            if (alarm != null) {
                alarm.cancel(false);
            }
            alarmNanos = deadlineNanos;
            alarm = Timers.after(deadlineNanos - now, this::expireCalls);
        }
    }

    private void expireCalls() {
        List<Call> expired;
        synchronized (this) {
            long now = System.nanoTime();
            alarm = null;
            expired = calls.values().stream()
                    .filter(call -> call.deadlineNanos - now <= 0)
                    .toList();
            for (Call call : expired) {
                remove(call.request.id);
                if (link != null) {
                    link.withdraw(call.request);
                }
            }
            calls.values().forEach(call -> setAlarm(call.deadlineNanos, now));
            if (!expired.isEmpty()) {
                pingIfSilent(now);
            }
        }
        flush();
        expired.forEach(call -> call.answer.completeExceptionally(error(Kind.TIMEOUT, "no answer in time")));
    }

    private boolean heardSince(long nanos) {
        Link open = link;
        return open != null && open.progressNanos() - nanos > 0;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing cancels the ping's judgement.
    private void pingIfSilent(long now) {
        boolean silent = !heardSince(unansweredSinceNanos) && now - unansweredSinceNanos >= SILENCE_BEFORE_PING_NANOS;
        if (link != null && silent && !pinging) {
            pinging = true;
            link.enqueue(Frame.of(Frame.PING, 0, ""));
            Link pinged = link;
            Timers.after(PING_NANOS, () -> judgePing(pinged, now));
        }
    }

    private void judgePing(Link pinged, long pingNanos) {
        if (!heardSince(pingNanos)) {
            String cause = "the peer has gone silent";
            pinged.abort(cause);
            fail(Kind.UNREACHABLE, cause);
        }
        synchronized (this) {
            pinging = false;
        }
    }

    /** Ends the session and all its calls. The first cause stands. */
    void fail(Kind kind, String cause) {
        fail(kind, cause, null);
    }

    private void fail(Kind kind, String cause, @Nullable Exception origin) {
        RpcException error = new RpcException(kind, peer + ": " + cause, origin);
        List<Call> unanswered;
        synchronized (this) {
            if (failure != null) {
                return;
            }
            failure = error;
            failedNanos = System.nanoTime();
            unanswered = List.copyOf(calls.values());
            calls.clear();
        }
        if (link != null) {
            link.close(cause);
            whenBroken.run();
        }
        unanswered.forEach(call -> call.answer.completeExceptionally(error));
    }

    private RpcException error(Kind kind, String cause) {
        return new RpcException(kind, peer + ": " + cause);
    }
}
