package hushcount.rpc;

import hushcount.wire.MalformedException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The server's end of one authenticated connection: takes requests, and sends their answers. */
final class RpcResponder implements FrameInput.Receiver {
    static final Frame BAD_TOKEN = Frame.of(Frame.UNAUTHORIZED, 0, "the token is not valid for this port");

    /** Charged on top of a request's bytes, so that the budget also bounds the number of empty requests. */
    private static final int BYTES_PER_CALL = 512;
    /** Time for a refused caller to hang up: closing over its unread bytes could destroy the refusal. */
    private static final Duration FAREWELL = Duration.ofSeconds(1);

    private final Link link;
    private final Map<Integer, RpcHandler.WithToken> handlers;
    private final Semaphore requestBytes;
    private final String token;
    private final Predicate<String> acceptsToken;
    private int arrivingCharge;
    private volatile boolean ended;

    /** All connections of a server share {@code requestBytes}, its budget for unanswered requests. */
    RpcResponder(
            Link link,
            Map<Integer, RpcHandler.WithToken> handlers,
            Semaphore requestBytes,
            String token,
            Predicate<String> acceptsToken) {
        this.link = link;
        this.handlers = handlers;
        this.requestBytes = requestBytes;
        this.token = token;
        this.acceptsToken = acceptsToken;
    }

    @Override
    public boolean wants(Frame.Header header) {
        if (ended) {
            return false;
        }
        if (!acceptsToken.test(token)) {
            end();
            link.send(BAD_TOKEN);
            var unused = Timers.after(FAREWELL.toNanos(), () -> link.close("the token was revoked"));
        } else if (header.type == Frame.PING) {
            link.send(Frame.of(Frame.PONG, 0, ""));
        } else if (header.type != Frame.REQUEST) {
            throw new MalformedException("unexpected message type " + header.type);
        } else if (reserve(Math.min(header.length + BYTES_PER_CALL, RpcConnection.MAX_MESSAGE_BYTES))) {
            return true;
        } else {
            link.send(Frame.of(Frame.OVERLOADED, header.id, "the server has too many unanswered requests"));
        }
        return false;
    }

    @Override
    public void receive(Frame request) {
        int charge = takeArrivingCharge();
        int id = request.id;
        var unused = handle(request).whenComplete((answer, failure) -> {
            requestBytes.release(charge);
            link.send(reply(id, answer, failure));
        });
    }

    /** Takes no more requests, and frees what a half-read one holds. */
    synchronized void end() {
        ended = true;
        requestBytes.release(takeArrivingCharge());
    }

    private synchronized boolean reserve(int charge) {
        arrivingCharge = !ended && requestBytes.tryAcquire(charge) ? charge : 0;
        return arrivingCharge > 0;
    }

    private synchronized int takeArrivingCharge() {
        int charge = arrivingCharge;
        arrivingCharge = 0;
        return charge;
    }

    private CompletableFuture<byte[]> handle(Frame request) {
        RpcHandler.WithToken handler = handlers.get(request.method);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("method " + request.method + " is not served here"));
        }
        try {
            return handler.handle(token, request.payload.toByteArray());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static Frame reply(int id, byte[] answer, @Nullable Throwable failure) {
        if (failure != null) {
            return Frame.of(Frame.FAILURE, id, RpcException.describe(failure));
        }
        if (answer.length > RpcConnection.MAX_MESSAGE_BYTES) {
            return Frame.of(Frame.FAILURE, id, "the answer of " + answer.length + " bytes is too long");
        }
        return new Frame(Frame.ANSWER, 0, id, answer);
    }
}
