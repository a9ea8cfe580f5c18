package hushcount.client;

import hushcount.wire.Verdicts;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A buffer that was sent: its verdicts so far, and its share of the client's memory. It holds none of the events, so a
 * shard that is stuck keeps only its own in memory.
 */
final class Submission {
    private static final int VERDICT_BYTES = 5;
    private static final int BYTES_PER_REASON = 160;
    private static final int OVERHEAD_BYTES = 1024;

    final long sentMillis;
    final boolean followsRoute;
    final Verdicts verdicts;
    /** Completes on the dispatcher's thread, once no event waits for a ledger. {@link Receipts} then completes the result. */
    final CompletableFuture<Submission> judged = new CompletableFuture<>();
    /** Completes on the dispatcher's thread, after which nothing changes the verdicts. */
    final CompletableFuture<Verdicts> result = new CompletableFuture<>();

    private final long lastingBytes;
    private final IntConsumer releaseMemory;
    private long runBytes;
    private int chargedBytes;
    private int unjudged;

    /** It releases {@code chargedBytes} bit by bit, and the last of them when it is done. */
    Submission(EventBuffer.Contents events, long sentMillis, int chargedBytes, IntConsumer releaseMemory) {
        this.sentMillis = sentMillis;
        this.chargedBytes = chargedBytes;
        this.releaseMemory = releaseMemory;
        followsRoute = events.followsRoute();
        lastingBytes = lastingBytes(events);
        runBytes = runBytes(events);
        verdicts = new Verdicts(events.size());
        events.invalid().forEach(verdicts::setInvalid);
        unjudged = events.size();
        settle(events.invalid().size(), 0);
    }

    static long memoryBytes(EventBuffer.Contents events) {
        return lastingBytes(events) + runBytes(events);
    }

    private static long lastingBytes(EventBuffer.Contents events) {
        return OVERHEAD_BYTES
                + (long) VERDICT_BYTES * events.size()
                + (long) BYTES_PER_REASON
                        * (events.invalid().size() + events.unread().size());
    }

    private static long runBytes(EventBuffer.Contents events) {
        long bytes = 0;
        for (EventRun run : events.runs()) {
            bytes += run.memoryBytes();
        }
        return bytes;
    }

    boolean isDone() {
        return unjudged == 0;
    }

    /** Notes that so many more events have their last word, and that their bytes are garbage. */
    void settle(int events, int freedBytes) {
        unjudged -= events;
        runBytes = Math.max(0, runBytes - freedBytes);
        int stillCharged = isDone() ? 0 : (int) Math.min(chargedBytes, lastingBytes + runBytes);
        releaseMemory.accept(chargedBytes - stillCharged);
        chargedBytes = stillCharged;
        if (isDone()) {
            judged.complete(this);
        }
    }

    /** Ends with the failure, or else leaves the events without a verdict as {@code retry}. */
    void abandon(@Nullable IngestException failure) {
        if (failure != null) {
            result.completeExceptionally(failure);
        }
        settle(unjudged, 0);
        result.complete(verdicts);
    }
}
