package hushcount.client;

import hushcount.wire.EventBatch;
import hushcount.wire.Verdict;
import hushcount.wire.Verdicts;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A buffer that was sent, and its verdicts so far. */
final class Submission {
    private static final Set<Verdict> LIFTED_BY_TIME =
            EnumSet.of(Verdict.EARLY, Verdict.CAPPED_POINTS, Verdict.CAPPED_PER_KEY, Verdict.CAPPED_PER_HOUR);

    final EventBuffer events;
    final long sentMillis;
    /** Completes on the dispatcher's thread, after which nothing changes the verdicts. */
    final CompletableFuture<Verdicts> result = new CompletableFuture<>();

    private final Verdicts verdicts;
    /** The events of a try that may still be on its way. Null if the caller takes no {@code retry} for an answer. */
    private @Nullable BitSet inDoubt;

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

    /** From now on, a refusal that a try still on its way could overturn is given as {@code retry}. */
    void withholdDoubtfulRefusals() {
        inDoubt = new BitSet(0);
    }

    void doubt(int index) {
        if (inDoubt != null) {
            inDoubt.set(index);
        }
    }

    boolean isDone() {
        return unjudged == 0;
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
            verdicts.setInvalid(index, reason);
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
                if (wanted && !mayBeOverturned(indexes[position], answer.verdict(position))) {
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

    private boolean mayBeOverturned(int index, Verdict verdict) {
        return inDoubt != null && inDoubt.get(index) && LIFTED_BY_TIME.contains(verdict);
    }

    private void settle(int count) {
        unjudged -= count;
        if (isDone()) {
            result.complete(verdicts);
        }
    }
}
