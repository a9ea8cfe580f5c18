package hushcount.server.control.reports;

import hushcount.server.admin.HeardWatermark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Producers' watermarks on their way to the controller's leader. One is answered only once what follows from it is logged. */
public final class WatermarkInbox {
    private static final int MOST_WAITING = 10_000;

    private record Waiting(HeardWatermark heard, CompletableFuture<byte[]> answer) {}

    /** Those that were taken together. Closing fails the ones that were not confirmed. */
    public static final class Taken implements AutoCloseable {
        private final List<Waiting> all = new ArrayList<>();

        public List<HeardWatermark> heard() {
            return all.stream().map(Waiting::heard).toList();
        }

        public void confirm() {
            all.forEach(one -> one.answer.complete(new byte[0]));
            all.clear();
        }

        @Override
        public void close() {
            all.forEach(
                    one -> one.answer.completeExceptionally(new IOException("the controller takes no watermark now")));
        }
    }

    private final BlockingQueue<Waiting> waiting = new LinkedBlockingQueue<>(MOST_WAITING);

    public CompletableFuture<byte[]> add(byte[] encoded) {
        Waiting one = new Waiting(HeardWatermark.decode(encoded), new CompletableFuture<>());
        return waiting.offer(one)
                ? one.answer
                : CompletableFuture.failedFuture(new IOException("the controller is busy"));
    }

    public Taken takeAll() {
        Taken taken = new Taken();
        waiting.drainTo(taken.all);
        return taken;
    }
}
