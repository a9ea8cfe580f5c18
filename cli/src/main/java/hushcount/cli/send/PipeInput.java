package hushcount.cli.send;

import hushcount.formats.input.Arrivals;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An input that may pause. Its events must not wait for their batch to fill, nor their failure for more input. */
final class PipeInput extends InputStream implements Arrivals {
    private final InputStream raw;
    private final Destination destination;
    private final ByteBuffer early = ByteBuffer.allocate(1 << 16).flip();
    /** A read into {@link #early}. One of a pipe cannot be interrupted, only left behind. */
    private @Nullable CompletableFuture<Integer> pending;

    PipeInput(InputStream raw, Destination destination) {
        this.raw = raw;
        this.destination = destination;
    }

    @Override
    public int available() throws IOException {
        // Standard input would make this wait for the pending read.
        return pending != null ? 0 : early.hasRemaining() ? early.remaining() : raw.available();
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (!early.hasRemaining() && available() > 0) {
            return raw.read(bytes, offset, length);
        }
        if (!early.hasRemaining()) {
            int count = join(readWhileSending());
            pending = null;
            if (count < 0) {
                return count;
            }
            early.clear().limit(count);
        }
        int count = Math.min(length, early.remaining());
        early.get(bytes, offset, count);
        return count;
    }

    @Override
    public Patience beginPatience() {
        return new Patience() {
            private long waitedNanos;

            @Override
            public boolean moreComesWithin(Duration inAll) throws IOException {
                if (available() > 0) {
                    return true;
                }
                // Time that the destination takes is not the pipe's.
                CompletableFuture<Boolean> came = readWhileSending().thenApply(_ -> true);
                long since = System.nanoTime();
                boolean more = join(came.completeOnTimeout(false, inAll.toNanos() - waitedNanos, TimeUnit.NANOSECONDS));
                waitedNanos += System.nanoTime() - since;
                return more;
            }
        };
    }

    @Override
    public void noteOpenQuote(long line) {
        Progress.note(
                "Line %d opens a quote, and the lines after it are not sent until it is closed. If no cell holds a line end, give --one-line-rows."
                        .formatted(line));
    }

    /** Fails as soon as the sending does. */
    private CompletableFuture<Integer> readWhileSending() throws IOException {
        CompletableFuture<Receipt> sent = destination.flush();
        CompletableFuture<Integer> read = pending != null ? pending : readInBackground();
        pending = read;
        return CompletableFuture.anyOf(sent, read).thenCompose(_ -> read);
    }

    private CompletableFuture<Integer> readInBackground() {
        CompletableFuture<Integer> read = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                read.complete(raw.read(early.array(), early.arrayOffset(), early.capacity()));
            } catch (IOException | RuntimeException e) {
                read.completeExceptionally(e);
            }
        });
        return read;
    }

    private static <T> T join(CompletableFuture<T> future) throws IOException {
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException unreadable) {
                throw unreadable;
            }
            throw e;
        }
    }
}
