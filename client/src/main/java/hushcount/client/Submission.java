package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A buffer that was sent, and its verdicts so far. */
final class Submission {
    final EventBuffer events;
    final long sentMillis;
    /** Completes on the dispatcher's thread, after which nothing changes the verdicts. */
    final CompletableFuture<Verdicts> result = new CompletableFuture<>();

    private final Verdicts verdicts;
    private final BitSet inDoubt = new BitSet(0);
    private int unjudged;
    private EventBuffer.@Nullable Projection projection;

    Submission(EventBuffer events, long sentMillis) {
        this.events = events;
        this.sentMillis = sentMillis;
        verdicts = new Verdicts(events.size());
        events.invalid().forEach(verdicts::setInvalid);
        unjudged = events.size();
        settle(events.invalid().size());
    }

    boolean isDone() {
        return unjudged == 0;
    }

    /** Notes that a try without an answer may have counted the event. */
    void doubt(int index) {
        inDoubt.set(index);
    }

    /** Appends an event to the batch, unless it turns out to need no sending. */
    @SuppressWarnings("ReferenceEquality") // this runs for each event, and a needless new projection does no harm
    boolean append(int index, List<String> fields, EventBatch.Writer batch) {
        if (isDone()) {
            return false;
        }
        if (projection == null || projection.needed != fields) {
            projection = events.projectOnto(fields);
        }
        if (!projection.isOutdated()) {
            String reason = projection.append(index, batch);
            if (reason == null) {
                return true;
            }
            // A try under the earlier fields may have counted it, and only a ledger could tell.
            if (!inDoubt.get(index)) {
                verdicts.setInvalid(index, reason);
            }
        }
        settle(1);
        return false;
    }

    /** Takes a stretch of a batch's verdicts, and passes on the events without one. Returns whether any had one. */
    boolean judge(int[] indexes, Verdicts answer, int from, int to, ObjIntConsumer<Submission> again) {
        boolean wanted = !isDone();
        int judged = 0;
        for (int position = from; position < to; position++) {
            if (answer.verdict(position) == Verdict.RETRY) {
                again.accept(this, indexes[position]);
            } else {
                judged++;
                if (wanted) {
                    verdicts.copy(indexes[position], answer, position);
                }
            }
        }
        settle(wanted ? judged : 0);
        return judged > 0;
    }

    /** Ends with the failure, or else leaves the events without a verdict as {@code retry}. */
    void abandon(@Nullable IngestException failure) {
        if (failure != null) {
            result.completeExceptionally(failure);
        }
        settle(unjudged);
    }

    private void settle(int count) {
        unjudged -= count;
        if (isDone()) {
            result.complete(verdicts);
        }
    }
}
