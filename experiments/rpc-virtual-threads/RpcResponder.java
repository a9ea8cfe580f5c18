package hushcount.wire;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The server's end of one authenticated connection: reads requests, and queues their answers. */
final class RpcResponder {
    static final Frame BAD_TOKEN = Frame.of(Frame.UNAUTHORIZED, 0, "the token is not valid for this port");

    private static final int MAX_UNREAD_BYTES = 16 << 20;
    private static final int MAX_UNREAD_FRAMES = 8192;
    /** Charged on top of a request's bytes, so that the budget also bounds the number of empty requests. */
    private static final int BYTES_PER_CALL = 512;

    private final Link link;
    private final Map<Integer, RpcHandler.WithToken> handlers;
    private final Semaphore requestBytes;
    private final String token;
    private final Predicate<String> acceptsToken;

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

    void run() throws IOException, InterruptedException {
        while (true) {
            link.awaitQueuedAtMost(MAX_UNREAD_BYTES, MAX_UNREAD_FRAMES);
            Frame.Header header = link.readHeader(RpcConnection.MAX_MESSAGE_BYTES);
            if (!acceptsToken.test(token)) {
                link.sendLast(BAD_TOKEN);
                return;
            }
            if (header.type == Frame.PING && header.length == 0) {
                link.send(Frame.of(Frame.PONG, 0, ""));
            } else if (header.type == Frame.REQUEST) {
                serve(header);
            } else {
                throw new MalformedException("unexpected message type " + header.type);
            }
        }
    }

    private void serve(Frame.Header header) throws IOException {
        int charge = Math.min(header.length + BYTES_PER_CALL, RpcConnection.MAX_MESSAGE_BYTES);
        if (!requestBytes.tryAcquire(charge)) {
            link.skipPayload(header);
            link.send(Frame.of(Frame.OVERLOADED, header.id, "the server has too many unanswered requests"));
            return;
        }
        Frame request;
        try {
            request = link.readPayload(header);
        } catch (Throwable e) {
            requestBytes.release(charge);
            throw e;
        }
        int id = request.id;
        var _ = handle(request).whenComplete((answer, failure) -> {
            requestBytes.release(charge);
            link.send(reply(id, answer, failure));
        });
    }

    private CompletableFuture<byte[]> handle(Frame request) {
        RpcHandler.WithToken handler = handlers.get(request.method);
        if (handler == null) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException("method " + request.method + " is not served here"));
        }
        try {
            return handler.handle(token, request.payload);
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
