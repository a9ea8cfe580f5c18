package hushcount.server.http;

import hushcount.server.admin.Refusal;
import hushcount.server.identity.Token;
import hushcount.server.read.release.Exposure;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * What an endpoint works with.
 *
 * @param segment the path's variable part
 * @param caller null on a route that needs no token
 */
record Exchange(
        Request request,
        String segment,
        Reply reply,
        @Nullable Caller caller) {
    record Caller(Bearer bearer, Admission.Ticket ticket, TokenLimits limits) {}

    /** Whether the request names that media type itself, and not only by a wildcard. */
    boolean accepts(String mediaType) {
        return request.getHeaders().contains(HttpHeader.ACCEPT, mediaType);
    }

    Bearer bearer() {
        return Objects.requireNonNull(caller).bearer();
    }

    Token token() {
        return bearer().token();
    }

    /** Returns how long the look-up must wait, or refuses it with 429. */
    Duration admitLookUp(Exposure exposure) {
        return Objects.requireNonNull(caller).limits().admitLookUp(token(), exposure);
    }

    /** Claims heap until the answer is written, or refuses with 429. */
    void reserve(long bytes) throws InterruptedException {
        Objects.requireNonNull(caller).ticket().reserve(bytes);
    }

    /** Keeps what is reserved until that work is done too. */
    void keepUntil(CompletableFuture<?> work) {
        Objects.requireNonNull(caller).ticket().keepUntil(work);
    }

    /** Gives back all that was reserved. */
    void release() {
        reply.whileReaderIsSlow(() -> {});
        Objects.requireNonNull(caller).ticket().release();
    }

    /** If the reader proves slow while others wait for memory, runs the action and then gives all back. */
    void releaseIfSlow(Runnable shrink) {
        reply.whileReaderIsSlow(() -> {
            if (Objects.requireNonNull(caller).ticket().isInDemand()) {
                shrink.run();
                release();
            }
        });
    }

    /** Reserves {@code heapPerByte} for each byte of the body. */
    LimitedBody body(int mostMebibytes, int heapPerByte) throws IOException, InterruptedException {
        InputStream in = Content.Source.asInputStream(request);
        String encoding = request.getHeaders().get(HttpHeader.CONTENT_ENCODING);
        if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
            if (!encoding.equalsIgnoreCase("gzip")) {
                throw new Refusal(415, "The only Content-Encoding taken is gzip.");
            }
            return new LimitedBody(this, in, mostMebibytes, 0).unzipped(heapPerByte);
        }
        return new LimitedBody(this, in, mostMebibytes, heapPerByte);
    }
}
