package hushcount.server.http;

import hushcount.formats.input.GzipInput;
import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;

/** A request's body, held to its size limit, to the lane's memory and to a time for the upload. Failures are refusals. */
final class LimitedBody extends InputStream {
    private static final Duration FOR_UPLOAD = Duration.ofMinutes(2);
    private static final Duration FOR_EACH_MEBIBYTE = Duration.ofSeconds(1);
    private static final long STEP_BYTES = 256 << 10;

    private final Exchange exchange;
    private final InputStream in;
    private final int mostMebibytes;
    private final int heapPerByte;
    private long readBytes;
    private long reservedBytes;
    private long readingNanos;
    /** The body as it arrives, where this one is unzipped. */
    private LimitedBody sent = this;

    LimitedBody(Exchange exchange, InputStream in, int mostMebibytes, int heapPerByte) throws InterruptedException {
        this.exchange = exchange;
        this.in = in;
        this.mostMebibytes = mostMebibytes;
        this.heapPerByte = heapPerByte;
        reserveThrough(exchange.request().getLength(), 0);
    }

    /** How long the node has had the request, less the time that it has waited for the sender. */
    Duration heldFor() {
        return Duration.ofNanos(System.nanoTime() - exchange.request().getHeadersNanoTime() - sent.readingNanos);
    }

    LimitedBody unzipped(int heapPerUnzippedByte) throws IOException, InterruptedException {
        var unzipped = new LimitedBody(exchange, GzipInput.open(this, 16 << 10), mostMebibytes, heapPerUnzippedByte);
        unzipped.sent = this;
        return unzipped;
    }

    private void reserveThrough(long bytes, long spare) throws InterruptedException {
        if (bytes > (long) mostMebibytes << 20) {
            throw new Refusal(
                    413,
                    "The body is larger than " + mostMebibytes + " MiB, and none of it was taken. Send it in parts.");
        }
        if (bytes > reservedBytes) {
            exchange.reserve((bytes + spare - reservedBytes) * heapPerByte);
            reservedBytes = bytes + spare;
        }
    }

    @Override
    public int read(byte[] into, int from, int most) throws IOException {
        long startNanos = System.nanoTime();
        long allowedNanos = FOR_UPLOAD.toNanos() + (readBytes >> 20) * FOR_EACH_MEBIBYTE.toNanos();
        if (startNanos - exchange.request().getHeadersNanoTime() > allowedNanos) {
            throw tooSlow();
        }
        int count;
        try {
            count = in.read(into, from, most);
        } catch (IOException e) {
            throw e.getCause() instanceof TimeoutException
                    ? tooSlow()
                    : new Refusal(400, "The request broke off or is damaged: " + e.getMessage());
        }
        readingNanos += System.nanoTime() - startNanos;
        if (count < 0) {
            // A slow sender must not act on a token that has ended meanwhile.
            exchange.reply().requireAccess();
        }
        readBytes += Math.max(count, 0);
        try {
            reserveThrough(readBytes, STEP_BYTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return count;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 1 ? one[0] & 0xFF : -1;
    }

    private static Refusal tooSlow() {
        return new Refusal(408, "The body arrived too slowly, and none of it was taken. Send it again.");
    }
}
