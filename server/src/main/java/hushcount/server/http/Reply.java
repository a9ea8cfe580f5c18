package hushcount.server.http;

import hushcount.formats.Json;
import hushcount.server.admin.Refusal;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.QuietException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.thread.Invocable;
import org.eclipse.jetty.util.thread.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * An answer on its way out. A small one is held back whole, so a failure can still replace it. A large one is sent in
 * chunks, and a failure cuts the connection before the last chunk, which every HTTP client reports.
 */
final class Reply extends OutputStream {
    private static final int CHUNK_BYTES = 64 << 10;

    private static final Duration FOR_UNREAD_BODY = Duration.ofSeconds(10);

    /** An answer has a slow reader once it has waited so long for the connection, in all. */
    private static final Duration SLOW_READER = Duration.ofMillis(250);

    /** A caller may close its side once it has sent the request. Only after so long is that taken to mean that it has gone. */
    static final Duration HALF_CLOSED_FOR = Duration.ofSeconds(2);

    private static final String UNTYPED = "about:blank";

    /** RFC 9457. */
    private record Problem(String type, String title, int status, String detail) {}

    private final Request request;
    private final Response response;
    private final ReadQueues queues;
    private final ByteWriter held = new ByteWriter(512);
    private Turns.@Nullable Turn turn;
    /** The queue that the turn is from. */
    private @Nullable Turns turns;

    private @Nullable Runnable leaveDownloads;
    private Runnable accessCheck = () -> {};
    private Runnable whileReaderIsSlow = () -> {};
    private long waitedNanos;
    private boolean broken;
    private boolean needsChunksIfLarge;

    Reply(Request request, Response response, boolean testCluster, ReadQueues queues) {
        this.request = request;
        this.response = response;
        this.queues = queues;
        header("Cache-Control", "no-store");
        header("X-Content-Type-Options", "nosniff");
        if (testCluster) {
            header("Hushcount-Test", "true");
        }
    }

    /** Names what throws {@link Refusal} once the caller has lost access. It runs before each chunk is sent. */
    void guardWith(Runnable check) {
        accessCheck = check;
    }

    /** The action runs again and again, on the thread that writes. */
    void whileReaderIsSlow(Runnable action) {
        whileReaderIsSlow = action;
        waitedNanos = 0;
    }

    void requireAccess() {
        accessCheck.run();
    }

    void header(String name, String value) {
        response.getHeaders().put(name, value);
    }

    Reply start(int status, String mediaType) {
        response.setStatus(status);
        header("Content-Type", mediaType);
        if (status == 429 || status == 503) {
            header("Retry-After", "1");
        } else if (status == 401) {
            header("WWW-Authenticate", "Bearer");
        }
        return this;
    }

    void whole(int status, String mediaType, byte[] body) {
        start(status, mediaType);
        held.writeRaw(body);
    }

    void json(Object body) {
        whole(200, "application/json", Json.write(body));
        held.writeByte('\n');
    }

    void problem(Refusal refusal) {
        Refusal.Type type = refusal.type();
        problem(type == null ? UNTYPED : type.uri(), refusal.status(), String.valueOf(refusal.getMessage()));
    }

    void problem(int status, String detail) {
        problem(UNTYPED, status, detail);
    }

    private void problem(String type, int status, String detail) {
        broken = response.isCommitted();
        if (!broken) {
            held.clear();
            whole(
                    status,
                    "application/problem+json",
                    Json.write(new Problem(type, HttpStatus.getMessage(status), status, detail)));
            held.writeByte('\n');
        }
    }

    void problem(int status, String detail, long retryAfterSeconds) {
        problem(status, detail);
        if (!broken) {
            header("Retry-After", Long.toString(retryAfterSeconds));
        }
    }

    /** For answers that do not show their own end. HTTP/1.0 has no chunks, so a broken one would pass for whole. */
    void requireChunks() {
        if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0) {
            throw new Refusal(
                    505, "This answer needs HTTP/1.1, in which a broken transfer can be told from a whole one.");
        }
    }

    /** The same for an answer that is usually small enough to be sent with its length. */
    void requireChunksIfLarge() {
        needsChunksIfLarge = true;
    }

    /** Waits for a place among the token's {@link Downloads}. It is given up with the turn, or once the reader proves slow. */
    void beginDownload(String token) throws InterruptedException {
        endTurn();
        leaveDownloads = queues.downloads().enter(token);
        requireReader();
    }

    /** Waits for a turn at bulk work. It is given up whenever the reader's connection is waited for, and here once its time is over. */
    void takeTurn() throws InterruptedException {
        takeTurn(queues.bulk());
    }

    /** The same for a look-up, which does not wait for bulk work unless it is part of such work. */
    void takeLookUpTurn() throws InterruptedException {
        takeTurn(turn != null && queues.bulk().equals(turns) ? queues.bulk() : queues.lookUps());
    }

    /** The same for a millisecond or two of work. */
    void takeShortTurn() throws InterruptedException {
        if (turn == null) {
            turn = queues.brief().take();
            turns = queues.brief();
        }
    }

    void endTurn() {
        pauseTurn();
        leaveDownloads();
    }

    private void takeTurn(Turns wanted) throws InterruptedException {
        wanted.urgency().adopt();
        if (turn == null || !wanted.equals(turns)) {
            pauseTurn();
            turn = wanted.take();
            turns = wanted;
        } else if (turn.isOver()) {
            turn = Objects.requireNonNull(pauseTurn()).again();
        } else {
            return;
        }
        requireReader();
    }

    /** Returns the turn that has ended. */
    private Turns.@Nullable Turn pauseTurn() {
        Turns.Turn given = turn;
        turn = null;
        if (given != null) {
            given.end();
        }
        return given;
    }

    private void leaveDownloads() {
        if (leaveDownloads != null) {
            leaveDownloads.run();
            leaveDownloads = null;
        }
    }

    /**
     * Ends the work for a reader who has hung up. Jetty does not read a connection while it handles a request, so only a write would
     * show that. A byte that this reads belongs to a pipelined request, which the caller sends again once the connection is closed.
     */
    private void requireReader() {
        boolean hasWaited = System.nanoTime() - request.getBeginNanoTime() > HALF_CLOSED_FOR.toNanos();
        if (!hasWaited || response.isCommitted() || isBodyUntouched()) {
            return;
        }
        int read;
        try {
            read = request.getConnectionMetaData().getConnection().getEndPoint().fill(BufferUtil.allocate(1));
        } catch (IOException reset) {
            read = -1;
        }
        if (read != 0) {
            response.getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
        }
        if (read < 0) {
            throw new Refusal(408, "The caller closed its side of the connection before the answer had begun.");
        }
    }

    @Override
    public void write(int value) throws IOException {
        held.writeByte(value);
        pushIfFull();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        held.writeRaw(bytes, offset, length);
        pushIfFull();
    }

    private void pushIfFull() throws IOException {
        if (held.size() >= CHUNK_BYTES) {
            push();
        }
    }

    /** Sends what was written so far. */
    void push() throws IOException {
        requireAccess();
        if (needsChunksIfLarge) {
            requireChunks();
        }
        if (!response.isCommitted() && request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
            // Without this, Jetty ends the answer to a "Connection: close" by closing, as a crash would.
            response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
            // Or nginx holds a stream's lines back until its buffer is full.
            header("X-Accel-Buffering", "no");
        }
        if (isHead()) {
            Content.Sink.write(response, false, ByteBuffer.allocate(0));
            throw new IOException("a HEAD request needs no more of the answer");
        }
        Turns.Turn given = pauseTurn();
        try {
            sendChunk();
            turn = given == null ? null : given.again();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new Refusal(503, Router.STOPPING);
        }
    }

    private void sendChunk() throws IOException, InterruptedException {
        Callback.Completable sent = new Callback.Completable(Invocable.InvocationType.NON_BLOCKING);
        response.write(false, ByteBuffer.wrap(held.array(), 0, held.size()), sent);
        while (!await(sent)) {
            yieldToFasterReaders();
        }
        held.clear();
        if (waitedNanos > SLOW_READER.toNanos()) {
            yieldToFasterReaders();
        }
    }

    private void yieldToFasterReaders() {
        leaveDownloads();
        whileReaderIsSlow.run();
    }

    private boolean await(Future<?> sent) throws IOException, InterruptedException {
        long beganNanos = System.nanoTime();
        try {
            sent.get(SLOW_READER.toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (TimeoutException stillSending) {
            return false;
        } catch (ExecutionException e) {
            throw IO.rethrow(e.getCause());
        } finally {
            waitedNanos += System.nanoTime() - beganNanos;
        }
    }

    @Override
    public void close() {
        endTurn();
    }

    void send(Callback callback) {
        response.write(true, ByteBuffer.wrap(held.array(), 0, held.size()), callback);
    }

    /** Ends the answer without holding a thread. */
    void finish(Callback callback) {
        if (broken && !isHead()) {
            callback.failed(new QuietException.Exception("the answer cannot be completed"));
        } else if ((response.getStatus() < 400 && !isBodyUntouched()) || awaitsContinue()) {
            send(callback);
        } else {
            send(Callback.from(() -> discardBody(callback), callback::failed));
        }
    }

    /** If a body that no endpoint wanted were still on its way, Jetty would close a connection that the client means to use again. */
    private boolean isBodyUntouched() {
        return request.getMethod().equals("POST") && Request.getContentBytesRead(request) == 0;
    }

    private boolean isHead() {
        return HttpMethod.HEAD.is(request.getMethod());
    }

    private boolean awaitsContinue() {
        return request.getHeaders().contains(HttpHeader.EXPECT) && Request.getContentBytesRead(request) == 0;
    }

    /** Many clients read no answer until they have sent everything, and closing on them would hide the refusal. */
    private void discardBody(Callback callback) {
        Scheduler.Task limit = request.getComponents()
                .getScheduler()
                .schedule(() -> request.fail(new TimeoutException("the refused body goes on")), FOR_UNREAD_BODY);
        Content.Source.consumeAll(request, Callback.from(() -> {
            limit.cancel();
            callback.succeeded();
        }));
    }
}
